package plan

// StaleS is the age at which a plan's short-lived roles stop making sense. It
// outlasts an election, so a change of leader does not show.
const StaleS = 2.0

// Held is the newest plan that a node has. The zero value holds none.
type Held struct {
	Plan *Plan
	// MadeAtS is when the plan was made, on the holder's clock: the time it
	// arrived less the age that the sender gave.
	MadeAtS float64
}

// Version is the zero Version when no plan is held.
func (h Held) Version() Version {
	if h.Plan == nil {
		return Version{}
	}
	return h.Plan.Version
}

// Stale reports whether plans have stopped arriving.
func (h Held) Stale(nowS float64) bool { return h.Plan == nil || nowS-h.MadeAtS > StaleS }

// Role is an instance's role now. Once plans stop, a cut holds until its
// command ends and then ramps back; with no cut, everything opens.
func (h Held) Role(nowS float64, numbering uint64, slot Slot) Role {
	if h.Plan == nil || h.Plan.Numbering != numbering || int(slot) >= len(h.Plan.Roles) {
		return Open
	}
	role := h.Plan.Roles[slot]
	switch {
	case !h.Stale(nowS) || role == Barred:
		return role
	case h.Plan.Cut == nil || h.Plan.Fallback[slot] || slot.Scattered() < h.released(nowS):
		return Open
	default:
		return Closed
	}
}

// FlexToSmall is the share of flexible work for the small pool now.
func (h Held) FlexToSmall(nowS float64) float64 {
	switch {
	case !h.Stale(nowS):
		return h.Plan.FlexToSmall
	case h.Plan == nil || h.Plan.Cut == nil:
		return 0
	default:
		return h.Plan.FlexToSmall * (1 - h.released(nowS))
	}
}

// released is how much of what remained of the release has passed, from 0 to 1.
func (h Held) released(nowS float64) float64 {
	cut := h.Plan.Cut
	sinceS := nowS - h.MadeAtS - max(cut.LeftS, 0)
	spanS := cut.ReleaseS + min(cut.LeftS, 0)
	switch {
	case sinceS <= 0:
		return 0
	case sinceS >= spanS:
		return 1
	default:
		return sinceS / spanS
	}
}
