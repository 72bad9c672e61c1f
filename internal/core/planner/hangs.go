package planner

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

// A gate that starts in a cut does not test its closed engines, so it reports one that hangs as up and idle.

// A starting gate reports every engine as hung until it has been scraped, which takes less than lastingHangS.
const lastingHangS = 3

const hangKeptS = 24 * 3600

// engine names an instance across restarts of its gate.
type engine struct {
	gate  string
	index int
}

// hang has when an engine was first and last reported to hang.
type hang struct{ fromS, toS float64 }

// followHangs suspects each untested engine that its sensors show to be busy or, if it has none, that hung before.
func (e *estimator) followHangs(nowS float64, m *machine, states []report.Instance) {
	for index, i := range m.instances {
		state, id := &states[index], engine{m.name, index}
		i.suspect = false
		switch was, known := e.hangs[id]; {
		case state.Hung && known && (was.toS-was.fromS >= lastingHangS || nowS-was.toS < silentS):
			e.hangs[id] = hang{was.fromS, nowS}
		case state.Hung:
			if !known && len(e.hangs) > e.roster.SlotCount {
				maps.DeleteFunc(e.hangs, func(_ engine, old hang) bool { return nowS-old.toS > hangKeptS })
			}
			e.hangs[id] = hang{nowS, nowS}
		case !state.Untested && known:
			delete(e.hangs, id)
		case !state.Untested || !state.Up:
		case state.MeasuredW > 0:
			i.suspect = float64(state.MeasuredW) > (i.Hardware.Profile.IdleW+i.Hardware.AloneW)/2
		default:
			i.suspect = was.toS-was.fromS >= lastingHangS
		}
	}
}

// hungEngine is a lasting hang in a leader's memory.
type hungEngine struct {
	Gate  string
	Index int
	// AgoS is the time since it was last reported.
	AgoS float64
}

func (e *estimator) hungEngines() (hung []hungEngine) {
	for id, h := range e.hangs {
		if agoS := e.latest.NowS - h.toS; h.toS-h.fromS >= lastingHangS && agoS <= hangKeptS {
			hung = append(hung, hungEngine{id.gate, id.index, agoS})
		}
	}
	slices.SortFunc(hung, func(a, b hungEngine) int { return cmp.Or(cmp.Compare(a.Gate, b.Gate), a.Index-b.Index) })
	return hung
}

// restoreHangs takes those of a memory from atS.
func (e *estimator) restoreHangs(atS float64, hung []hungEngine) {
	for _, h := range hung {
		e.hangs[engine{h.Gate, h.Index}] = hang{math.Inf(-1), atS - h.AgoS}
	}
}
