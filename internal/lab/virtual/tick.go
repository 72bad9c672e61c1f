package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

// ticks are the gates' ticks of their instances. Most are asked for by reports or by earlier ticks, and so fall due together.
type ticks struct {
	sideBySide[*instance, ticked]
	// latest has the instances whose ticks were last asked for, and are due at latestS.
	latest  *[]*instance
	latestS float64
}

// ticked is what a gate's state machine has asked for.
type ticked struct {
	checks health.Checks
	ended  []*run.Run
}

func newTicks() ticks {
	return ticks{sideBySide: sideBySide[*instance, ticked]{
		prefetch: prefetchInstances, tangled: (*instance).overdue, take: (*instance).endTick,
		prepare: func(in *instance, t *ticked, later *errands) {
			in.ticking, in.errands = false, later
			*t, in.errands = in.beginTick(), nil
		},
	}}
}

// attend ticks the instance for as long as a tick could do anything. While tokens flow to their readers it could not.
func (in *instance) attend() {
	if !in.ticking {
		in.ticking = true
		in.onWorld(in.askForTick)
	}
}

func (w *world) askForTick(in *instance) {
	t := &w.ticks
	if dueS := w.nowS + run.TickS; dueS != t.latestS {
		due := new([]*instance)
		t.latest, t.latestS = due, dueS
		w.at(dueS, func() { w.tickTogether(*due) })
	}
	*t.latest = append(*t.latest, in)
}

func (w *world) tickTogether(instances []*instance) {
	for _, in := range instances {
		if in.machine.running() {
			in.now() // A machine's instances share its clock, which they then only read.
		}
	}
	w.ticks.do(instances, w.sharesCores())
}

// tick does what the gate's state machine asks for. Only a canary takes any time.
func (in *instance) tick() { in.endTick(new(in.beginTick())) }

// beginTick is the part that stays within the instance.
func (in *instance) beginTick() (t ticked) {
	if !in.machine.running() {
		return t
	}
	in.catchUp()
	for i := range in.runs {
		in.read(&in.runs[i])
	}
	in.readAllButLast()
	in.state.FollowPlan(in.machine.held)
	t.checks, t.ended = in.state.Tick(in.now())
	return t
}

func (in *instance) endTick(t *ticked) {
	for _, state := range t.ended {
		state.Owner.(*reservation).settle()
	}
	if in.machine.running() {
		in.check(t.checks)
	}
	if in.faults > 0 || in.canary != nil || in.state.Waits() {
		in.attend()
	}
}

func (in *instance) check(checks health.Checks) {
	now := in.now()
	if checks.Scrape {
		in.state.Scraped(now, in.gauges())
	}
	if checks.Probe {
		in.state.Probed(in.killed == 0)
		in.world.after(hopS, in.tick)
	}
	if checks.Canary {
		in.sendCanary(now)
	} else if in.canary != nil && now.AwakeS > in.canaryS+health.CheckTimeoutS {
		in.engine.Abort(now.S, in.canary)
		in.answerCanary(health.NoAnswer)
		in.watch()
	}
}
