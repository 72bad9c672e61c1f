package metering

import (
	"math"
	"slices"
)

// If the controllers lose power with the machines, nothing reads the meter. The history then takes those seconds for idle ones,
// or lacks them, and a baseline would be too high.

// outage is a time that no leader watched, in which some of the accelerators had no power.
type outage struct {
	FromS, ToS   float64
	Accelerators int
}

// NoteOutage takes some accelerators to have had no power for a time that no leader watched.
func (e *Estimator) NoteOutage(fromS, toS float64, accelerators int) {
	if toS <= fromS {
		return
	}
	toS = fromS + math.Round(toS-fromS) // so that a fleet's hosts share a few entries
	e.Outages = slices.Clone(e.Outages)
	for at := range e.Outages {
		if o := &e.Outages[at]; o.FromS == fromS && o.ToS == toS {
			o.Accelerators += accelerators
			return
		}
	}
	e.Outages = append(e.Outages, outage{fromS, toS, accelerators})
}

// restoreOutages keeps those that the history still reaches.
func (e *Estimator) restoreOutages(shiftS float64) {
	var kept []outage
	for _, o := range e.Outages {
		if o.FromS, o.ToS = o.FromS+shiftS, o.ToS+shiftS; len(e.history.before(o.ToS)) > 0 {
			kept = append(kept, o)
		}
	}
	e.Outages = kept
}

// litShare is the share of the accelerators' time in a window for which they had power. It is never 0, since a baseline of 0 is unknown.
func (e *Estimator) litShare(toS, windowS float64) float64 {
	const leastShare = 0.01
	darkS := 0.0
	for _, o := range e.Outages {
		darkS += float64(o.Accelerators) * max(min(o.ToS, toS)-max(o.FromS, toS-windowS), 0)
	}
	if darkS == 0 {
		return 1
	}
	return max(1-darkS/windowS/float64(e.countedSize().Accelerators), leastShare)
}
