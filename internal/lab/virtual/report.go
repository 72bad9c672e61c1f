package virtual

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
)

// reportPhases spreads the nodes' reports over a period, as their own clocks would.
const reportPhases = 4

// draft is a gate's report before it is sent.
type draft struct {
	gate report.Gate
	// reader is set if the report reaches a planner at once. That keeps nothing of it, so it is made in spare.
	reader *controller
	spare  []report.Instance
}

func (w *world) newReports() sideBySide[*machine, draft] {
	return sideBySide[*machine, draft]{
		prefetch: prefetchMachines, prepare: w.draftReport, take: w.sendReport,
		tangled: func(m *machine) bool { return slices.ContainsFunc(m.instances, (*instance).overdue) },
	}
}

func (w *world) sendReports(phase int) {
	w.reports.do(w.machines[phase*len(w.machines)/reportPhases:(phase+1)*len(w.machines)/reportPhases], w.sharesCores())
	for i := phase; i < len(w.routers); i += reportPhases {
		if r := w.routers[i]; r.running() {
			counts := r.report()
			w.post(&r.fed, func(root *controller) { root.loop.Router(w.nowS, counts) })
		}
	}
}

func (w *world) draftReport(m *machine, d *draft, later *errands) {
	if !m.running() {
		return
	}
	root := w.rootOf(&m.node)
	if root != nil && root.loop.State() == loop.Leading && len(w.linkFaults) == 0 && root.running() && m.route.Hops(w.nowS) == 0 {
		for len(d.spare) < len(m.instances) {
			d.spare = append(d.spare, report.Instance{})
		}
		m.streamedAtS = w.nowS
		d.reader, d.gate = root, m.reportInto(w.nowS, d.spare[:len(m.instances)], later)
	} else {
		d.reader, d.gate = nil, m.reportInto(w.nowS, make([]report.Instance, len(m.instances)), later)
	}
}

func (w *world) sendReport(m *machine, d *draft) {
	switch {
	case !m.running():
	case d.reader != nil:
		d.reader.loop.Gate(w.nowS, d.gate)
	default:
		gate := d.gate
		w.post(&m.fed, func(root *controller) { root.loop.Gate(w.nowS, gate) })
	}
}

func (m *machine) reportInto(nowS float64, states []report.Instance, later *errands) report.Gate {
	sense := nowS-m.sensedS > facility.SensorPeriodS-plan.PeriodS/2
	if sense {
		m.sensedS = nowS
	}
	cleared := m.cleared(nowS)
	for i, in := range m.instances {
		in.errands = later
		stats := in.catchUp()
		if len(in.runs) > 0 && (stats.Steps == in.reportedSteps || stats.Waiting > 0 || in.account.Lags(nowS, in.runs[0].ticket)) {
			in.attend()
		}
		in.reportedSteps, in.errands = stats.Steps, nil
		if sense {
			in.sensor.Observe(nowS, in.ranks.EnergyJ(nowS))
		}
		in.account.ReportInto(nowS, &states[i])
		states[i].MeasuredW = float32(in.sensor.W())
		states[i].Hung, states[i].Cleared = in.state.Health() == health.Hung, cleared
	}
	gate := m.reporter.Report(nowS, m.held, states)
	gate.Name = m.name
	return gate
}
