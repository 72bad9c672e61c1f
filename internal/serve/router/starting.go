package router

import (
	"context"
	"slices"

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
