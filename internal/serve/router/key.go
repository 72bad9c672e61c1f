package router

import (
	"context"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// seal reports whether the client may be sent the end of the answer. If not, the request has gone on to something else.
func (c *call) seal() bool {
	if !c.Seals() {
		return true
	}
	progress := c.progress()
	c.rt.decide(func(nowS float64) { c.Seal(nowS, progress) })
	for c.Sealing() {
		report := c.act()
		if c.ctx.Err() != nil {
			report = func(float64) { c.Cancel() }
		}
		c.rt.decide(report)
	}
	return c.State == attempt.Streaming
}

// keepClaim tells the key's registrars that the answer is being read, until stop is called.
func (c *call) keepClaim() (stop func()) {
	rt := c.rt
	claim, firstS, everyS := c.Reclaim()
	return rt.Clock.Repeat(firstS, func() float64 {
		var registrars attempt.Registrars
		rt.decide(func(float64) { registrars = rt.core.Registrars })
		for _, gate := range registrars.Voters(claim.Key) {
			rt.tell(gate, &claim)
		}
		return everyS
	})
}

// survey keeps the lists fresh that stand in for gates in a census.
func (rt *Router) survey(ctx context.Context) {
	for going := true; going; going = rt.Clock.Sleep(ctx, reach.TickS*min(rt.Clock.Scale(), 1)) {
		if roster := rt.feed.View().Roster; !rt.surveyed.Load() && roster != nil && len(roster.Members) > 0 {
			rt.firstSurvey(ctx)
		} else {
			rt.surveyOnce()
		}
	}
}

// surveyOnce returns the gates that did not answer.
func (rt *Router) surveyOnce() (unheard []reach.Gate) {
	var p *attempt.Poll
	rt.decide(func(nowS float64) { p = rt.core.Survey(nowS) })
	rt.remind()
	if p == nil {
		return nil
	}
	rt.poll(p)
	rt.decide(func(nowS float64) {
		rt.core.Counted(nowS, p)
		unheard = p.Unheard()
	})
	return unheard
}

// LeaveSeals implements feed.Witness.
func (rt *Router) LeaveSeals() (seals []attempt.Witnessed, whole bool) {
	idle := rt.open.Load() == 0
	rt.decide(func(nowS float64) { seals, whole = rt.core.LeaveSeals(nowS) })
	return seals, whole && idle
}

// InheritSeals implements feed.Witness.
func (rt *Router) InheritSeals(downS float64, seals []attempt.Witnessed) {
	rt.decide(func(nowS float64) { rt.core.InheritSeals(nowS, downS, seals) })
}

// remind tells gates that have restarted or succeeded others of the seals that this router has won.
func (rt *Router) remind() {
	var gate reach.Gate
	var legacies []attempt.Legacy
	rt.decide(func(nowS float64) { gate, legacies = rt.core.Reminder(nowS) })
	if len(legacies) == 0 {
		return
	}
	go func() {
		failed := slices.ContainsFunc(legacies, func(legacy attempt.Legacy) bool {
			return len(rt.bequeath(&gatelink.Bequest{Legacy: legacy}, []reach.Gate{gate}, 1)) == 0
		})
		if failed {
			rt.Clock.Sleep(rt.life, reach.LongestWaitS)
		}
		rt.decide(func(float64) { rt.core.ReminderEnded(gate, !failed) })
	}()
}
