package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// firstEngineS outlasts a starting gate's tests. After it, a site with no engine up has a fault, of which a ready router can tell its clients.
const firstEngineS = 10.0

// firstPlanS outlasts a controller's start. After it there may be none, and a router serves without a plan.
const firstPlanS = 2.0

// awaitsFirstEngine reports whether a router that has just met its gates might have to refuse every request.
func (rt *Router) awaitsFirstEngine() bool {
	held := rt.feed.View().Held.Plan
	return !rt.started.Load() && (held == nil || !slices.ContainsFunc(held.Roles, func(role plan.Role) bool { return role != plan.Out }))
}

// firstSurvey also finds out whether the gates that miss it are down. Each early key's census would otherwise wait its longest for them.
func (rt *Router) firstSurvey(ctx context.Context) {
	const patience = 2 * time.Second // a gate that is short of CPU is waited for far longer
	defer time.AfterFunc(patience, func() { rt.surveyed.Store(true) }).Stop()
	unheard := rt.surveyOnce()
	var pings sync.WaitGroup
	rt.decide(func(float64) {
		for _, gate := range unheard {
			wait := rt.core.PingWait(gate)
			pings.Go(func() { rt.ping(ctx, gate, wait) })
		}
	})
	pings.Wait()
	rt.surveyed.Store(true)
}

// watchStart ends the wait for an engine for good.
func (rt *Router) watchStart(ctx context.Context) {
	for waitedS := 0.0; waitedS < firstEngineS && ctx.Err() == nil; rt.Clock.Sleep(ctx, housekeepingS) {
		view := rt.feed.View()
		if view.Roster == nil || len(view.Roster.Members) == 0 {
			continue
		}
		if !rt.awaitsFirstEngine() || view.Held.Plan == nil && waitedS >= firstPlanS {
			break
		}
		waitedS += housekeepingS
	}
	rt.started.Store(true)
}
