package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
)

const (
	// reportPhases spreads the nodes' reports over a period, as their own clocks would.
	reportPhases = 4
	// prefetchMachines is how many machines' state fits a core's cache with room to spare.
	prefetchMachines = 32
)

func (w *world) sendReports(phase int) {
	machines := w.machines[phase*len(w.machines)/reportPhases : (phase+1)*len(w.machines)/reportPhases]
	for i, m := range machines {
		if i%prefetchMachines == 0 {
			w.prefetchReports(machines[i:min(i+prefetchMachines, len(machines))])
		}
		if m.running() {
			w.sendReport(m)
		}
	}
	for i := phase; i < len(w.routers); i += reportPhases {
		if r := w.routers[i]; r.running() {
			counts := r.report()
			w.post(&r.fed, func(root *controller) { root.loop.Router(w.nowS, counts) })
		}
	}
}

func (w *world) sendReport(m *machine) {
	root := w.rootOf(&m.node)
	// A planner keeps nothing of a report, so one that reaches it at once needs no memory of its own.
	if root != nil && root.loop.State() == loop.Leading && len(w.linkFaults) == 0 && root.running() && m.route.Hops(w.nowS) == 0 {
		for len(w.spareStates) < len(m.instances) {
			w.spareStates = append(w.spareStates, report.Instance{})
		}
		m.streamedAtS = w.nowS
		root.loop.Gate(w.nowS, m.reportInto(w.nowS, w.spareStates[:len(m.instances)]))
		return
	}
	gate := m.reportInto(w.nowS, make([]report.Instance, len(m.instances)))
	w.post(&m.fed, func(root *controller) { root.loop.Gate(w.nowS, gate) })
}

func (m *machine) reportInto(nowS float64, states []report.Instance) report.Gate {
	sense := nowS-m.sensedS > facility.SensorPeriodS-plan.PeriodS/2
	if sense {
		m.sensedS = nowS
	}
	cleared := m.cleared(nowS)
	for i, in := range m.instances {
		stats := in.catchUp()
		if len(in.runs) > 0 && (stats.Steps == in.reportedSteps || stats.Waiting > 0 || in.account.Lags(nowS, in.runs[0].ticket)) {
			in.attend()
		}
		in.reportedSteps = stats.Steps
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
