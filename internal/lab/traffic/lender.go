package traffic

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// lender gives a request that never ran the length of a like one served just before: refused demand is still demand.
type lender struct {
	all    recent
	byKind map[requestKind]*recent
}

type requestKind struct {
	class       larkspur.Class
	key, effort string
}

func (l *lender) lengthOf(row Arrival) int {
	const mostKinds = 10_000
	kind := requestKind{row.Class, row.Key, row.Effort}
	like := l.byKind[kind]
	if row.OutputTokens == 0 {
		return cmp.Or(like, &l.all).lend()
	}
	if like == nil {
		like = new(recent)
		if len(l.byKind) == mostKinds {
			clear(l.byKind)
		}
		l.byKind[kind] = like
	}
	like.add(row.OutputTokens)
	l.all.add(row.OutputTokens)
	return row.OutputTokens
}

// recent lends its lengths in turn, starting from the newest.
type recent struct {
	lengths []int
	lent    int
}

func (r *recent) add(length int) {
	const kept = 64
	r.lengths, r.lent = append(r.lengths[max(len(r.lengths)+1-kept, 0):], length), 0
}

func (r *recent) lend() int {
	r.lent++
	return r.lengths[len(r.lengths)-1-(r.lent-1)%len(r.lengths)]
}
