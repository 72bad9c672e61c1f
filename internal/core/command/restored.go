package command

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"
)

// ErrRestored refuses a change to a State that is known to be an old copy.
var ErrRestored = errors.New("the controllers' data is out of date, as after a restore")

// RestoredError is the ErrRestored that a node has shown.
func RestoredError(node string) error {
	return fmt.Errorf("%w: %s had a newer plan, so commands may be missing; "+
		"no change is taken and no plan is sent until you run `ebbgate recover`", ErrRestored, node)
}

// noteRecovery notes the time that an old copy lacks. That is done as soon as the copy is known to be old, and again at its
// recovery, since its leader goes on recording in between.
func (s *State) noteRecovery(e Entry) {
	if shown := e.Restored != "" && s.Restored == "" && e.since(7); !shown && !e.Recovers {
		return
	}
	// Its leader may already have let commands run out, so such an end counts only if the rows reach it.
	recorded := s.lastRow()
	end := s.latest(func(c *Command) bool {
		return c.EndedBy != "" || !c.Open() && !c.End.After(recorded.Add(c.Real(PeriodS+1)))
	})
	s.Recoveries = append(slices.Clip(s.Recoveries), Span{max(end.UnixMilli()+1, 0), e.At.UnixMilli()})
}

// lastRow is the time of the record's last sample or period. A site with no meter has only periods.
func (s *State) lastRow() time.Time {
	var lastMS int64
	if samples := s.Record.Samples; len(samples) > 0 {
		last := samples[len(samples)-1]
		lastMS = last.AtMS + s.FramesMS.shift(last.Frame)
	}
	if periods := s.Record.Periods; len(periods) > 0 {
		last := periods[len(periods)-1]
		lastMS = max(lastMS, last.ToMS+s.FramesMS.shift(last.Frame))
	}
	return time.UnixMilli(lastMS)
}

// count notes a change that an operator has made.
func (s *State) count(e Entry) {
	const mostMarks = 256
	mark := fnv.New32a()
	fmt.Fprint(mark, e.At.UnixNano())
	s.Changes++
	s.Marks = append(slices.Clone(s.Marks[max(len(s.Marks)+1-mostMarks, 0):]), mark.Sum32())
}
