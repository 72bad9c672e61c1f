package controller

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

// election is the leader that the test has chosen.
type election struct {
	leader string
	term   uint64
}

// rig is two controllers and a gate on real sockets. The test stands in for Raft.
type rig struct {
	t       *testing.T
	clock   clock.Clock
	elected atomic.Pointer[election]
	record  atomic.Pointer[command.State]
	roster  atomic.Pointer[membership.Record]
	// stale names a controller whose record is empty, and that is the first to miss a leader which has gone.
	stale atomic.Pointer[string]
	// recalled is the last time that gates gave.
	recalled atomic.Pointer[time.Time]
	// step is the time.Duration by which the controllers' clocks are ahead.
	step    atomic.Int64
	sites   map[string]*site
	metrics map[string]*prometheus.Registry
	gate    *feed.Node
	// recorded counts the gate reports that reached the recorder.
	recorded atomic.Int64
}

type member struct {
	*rig
	name string
}

func (m member) isStale() bool {
	stale := m.stale.Load()
	return stale != nil && *stale == m.name
}

func (m member) Leader() string {
	if leader := m.elected.Load().leader; leader != "gone" || !m.isStale() {
		return leader
	}
	return ""
}

func (m member) Agenda() command.Agenda {
	if m.isStale() {
		return (&command.State{Epoch: 1}).Agenda()
	}
	return m.record.Load().Agenda()
}

func (m member) Leading() (ledger.Lead, bool) {
	now := m.elected.Load()
	if now.leader != m.name {
		return ledger.Lead{}, false
	}
	return ledger.Lead{Epoch: 1, Term: now.term}, true
}

func (r *rig) View(read func(*command.State)) {
	read(&command.State{Epoch: 1, Membership: r.roster.Load()})
}

func (r *rig) Apply(_ context.Context, entry command.Entry) (command.Result, error) {
	r.roster.Store(r.roster.Load().Apply(r.Now(), entry.Membership))
	return command.Result{}, nil
}

func (r *rig) Now() time.Time                { return r.clock.UTC().Add(time.Duration(r.step.Load())) }
func (r *rig) RecallTime(now time.Time)      { r.recalled.Store(&now) }
func (*rig) Ready() error                    { return nil }
func (*rig) Absent() ([]string, int)         { return nil, 1 }
func (*rig) Changed() <-chan struct{}        { return nil }
func (*rig) Meter(float64, metering.Verdict) {}
func (r *rig) Gate(report.Gate)              { r.recorded.Add(1) }
func (*rig) Router(report.Router)            {}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{t: t, clock: clock.New(1), sites: map[string]*site{}, metrics: map[string]*prometheus.Registry{}}
	r.elected.Store(&election{"a", 1})
	r.record.Store(&command.State{Epoch: 1})
	authority, settings, quiet := pkitest.New(t), config.Default(), slog.New(slog.DiscardHandler)
	settings.Meter.URL = "http://meter.invalid"
	var parts []func(context.Context)
	for _, name := range []string{"a", "b"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		settings.Controllers = append(settings.Controllers, config.Controller{Name: name, Feed: listener.Addr().String()})
		n := &node.Node{
			Name: name, Config: settings, Identity: authority.Identity(pki.Controller, name),
			Clock: r.clock, Log: quiet, Metrics: prometheus.NewRegistry(),
		}
		s := newSite(n, newHub(n, "", nil), member{r, name}, planner.Settings{Classes: fleet.DefaultClasses(), Site: model.DefaultSite()})
		s.recorder, r.sites[name], r.metrics[name] = r, s, n.Metrics
		parts = append(parts, s.run, func(ctx context.Context) { s.hub.Serve(ctx, listener) })
	}
	profile, err := profiles.Load("larkspur-large")
	require.NoError(t, err)
	r.gate = feed.NewGate(
		feed.Options{Clock: r.clock, Identity: authority.Identity(pki.Gate, "gate"), Controllers: settings.Feeds(), Log: quiet},
		plan.Gate{Address: "gate:1", Instances: []plan.Instance{{Pool: fleet.Large, Name: "gate/0", Profile: profile}}},
		func(float64) []report.Instance { return []report.Instance{{Up: true, Slowdown: 1}} },
	)
	var running sync.WaitGroup
	for _, part := range append(parts, r.gate.Run) {
		running.Go(func() { part(t.Context()) })
	}
	t.Cleanup(running.Wait)
	r.awaitOpenIn(1)
	return r
}

