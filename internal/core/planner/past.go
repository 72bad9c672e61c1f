package planner

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// recallS is how long the gates' pasts are of use once the first has come. They carry no times, and are taken to end now.
const recallS = 10.0

// past gathers what gates drew while no leader was listening.
type past struct {
	// tellers counts the gates whose first report told of it.
	tellers      int
	firstToldAtS float64
	recalled     bool
	// watchedToS is when the last leader's memory was taken, if there is one.
	watchedToS *float64
	// watchedFromS is when this leader then began, or nil if it has yet to.
	watchedFromS *float64
}

// hearOfBoot takes a machine whose host has booted since the last leader's memory to have had no power until then.
// A restart of every process gives the same reports otherwise.
func (e *estimator) hearOfBoot(nowS float64, m *machine, gate *report.Gate) {
	p := &e.past
	if p.watchedToS == nil || !(gate.HostUpS > 0) || e.ledger.Record.Has(m.name) {
		return
	}
	accelerators := 0
	for _, i := range m.instances {
		accelerators += i.Hardware.Profile.Accelerators
	}
	e.power.NoteOutage(*p.watchedToS, min(nowS-float64(gate.HostUpS), *cmp.Or(p.watchedFromS, &nowS)), accelerators)
}

func (p *past) hear(nowS float64, m *machine, gate *report.Gate) {
	if p.recalled {
		return
	}
	pastW := p.withDowntime(nowS, m, gate)
	if len(pastW) == 0 {
		return
	}
	if p.tellers == 0 {
		p.firstToldAtS = nowS
	}
	m.pastW = pastW
	p.tellers++
}

// withDowntime is a gate's past. One that has lacked plans and tells of less than a baseline has not run for longer,
// so its engines count as idle before that, back to when a leader last watched them.
func (p *past) withDowntime(nowS float64, m *machine, gate *report.Gate) []float32 {
	const mostS = plan.DefaultBaselineS + 60 // a command's baseline ends up to a minute back, if it waited
	toldS := len(gate.PastW)
	if hadPlans := toldS == 0 && gate.PlanVersion != (plan.Version{}); hadPlans || p.watchedToS == nil || toldS >= plan.DefaultBaselineS {
		return gate.PastW
	}
	idleW := 0.0
	for _, i := range m.instances {
		idleW += i.Hardware.Profile.IdleW
	}
	downS := int(min(nowS-*p.watchedToS, mostS)) - toldS
	return slices.Concat(gate.PastW, slices.Repeat([]float32{float32(idleW)}, max(downS, 0)))
}

// recallPast returns the power history of a leaderless period, once 90% of gates have reported it. Otherwise nil.
// It gives what the fleet drew in each second beyond what it does now.
func (e *estimator) recallPast(nowS float64) []metering.Sample {
	const enoughShare = 0.9
	p := &e.past
	if p.recalled || p.tellers == 0 || nowS > p.firstToldAtS+recallS || float64(p.tellers) < enoughShare*float64(len(e.serving)) {
		return nil
	}
	p.recalled = true
	var past []metering.Sample
	for _, m := range e.machines {
		if len(m.instances) > 0 && m.instances[0].uncounted > 0 {
			m.pastW = nil
		}
		nowW := 0.0
		for _, i := range m.instances {
			nowW += i.profileW(nowS)
		}
		for second, watts := range m.pastW {
			if second == len(past) {
				// A gate tells of load, which power follows with a lag.
				past = append(past, metering.Sample{AtS: nowS - float64(second+1) + model.PowerLagS})
			}
			past[second].KW += (float64(watts) - nowW) / 1000
		}
		m.pastW = nil
	}
	slices.Reverse(past)
	return past
}
