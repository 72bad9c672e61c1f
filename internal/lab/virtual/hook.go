package virtual

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/hook"
	"github.com/ebbgate/ebbgate/internal/core/rest"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// hookPeriodS is how often the leader sends its orders, and the hook takes the steps that are due.
const hookPeriodS = 1.0

func (w *world) restSettings() rest.Settings {
	return rest.Settings{Mode: rest.Mode(w.scenario.RestMachines)}
}

// startHook gives the site the operator's side of its rests. That outlives every controller, and any leader that runs can reach it.
func (w *world) startHook() {
	if !w.restSettings().Mode.Rests() {
		return
	}
	var names []string
	for _, m := range w.machines {
		names = append(names, m.name)
	}
	limits := hook.Limits{WakesPerMinute: float64(len(names)) / 5, MostOff: len(names) * 9 / 10}
	sequencer := hook.NewSequencer(names, limits, hook.Memory{})
	w.every(0.03, hookPeriodS, func() {
		if leader := w.control.leader; leader != nil && leader.running() && leader.account != nil {
			if readings, err := sequencer.Take(w.nowS, leader.agenda.Rests.Orders(leader.agenda.Epoch, w.siteTime(), w.restSettings())); err == nil {
				leader.loop.Readings(w.nowS, readings)
			}
		}
		for _, step := range sequencer.Due(w.nowS) {
			index := w.byName[step.Machine].index
			if step.Press != hook.ReadPower {
				w.switchMachine(index, switchboard.Order{On: step.Press == hook.PowerOn})
			}
			sequencer.Done(w.nowS, step, w.switches.Read(index).Powered, nil)
		}
	})
}

// recordRests commits what the leader's last plan asked. The next plan follows from it.
func (w *world) recordRests(leader *controller) {
	if change := leader.account.Rests; change != nil && w.diskWaitS(leader) == 0 {
		_, _ = w.control.log.Apply(command.Entry{At: w.siteTime(), Rest: change}) // such an entry cannot fail
	}
}

// cleared is report.Instance's. Virtual time keeps no finished answers, so a gate has cleared once its readers have theirs.
func (m *machine) cleared(nowS float64) uint64 {
	m.latch.Follow(m.held, m.seat)
	if !m.latch.Shut(nowS) || slices.ContainsFunc(m.instances, func(in *instance) bool { return len(in.state.Runs()) > 0 }) {
		return 0
	}
	return m.latch.Cleared(nowS)
}