func (r *rig) eventually(what string, holds func() bool) {
	r.t.Helper()
	require.Eventually(r.t, holds, 30*time.Second, 5*time.Millisecond, what)
}

func (r *rig) awaitOpenIn(term uint64) {
	r.t.Helper()
	r.eventually("the gate is opened by that term's plan", func() bool {
		held := r.gate.View().Held
		return held.Version().Term == term && len(held.Plan.Roles) == 1 && held.Plan.Roles[0] >= plan.Open
	})
}

func TestCommandIsInThePlanWhenReplanReturns(t *testing.T) {
	r := newRig(t)
	record := command.State{Epoch: 1}
	_, err := record.Apply(command.Entry{At: r.Now(), ClockScale: 1, Submit: &command.Request{ID: "cut", CutKW: new(1.0), ForS: 600}, Baseline: command.Baseline{KW: 2}})
	require.NoError(t, err)
	r.record.Store(&record)
	assert.False(t, r.sites["b"].Replan(), "it does not plan")
	require.True(t, r.sites["a"].Replan())
	cut := r.sites["a"].hub.View().Held.Plan.Cut
	require.NotNil(t, cut)
	assert.Equal(t, "cut", cut.CommandID)
	r.eventually("the gate has it", func() bool { return r.gate.View().Held.Plan.Cut != nil })
}

func TestSuccessorStartsWarmAndTheDeposedFallsSilent(t *testing.T) {
	r := newRig(t)
	a, b := r.sites["a"], r.sites["b"]
	kw := 2.5
	r.eventually("the leader has some history, with the meter in it", func() bool {
		kw += 1e-6
		a.meter(kw)
		picture, _ := a.Picture()
		return len(picture.History.Points) >= 4
	})
	seat := r.gate.View().Seat
	assert.Empty(t, b.Account().State, "a follower has no status of its own")

	r.elected.Store(&election{"b", 2})
	assert.Empty(t, a.Account().State)
	assert.Equal(t, planner.Normal, b.Account().State, "callers wait for the first plan")
	baseline := b.Baseline(0, 4) // as long as the history
	assert.True(t, baseline.Measured, "only its predecessor read the meter")
	assert.InDelta(t, 2.5, baseline.KW, 0.05)
	picture, _ := b.Picture()
	assert.GreaterOrEqual(t, len(picture.History.Points), 3)
	assert.GreaterOrEqual(t, picture.History.Spans[0].Count, 3)
	r.awaitOpenIn(2)
	assert.Equal(t, seat, r.gate.View().Seat)

	r.eventually("only the leader exports the site's figures", func() bool {
		onA, _ := testutil.GatherAndCount(r.metrics["a"], "ebbgate_power_watts")
		onB, _ := testutil.GatherAndCount(r.metrics["b"], "ebbgate_power_watts")
		return onA == 0 && onB == 1
	})
	assert.NoError(t, testutil.GatherAndCompare(r.metrics["a"], strings.NewReader(`
# HELP ebbgate_controller_leader 1 if this controller leads and is sending plans.
# TYPE ebbgate_controller_leader gauge
ebbgate_controller_leader 0
`), "ebbgate_controller_leader"))
	problems, err := testutil.GatherAndLint(r.metrics["b"])
	require.NoError(t, err)
	assert.Empty(t, problems)
}

func TestOneControllerStandsInUntilThereIsALeader(t *testing.T) {
	r := newRig(t)
	r.elected.Store(&election{"", 1})
	r.eventually("the gate gets a stand-in's plans", func() bool { return r.gate.View().Held.Version().Interim > 2 })
	r.eventually("just one controller stands in", func() bool { return r.sites["a"].Account().Leaderless != r.sites["b"].Account().Leaderless })
	last := r.gate.View().Held.Version()

	r.elected.Store(&election{"a", 1})
	r.eventually("the leader resumes in the same term", func() bool { return r.gate.View().Held.Version().Seq > last.Seq })
	assert.Zero(t, r.gate.View().Held.Version().Interim)
	assert.Empty(t, r.sites["b"].Account().State)
}

