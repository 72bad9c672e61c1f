package attempt

import "slices"

// lineage is the runs of a key that a request has heard of. Each takes over from one of the turn before,
// so only those of the latest turn that has written anything can still be the key's answer.
type lineage []knownRun

type knownRun struct {
	Pointer
	fate Fate
	// silentFromS is when its gate was first waited for in vain, or 0.
	silentFromS float64
	// refused is set if its gate's address last refused or reset connections.
	refused bool
	// heirs is set once its gate's heirs have been asked for it.
	heirs *Poll
}

// note returns a run's entry, which is new and Untried if there was none. It is valid until the next call.
func (l *lineage) note(run Pointer) *knownRun {
	run.Prior = nil
	at := slices.IndexFunc(*l, func(known knownRun) bool { return known.Run == run.Run })
	if at < 0 {
		at, *l = len(*l), append(*l, knownRun{Pointer: run})
	}
	known := &(*l)[at]
	if run.Moves > known.Moves {
		*known = knownRun{Pointer: run}
	}
	known.Turn = max(known.Turn, run.Turn)
	return known
}

// last returns the run that a new one would take over from. Its Turn is 0 if there is none.
func (l lineage) last() (last knownRun) {
	for _, run := range l {
		if run.fate >= Spent && (run.Turn > last.Turn || run.Turn == last.Turn && run.fate > last.fate) {
			last = run
		}
	}
	return last
}

// next returns the latest run that is still worth trying, or nil. Of two that are as late, it prefers one with the given digest.
func (l lineage) next(digest uint64) (next *knownRun) {
	lastTurn := l.last().Turn
	for at := range l {
		run := &l[at]
		if run.fate != Untried || run.Turn < lastTurn {
			continue
		}
		if next == nil || run.Turn > next.Turn || run.Turn == next.Turn && next.Digest != digest {
			next = run
		}
	}
	return next
}

// void lists the runs that have been found to have no text.
func (l lineage) void() (runs []RunID) {
	for _, run := range l {
		if run.fate == Void {
			runs = append(runs, run.Run)
		}
	}
	return runs
}

// useless lists the runs that have been tried, or taken over from.
func (l lineage) useless() (runs []RunID) {
	lastTurn := l.last().Turn
	for _, run := range l {
		if run.fate != Untried || run.Turn < lastTurn {
			runs = append(runs, run.Run)
		}
	}
	return runs
}
