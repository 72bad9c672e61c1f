package traffic

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// mostRetiredClasses bounds the names that are kept, since a damaged log could give each row another.
const mostRetiredClasses = 256

// Retired counts the rows of request logs whose classes the site no longer has.
type Retired struct {
	// Rows has the count for each class.
	Rows map[string]int
	// StillServed is how many of all those were served by a model that the site still has. They are in the store, as
	// arrivals that are marked Retired. The others are not.
	StillServed int
}

// String lists the classes with their counts.
func (r Retired) String() string {
	var counts []string
	for _, class := range slices.Sorted(maps.Keys(r.Rows)) {
		counts = append(counts, fmt.Sprintf("%d of the class %.40q", r.Rows[class], class))
	}
	return strings.Join(counts, ", ")
}

func (r *Retired) add(other Retired) {
	for class, rows := range other.Rows {
		r.count(class, rows)
	}
	r.StillServed += other.StillServed
}

func (r *Retired) count(class string, rows int) {
	if r.Rows == nil {
		r.Rows = map[string]int{}
	}
	r.Rows[class] += rows
}

// readLogClass reads a log row's class. A row of a retired class is counted, and takes the class that now stands for its
// model. If there is none, the row is not kept.
func (r LogReader) readLogClass(t *table, retired *Retired) (class larkspur.Class, isRetired, keep bool) {
	name := t.text(columnClass)
	if r.ClassOfModel == nil || name == "" || classPosition(t.classes, name) >= 0 {
		return readClass(t), false, true
	}
	if retired.count(name, 1); len(retired.Rows) > mostRetiredClasses {
		return readClass(t), false, false
	}
	class, keep = r.ClassOfModel[t.text(logModel)]
	if keep {
		retired.StillServed++
	}
	return class, true, keep
}
