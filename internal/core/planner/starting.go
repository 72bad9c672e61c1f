package planner

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

// A gate that starts tests its engines, and gets the answers that have waited for it. Power then rises faster than reports show.

// noteStart takes a gate to be starting if it ends a silence with an engine down.
func (m *machine) noteStart(nowS float64, states []report.Instance) {
	const startS = 2.0
	if m.stopped(nowS) && slices.ContainsFunc(states, func(state report.Instance) bool { return !state.Up }) {
		m.startingUntilS = nowS + startS
	}
}

// starting counts the gates that are starting. If they are most, no plan has packed their work, and wakingKW is what their idle instances may add.
func (e *estimator) starting(nowS float64) (gates int, wakingKW float64) {
	for _, m := range e.serving {
		if nowS >= m.startingUntilS {
			continue
		}
		gates++
		for _, i := range m.instances {
			if i.Running() == 0 {
				wakingKW += i.pool.WakeW() / 1000
			}
		}
	}
	if 2*gates <= len(e.serving) {
		return gates, 0
	}
	return gates, wakingKW
}
