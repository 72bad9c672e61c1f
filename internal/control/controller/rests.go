package controller

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/powerhook"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// hookPeriodS is the time between calls of the power hook.
const hookPeriodS = 1.0

// rests is the leader's shell for resting machines. It records the changes that plans propose, and gives the power hook
// what the ledger then asks. Neither waits for the other, and no plan waits for either.
type rests struct {
	site *site
	node *node.Node

	// client, its transport and the settings that they were made from belong to callHook.
	client    *powerhook.Client
	transport *http.Transport
	settings  config.PowerHook
	// failure is why this leader's last call failed, or nil.
	failure  atomic.Pointer[error]
	failures prometheus.Counter
}

func newRests(n *node.Node, s *site) *rests {
	r := &rests{site: s, node: n, failures: prometheus.NewCounter(prometheus.CounterOpts{
		Name: "ebbgate_power_hook_failures_total", Help: "Calls of the power hook that got no good reply.",
	})}
	n.Metrics.MustRegister(r.failures, collector(r.metrics))
	return r
}

func (r *rests) run(ctx context.Context) {
	var recording sync.WaitGroup
	defer recording.Wait()
	recording.Go(func() { r.site.clock.Every(ctx, plan.PeriodS, func() { r.record(ctx) }) })
	r.site.clock.Every(ctx, hookPeriodS, func() { r.callHook(ctx) })
	r.hangUp()
}

// leading is the last plan's outcome if this controller leads, by a ledger that is not known to be an old copy.
func (r *rests) leading() *outcome {
	if last := r.site.current(); last != nil && !last.account.Leaderless && last.account.Restored == "" {
		return last
	}
	return nil
}

func (r *rests) record(ctx context.Context) {
	last := r.leading()
	if last == nil || last.account.Rests == nil {
		return
	}
	change, recorded := last.account.Rests, false
	r.site.commands.View(func(s *command.State) { recorded = s.Rests.Number() != change.From })
	if recorded {
		return
	}
	// After an error the next plan proposes it again. A change that is applied twice does nothing the second time.
	if _, err := r.site.commands.Apply(ctx, command.Entry{Rest: change}); err == nil && len(change.To) > 0 {
		r.site.log.Info("rests changed", "machines", change.To, "revision", change.From+1)
	}
}

func (r *rests) callHook(ctx context.Context) {
	current := r.node.Current()
	if r.leading() == nil || !current.PowerHook.Enabled() {
		r.failure.Store(nil)
		r.hangUp()
		return
	}
	readings, err := r.send(ctx, current)
	if err == nil {
		r.site.mu.Lock()
		r.site.loop.Readings(r.site.clock.NowS(), readings)
		r.site.mu.Unlock()
		if r.failure.Swap(nil) != nil {
			r.site.log.Info("the power hook answers again")
		}
	} else if ctx.Err() == nil {
		r.failures.Inc()
		if r.failure.Swap(&err) == nil {
			r.site.log.Warn("the power hook gives no good reply", "error", err)
		}
	}
}

func (r *rests) send(ctx context.Context, current *config.Config) (rest.Readings, error) {
	if hook := current.PowerHook; r.client == nil || hook != r.settings {
		r.hangUp()
		transport, err := api.Trusting(hook.CAFile)
		if err != nil {
			return rest.Readings{}, fmt.Errorf("power_hook.ca_file: %w", err)
		}
		r.client, r.transport, r.settings = powerhook.NewClient(hook.URL, hook.TokenFile, transport), transport, hook
	}
	return r.client.Send(ctx, func() rest.Orders {
		var record *rest.Record
		var epoch uint64
		r.site.commands.View(func(s *command.State) { record, epoch = s.Rests, s.Epoch })
		return record.Orders(epoch, r.site.commands.Now(), current.RestSettings())
	})
}

func (r *rests) hangUp() {
	if r.client != nil {
		r.transport.CloseIdleConnections()
		r.client = nil
	}
}

// warning gives the cause once the planner counts the hook as silent. One failed call is no reason to alarm anyone.
func (r *rests) warning() error {
	last, failure := r.leading(), r.failure.Load()
	if last == nil || failure == nil || last.account.Rest == nil || last.account.Rest.HookHeard {
		return nil
	}
	return fmt.Errorf("the last call of the power hook failed: %w", *failure)
}

// Only on the controller that plans.
var (
	restingDesc   = describe("rest_machines", "Machines that are out of service for a rest.", "state")
	restSavedDesc = describe("rest_saved_watts", "How much less than idle the meter shows resting machines to draw, before cooling.")
	couldRestDesc = describe("rest_spare_machines", "Further machines that the reserve does not need.")
	reserveDesc   = describe("rest_reserve_instances", "Instances that a pool must keep awake.", "pool")
	hookDesc      = describe("power_hook_silent", "1 while the site has a power hook that does not answer the leader.")
)

func (r *rests) metrics(emit emitter) {
	last := r.site.current()
	if last == nil || last.account.Rest == nil {
		return
	}
	status := last.account.Rest
	for _, state := range rest.States {
		emit.gauge(restingDesc, float64(status.Count(state)), string(state))
	}
	emit.gauge(restSavedDesc, 1000*status.SavedKW)
	emit.gauge(couldRestDesc, float64(len(status.CouldRest)))
	for _, pool := range status.Reserves {
		emit.gauge(reserveDesc, float64(pool.Reserve), string(pool.Pool))
	}
	emit.flag(hookDesc, r.node.Current().PowerHook.Enabled() && !last.account.Leaderless && !status.HookHeard)
}
