//go:build long

package audit

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Plan describes a run. Times are site seconds.
type Plan struct {
	Seed uint64
	// Start, if set, is when the run begins, so that other hosts can keep time with it.
	Start time.Time
	// Large is the number of large instances. There are twice as many small ones.
	Large      int
	ClockScale float64
	ForS       float64
	// RatePerS is the mean rate of requests, and MeanOutputTokens and MeanPromptTokens their size.
	RatePerS                           float64
	MeanPromptTokens, MeanOutputTokens int
	// LongestAwayS bounds Request.AwayS.
	LongestAwayS float64
	// Roomy says that the site has room for all of this, so that a refusal is a breach.
	Roomy bool
	// Cap, if set, sends a third of the requests with a key that has this max_concurrent.
	Cap int
	// OddPrompts adds prompts that are too long, and prompts that only seem so.
	OddPrompts bool
	// Churn makes two operators step and release commands all the time.
	Churn bool
	// CutShare, if set, calls one cut of that share of the site's power, from CutAtS to the end.
	CutShare, CutAtS float64

	// Upgrade restarts every node in turn with SIGTERM, as the runbook does, in place of other faults.
	Upgrade bool
	// Starve takes the CPU from routers and gates, in place of other faults.
	Starve bool
	// OutageS, if set, kills every engine once for that long, in place of other faults.
	OutageS float64

	ServingFaults, ControlFaults      bool
	FaultsFromS, LongestFaultS, CalmS float64
}

// Each part of a run has its own dice, so that the timing of one does not change the draws of another.
const (
	diceTraffic = iota
	diceServingFaults
	diceControlFaults
	diceOperator // and the next
	_
	diceEvidence
)

// Saboteur breaks a cluster during a run, and afterwards adds what it knows to the history.
type Saboteur interface {
	inject(ctx context.Context, r *run) error
	watchWaits(ctx context.Context, r *run)
	testify(history *History) error
}

type run struct {
	*recorder
	plan     Plan
	site     Site
	name     string // makes keys and command ids unique on a cluster that has been audited before
	http     *http.Client
	resuming *http.Client
	abort    context.CancelCauseFunc
	latest   atomic.Pointer[Status]
	// These announce awkward moments to a saboteur that is waiting for one. The first two carry a router's index.
	accepted, lastToken, writing chan int
}

// Run loads the site and records what happens. The history is worth keeping even if there is an error.
func Run(ctx context.Context, site Site, plan Plan, saboteur Saboteur) (*History, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	// A plain client leaves a silent router by cancelling, which is enough only in HTTP/1.1. The resume package must manage in HTTP/2 as well.
	plain := &http.Transport{MaxIdleConnsPerHost: 256, Protocols: new(http.Protocols)}
	either := &http.Transport{MaxIdleConnsPerHost: 256}
	plain.Protocols.SetHTTP1(true)
	defer plain.CloseIdleConnections()
	defer either.CloseIdleConnections()
	r := &run{
		recorder: &recorder{clockScale: site.ClockScale, origin: time.Now(), history: History{
			Format: 1, ClockScale: site.ClockScale, Roomy: plan.Roomy, Cap: plan.Cap,
		}},
		plan: plan, site: site, name: time.Now().Format("20060102T150405.000"), http: &http.Client{Transport: plain}, abort: abort,
		accepted: make(chan int), lastToken: make(chan int), writing: make(chan int),
	}
	r.latest.Store(&Status{})
	if err := r.setUpOfficial(either); err != nil {
		return nil, err
	}
	if err := r.awaitService(ctx); err != nil {
		return nil, err
	}
	time.Sleep(time.Until(plan.Start))
	r.origin = time.Now()
	if !plan.Start.IsZero() && r.origin.Sub(plan.Start) > time.Second {
		return nil, errors.New("the site was not serving by the start")
	}
	r.history.StartUnixS = float64(r.origin.UnixMicro()) / 1e6

	var actors, witnesses sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	witnesses.Go(func() { r.watchStalls(watching) })
	witnesses.Go(func() { saboteur.watchWaits(watching, r) })
	witnesses.Go(func() { r.watchPower(watching) })
	witnesses.Go(func() { r.watchStatus(watching) })
	actors.Go(func() { r.sendTraffic(ctx) })
	actors.Go(func() { r.operate(ctx) })
	var recorded map[string]bool
	actors.Go(func() { recorded = r.watchEvidence(ctx) })
	err := saboteur.inject(ctx, r)
	actors.Wait()
	r.insist(ctx, r.dice(diceOperator), List, Order{})
	for id := range recorded {
		r.insist(ctx, r.dice(diceEvidence), Record, Order{ID: id})
	}
	stopWatching()
	witnesses.Wait()
	if err == nil {
		err = saboteur.testify(&r.history)
	}
	return &r.history, err
}

func (r *run) dice(part uint64) *rand.Rand { return rand.New(rand.NewPCG(r.plan.Seed, part)) }

func (r *run) over(ctx context.Context) bool { return ctx.Err() != nil || r.nowS() >= r.plan.ForS }

// announce never waits: a moment that nobody is waiting for passes.
func announce(moment chan<- int, router int) {
	select {
	case moment <- router:
	default:
	}
}

// watchStalls notices when this process wakes late, which suggests that the nodes beside it are starved too.
func (r *run) watchStalls(ctx context.Context) {
	const periodS, noticeS = 0.005, 0.02
	for ctx.Err() == nil {
		dueS := r.nowS() + periodS
		r.sleep(periodS)
		if nowS := r.nowS(); nowS-dueS > noticeS {
			r.add(func(h *History) { h.Stalls = append(h.Stalls, Span{dueS, nowS}) })
		}
	}
}

func (r *run) watchPower(ctx context.Context) {
	for ; ctx.Err() == nil; r.sleep(0.1) {
		if kw, ok := r.truePowerKW(ctx); ok {
			reading := Power{r.nowS(), kw}
			r.add(func(h *History) { h.Power = append(h.Power, reading) })
		}
	}
}

func (r *run) truePowerKW(ctx context.Context) (float64, bool) {
	var truth struct{ KW float64 }
	body, err := get(ctx, r.site.MeterURL+"/truth")
	ok := err == nil && json.Unmarshal(body, &truth) == nil
	return truth.KW, ok
}