func TestAVolunteerThatIsBehindLeavesTheGatesToAnother(t *testing.T) {
	r := newRig(t)
	stale, whole := "a", "b"
	if feeds := r.sites["a"].config.Feeds(); feeds[1] < feeds[0] { // Gates prefer the lowest address.
		stale, whole = whole, stale
	}
	r.elected.Store(&election{whole, 2})
	r.awaitOpenIn(2)
	r.stale.Store(&stale)
	record := command.State{Epoch: 1}
	_, err := record.Apply(command.Entry{Cordon: &command.Cordon{Selector: "other"}})
	require.NoError(t, err)
	r.record.Store(&record)
	r.eventually("the gate has the change", func() bool { return r.gate.View().Held.Plan.Digest == record.Agenda().Digest })

	r.eventually("the gate streams to the follower", func() bool { return r.sites[stale].hub.Stats().Streams[pki.Gate] == 1 })
	r.elected.Store(&election{"gone", 2})
	r.clock.Sleep(t.Context(), 3) // The stale one volunteers first, so that no report reaches the other by way of it.
	r.elected.Store(&election{"", 2})
	r.eventually("the one that has it stands in", func() bool { return r.sites[whole].Account().Leaderless })
	assert.Empty(t, r.sites[stale].Account().State)
}

func TestARouterKeepsTheSitesTimeTooUnlessItsPlanIsFromItsDisk(t *testing.T) {
	c, version := clock.New(1), plan.Version{Term: 1}
	madeAt := c.UTC().Add(-time.Minute)
	for ageS, want := range map[float64]bool{60: true, 0: false} {
		w := witnesses{}
		w.noteRouter(c, c.NowS(), report.Router{PlanVersion: version, Unled: &report.Unled{Version: version, MadeAtMS: madeAt.UnixMilli(), AgeS: ageS}})
		now, known := w.now(c, nil)
		require.Equal(t, want, known)
		assert.Equal(t, want, now.Sub(c.UTC()).Abs() < 10*time.Second)
	}
}

func TestGatesKeepTheSitesTimeWhileNobodyPlans(t *testing.T) {
	r := newRig(t)
	r.elected.Store(&election{"gone", 2})
	r.eventually("the plan is stale", func() bool { return r.gate.View().Held.Stale(r.clock.NowS()) })
	r.step.Store(int64(3 * time.Hour))
	r.recalled.Store(nil)
	began := r.clock.UTC()
	r.elected.Store(&election{"b", 3})
	r.eventually("the new leader is told the time", func() bool { return r.recalled.Load() != nil })
	assert.WithinRange(t, *r.recalled.Load(), began.Add(-time.Second), r.clock.UTC().Add(time.Second))
}

func TestAControllerIsReadyOnlyWhilePlansCome(t *testing.T) {
	r := newRig(t)
	b := r.sites["b"]
	r.eventually("the follower is ready", func() bool { return b.ready() == nil })
	r.elected.Store(&election{"gone", 2})
	r.eventually("the follower is no longer ready", func() bool { return b.ready() != nil })
}

func TestLeaderThatWasPausedGathersAfresh(t *testing.T) {
	r := newRig(t)
	a := r.sites["a"]
	var paused loop.Planner
	var before plan.Version
	r.eventually("it plans", func() bool {
		return a.whilePlanning(func() {
			r.clock.Sleep(t.Context(), 1.1*loop.StalledS)
			assert.Nil(t, a.current(), "its status is no longer current")
			paused, before = a.loop.Planner(), a.hub.View().Held.Version()
		})
	})
	r.eventually("it plans again", func() bool { return a.hub.View().Held.Version().Seq > before.Seq })
	a.whilePlanning(func() { assert.NotSame(t, paused, a.loop.Planner(), "the plan came from a new picture") })
}

func TestReportsAreTakenInBetweenPlans(t *testing.T) {
	r := newRig(t)
	a := r.sites["a"]
	var plans plan.Version
	var recorded int64
	r.eventually("a report is recorded with no plan made", func() (between bool) {
		r.gate.ReportNow()
		a.whilePlanning(func() {
			plansNow, recordedNow := a.hub.View().Held.Version(), r.recorded.Load()
			between = plansNow == plans && recordedNow > recorded
			plans, recorded = plansNow, recordedNow
		})
		return between
	})
	r.eventually("the time is accounted for", func() bool { return testutil.ToFloat64(a.absorbSeconds) > 0 }) // once that pass has ended
}

func TestANodeThatOnlyRepeatsAGuessIsNoWitness(t *testing.T) {
	c, guess := clock.New(1), &command.Guess{Epoch: 1, Term: 5}
	for term, want := range map[uint64]bool{4: true, 5: false} {
		w := witnesses{}
		w.noteGate(c, c.NowS(), report.Gate{Unled: &report.Unled{Version: plan.Version{Epoch: 1, Term: term, Seq: 9}, MadeAtMS: 1, AgeS: 1}})
		_, known := w.now(c, guess)
		assert.Equal(t, want, known)
	}
}
