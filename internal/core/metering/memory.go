package metering

import "slices"

// Memory is what an estimator leaves to the next leader's. Treat it as opaque.
type Memory struct {
	// Known is nil in a memory from a release that reckoned otherwise.
	Known *learned
	// These are the config's that its floors were worked out with.
	CoolingShare, HostW, OtherLoadKW float64

	History       history
	Last, Changed Sample
	// Guesses has HungKW and AbsentKW of the seconds that have any, by their places in History, whose own form is fixed.
	Guesses map[int][2]float64 `cbor:",omitempty"`
	// ForeignKW is the same for that field.
	ForeignKW map[int]float64 `cbor:",omitempty"`
}

// Memory returns a copy of what has been learned.
func (e *Estimator) Memory() Memory {
	var guesses map[int][2]float64
	var foreignKW map[int]float64
	for at := range e.history {
		if kw := e.history[at].ForeignKW; kw != 0 {
			if foreignKW == nil {
				foreignKW = map[int]float64{}
			}
			foreignKW[at] = kw
		}
		if s := &e.history[at]; s.HungKW > 0 || s.AbsentKW > 0 {
			if guesses == nil {
				guesses = map[int][2]float64{}
			}
			guesses[at] = [2]float64{s.HungKW, s.AbsentKW}
		}
	}
	return Memory{
		Known: new(e.learned), CoolingShare: e.site.CoolingShare, HostW: e.site.HostWPerAccelerator, OtherLoadKW: e.site.OtherLoadKW,
		History: slices.Clone(e.history), Last: e.last, Changed: e.changed, Guesses: guesses, ForeignKW: foreignKW,
	}
}

// Restore takes over a memory. shiftS turns its times into this estimator's.
func (e *Estimator) Restore(shiftS float64, memory Memory) {
	if memory.Known == nil {
		return
	}
	e.learned = *memory.Known
	e.FollowRoster(e.members) // some may have come back since
	e.history = slices.Clone(memory.History)
	e.last = memory.Last
	e.changed = memory.Changed
	e.last.AtS, e.changed.AtS = e.last.AtS+shiftS, e.changed.AtS+shiftS
	// An edit of the config does not change what the site draws, only how much of it is put down to cooling.
	editKW := (memory.CoolingShare - e.site.CoolingShare) * e.Work.CooledKW
	e.FloorKW += editKW
	e.Command.moveFloors(func(kw float64) float64 { return kw + editKW })
	// The level of a meter that has long been away is still better than the config's, unless the operator has corrected that since.
	if e.BorneOut && len(e.history) > 0 && editKW == 0 && memory.HostW == e.site.HostWPerAccelerator && memory.OtherLoadKW == e.site.OtherLoadKW {
		e.believedAtS = e.history[0].AtS + shiftS - MaxBaselineS
	}
	for i := range e.history {
		s := &e.history[i]
		s.AtS, s.FloorKW = s.AtS+shiftS, s.FloorKW+editKW
		s.HungKW, s.AbsentKW, s.ForeignKW = memory.Guesses[i][0], memory.Guesses[i][1], memory.ForeignKW[i]
		if s.Metered {
			e.believedAtS = s.AtS + e.site.MeterDelayS
		}
	}
}

// DistrustMemory says that the restored memory is too old to describe the site as it is now.
func (e *Estimator) DistrustMemory() {
	e.SilentKW, e.Meter.Scatter = 0, max(e.Meter.Scatter, firstScatter)
}
