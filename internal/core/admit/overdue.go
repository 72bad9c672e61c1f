package admit

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
)

// The first sign of longer answers is that they fail to end. An instance counts how many should have ended by now, of those
// that began after the last one to end. With no change that is about one in each tier, give or take one.
// One instance is full before its own count says much, so it adds those of the others that a router has lately asked.

const (
	// A count is a sign if it is overdueSpreads standard deviations over the usual.
	overdueSpreads = 4
	// A pool is small if each instance would inherit smallPoolShare of a lost one's work.
	smallPoolShare = 1.0 / 3
	// An answer of a kind that has not settled counts as strangerEnds, from strangerEndsTokens on.
	strangerEnds, strangerEndsTokens = 0.25, estimate.StrangerTokens / 4
)

// Overdue is that count for one or more instances. It is of known kinds alone, since the error of a guess would add up over many.
type Overdue struct {
	_ struct{} `cbor:",toarray"`
	// Answers should have ended, where Usual would be no surprise.
	Answers, Usual float32
}

// Plus sums two counts.
func (o Overdue) Plus(other Overdue) Overdue {
	return Overdue{Answers: o.Answers + other.Answers, Usual: o.Usual + other.Usual}
}

// Overdue is the instance's count, or zero if memory has not been in doubt lately.
func (a *Account) Overdue(nowS float64) Overdue {
	if f := a.memory.forecast; f != nil && nowS < f.atS+forecastS {
		return f.ownOverdue()
	}
	return Overdue{}
}

func (f *forecast) ownOverdue() (own Overdue) {
	for _, answers := range f.knownOverdue {
		if answers > 0 {
			own = own.Plus(Overdue{Answers: answers, Usual: 1})
		}
	}
	return own
}

// reviseOverdue updates the chance that an answer should have ended by now. That never falls,
// since a kind that has changed is first learned anew from its earlier answers, as they end.
func (t *Ticket) reviseOverdue() {
	profile, age := &t.kind.profile, t.generated()
	curve, point := &profile.Curve, estimate.PointOf(age)
	drop := min(curve.Drop(point, true)+1, curve.Drop(point+1, true)) // drops are rounded down
	ended := 1 - estimate.Share(drop)
	t.overdue = max(t.overdue, ended)
	if t.known { // a new kind's first answers are what its curve is learned from, so they cannot show that it has changed
		t.knownOverdue = max(t.knownOverdue, ended)
	}
	switch {
	case profile.Changed():
		t.overdue = 1
	case !curve.Settled() && age > strangerEndsTokens:
		t.overdue = max(t.overdue, strangerEnds)
	}
}

// failToEnd reports whether too many answers are overdue, here and at the candidate's peers together, or here alone.
func (f *forecast) failToEnd(candidate *Ticket) bool {
	all := candidate.peers.Plus(f.ownOverdue())
	if candidate.peers.Usual > 0 && float64(all.Answers-all.Usual) >= overdueSpreads*math.Sqrt(float64(all.Usual)) {
		return true
	}
	excess := float32(0)
	for _, overdue := range f.overdue {
		excess += max(overdue-1, 0)
	}
	// Among many instances some will be unlucky, so a larger pool, in which each inherits less, needs more.
	if share := candidate.inheritShare; share > 0 && share < smallPoolShare {
		excess -= float32(math.Log(float64(smallPoolShare / share)))
	}
	return excess >= overdueSpreads
}
