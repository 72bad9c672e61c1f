package run_test

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/profiles"
)

const (
	stepS = 0.025
	// These are larkspur-large's.
	readTokensAStep, kvTokens = 350, 450_000
)

// meter is what an engine's metrics show of its work.
type meter uint8

const (
	countsTokens meter = iota
	countsSteps
	noMetrics
	// countsDecoded has SGLang's gauges. Only a site gives them.
	countsDecoded
	// showsSlots has llama.cpp's, with each answer's length. Only a site gives them too.
	showsSlots
)

var meters = map[string]meter{"token counter": countsTokens, "step counter": countsSteps, "no metrics": noMetrics}

// doing is what an engine does with a request at each step.
type doing uint8

const (
	streaming doing = iota
	withholding
	nothing
	queueing
	// reading is a prompt far longer than its estimate. It fills memory at the profile's speed.
	reading
)

type job struct {
	run.Run
	doing      doing
	endedS     float64
	readTokens int
}

// rig drives an Instance as a gate does, against a scripted engine that answers checks within a step.
type rig struct {
	t *testing.T
	run.Instance
	account *admit.Account
	now     run.Now
	jobs    []*job
	open    health.Checks

	meter meter
	// A frozen engine passes its probes, a dead one does not, and a broken one fails every request. slots, if set, bounds its batch.
	frozen, dead, broken bool
	slots                int
	// One that refuses says that it is full to each canary.
	refuses bool
	// showsCanaries is set if its gauges count the canaries that wait for a slot.
	showsCanaries bool
	// A mute engine answers no check.
	mute bool
	// otherRank is set if the metrics are those of a rank that has only the canaries.
	otherRank bool
	// scrapeSteps, if set, is how many steps a scrape waits for its answer.
	scrapeSteps, scrapeWaited int
	// logSteps, if set, is how many of its steps the engine keeps the gauges of its log's last line for, as SGLang does.
	logSteps int
	lastLine health.Gauges
	// slowdown, if set, is how many of the rig's steps the engine takes for one.
	slowdown         int
	generated, steps int
	// reservesTokens is the memory that the engine takes for a long prompt at once, if it does not take it step by step.
	reservesTokens int

	// capTokens, if set, is the cap of each request that start sends.
	capTokens int

	canaries, answered int
	wasOut             bool
}

func newRig(t *testing.T, m meter) *rig {
	profile, err := profiles.Load("larkspur-large")
	require.NoError(t, err)
	classes := fleet.DefaultClasses()
	account := admit.New(profile, fleet.Large, classes)
	r := &rig{t: t, meter: m, account: account, Instance: run.NewInstance(account, classes, profile.ContextTokens)}
	r.now.S = 1000
	r.pass(1)
	r.wasOut = false
	return r
}

func (r *rig) proposal(proposal admit.Proposal) (*job, fleet.Refusal) {
	proposal.PromptTokens = max(proposal.PromptTokens, 20)
	proposal.Class = "large"
	proposal.FirstLeftS = cmp.Or(proposal.FirstLeftS, fleet.DefaultClasses().Named(proposal.Class).FirstTokenS(proposal.PromptTokens))
	ticket, refusal, _ := r.Propose(r.now, &proposal, false, plan.Held{}, plan.Seat{}, 0)
	if ticket == nil {
		return nil, refusal
	}
	j := &job{endedS: math.Inf(1)}
	j.Owner = j
	r.Reserve(r.now, &j.Run, ticket, &proposal, true)
	return j, refusal
}

func (r *rig) start(work run.Work, d doing) *job {
	j, refusal := r.proposal(admit.Proposal{MaxTokens: r.capTokens})
	require.Equal(r.t, fleet.Admitted, refusal)
	require.True(r.t, r.Commit(r.now, &j.Run, work))
	j.doing, r.jobs = d, append(r.jobs, j)
	return j
}

// midAnswer starts a request that streams for a while before it does d.
func (r *rig) midAnswer(work run.Work, d doing) *job {
	j := r.start(work, streaming)
	r.pass(0.525)
	j.doing = d
	return j
}

func (r *rig) breaks(j *job, how run.Break) {
	r.Broke(r.now, &j.Run, how)
	r.tick()
}

func (r *rig) pass(seconds float64) {
	for range int(math.Round(seconds / stepS)) {
		r.now.S, r.now.AwakeS = r.now.S+stepS, r.now.AwakeS+stepS
		r.jobs = slices.DeleteFunc(r.jobs, func(j *job) bool { return j.State() >= run.Diagnosing })
		r.step()
		if answered := r.answer(); answered || int(math.Round(r.now.AwakeS/stepS))%int(run.TickS/stepS) == 0 {
			r.tick()
		}
	}
}

func (r *rig) step() {
	if r.frozen || r.dead || r.slowdown > 0 && int(math.Round(r.now.AwakeS/stepS))%r.slowdown != 0 {
		return
	}
	before := r.generated
	for _, j := range r.jobs {
		if j.doing == streaming {
			r.Heard(r.now.S, &j.Run, 1)
		}
		if j.doing == reading {
			j.readTokens += readTokensAStep
			r.steps++
		}
		if j.doing <= withholding {
			r.generated++
		}
	}
	r.steps += min(r.generated-before, 1)
	if r.logSteps > 0 && float64(r.steps/r.logSteps) > r.lastLine.Progress {
		r.lastLine = r.currentGauges()
		r.lastLine.Progress, r.lastLine.HasKV, r.lastLine.Lagging = float64(r.steps/r.logSteps), true, true
	}
}

func (r *rig) answer() (answered bool) {
	if r.mute {
		return false
	}
	open := r.open
	r.open = health.Checks{}
	if open.Probe {
		r.Probed(!r.dead)
	}
	if open.Scrape && r.scrapeWaited < r.scrapeSteps {
		r.open.Scrape = true
		r.scrapeWaited++
	} else if open.Scrape {
		r.scrapeWaited = 0
		r.Scraped(r.now, r.gauges())
	}
	switch {
	case !open.Canary:
	case r.dead || r.broken:
		r.Answered(r.now, health.Error)
	case r.refuses:
		r.Answered(r.now, health.Refused)
	case r.frozen || r.slots > 0 && len(r.jobs) >= r.slots:
		r.open.Canary, open.Canary = true, false
	default:
		r.generated, r.steps = r.generated+1, r.steps+1
		r.answered++
		r.Answered(r.now, health.Token)
	}
	return open.Probe || open.Canary
}

func (r *rig) gauges() health.Gauges {
	if r.logSteps > 0 {
		return r.lastLine
	}
	return r.currentGauges()
}

func (r *rig) currentGauges() (gauges health.Gauges) {
	if r.meter == noMetrics || r.dead {
		return gauges
	}
	if r.otherRank {
		return health.Gauges{Counted: true, HasKV: true, Generated: r.answered}
	}
	if r.showsCanaries {
		gauges.Waiting = r.canaries - r.answered
	}
	heldTokens := 0
	for _, j := range r.jobs {
		if j.doing == queueing {
			gauges.Waiting++
		} else {
			gauges.Running++
		}
		heldTokens += j.readTokens
	}
	if gauges.Counted = r.meter == countsTokens; gauges.Counted {
		gauges.Generated, gauges.HasKV, gauges.KVShare = r.generated, true, float64(max(heldTokens, r.reservesTokens))/kvTokens
	} else {
		gauges.Progress = float64(r.steps)
	}
	return gauges
}

// showsHiddenOutput reports whether the engine's counters tell a stalled stream from a withheld one, beside so many others.
func (r *rig) showsHiddenOutput(others int) bool {
	return r.meter == countsTokens || r.meter == countsSteps && others == 0
}

func (r *rig) tick() {
	r.account.Report(r.now.S)
	checks, ended := r.Tick(r.now)
	r.open = health.Checks{Probe: r.open.Probe || checks.Probe, Scrape: r.open.Scrape || checks.Scrape, Canary: r.open.Canary || checks.Canary}
	r.open.Strict = checks.Strict
	if checks.Canary {
		r.canaries++
	}
	for _, state := range ended {
		state.Owner.(*job).endedS = r.now.AwakeS
	}
	r.wasOut = r.wasOut || !r.Up()
}

// endsWithin passes time until the job ends, and requires its cause. It returns how long that took.
func (r *rig) endsWithin(limitS float64, j *job, cause fleet.Cause) (tookS float64) {
	r.t.Helper()
	fromS := r.now.AwakeS
	for j.State() != run.Ended && r.now.AwakeS < fromS+limitS {
		r.pass(stepS)
	}
	require.Equal(r.t, run.Ended, j.State(), "after %v s", limitS)
	require.Equal(r.t, cause, j.Cause())
	return j.endedS - fromS
}

func eachMeter(t *testing.T, test func(*testing.T, *rig)) {
	for name, m := range meters {
		t.Run(name, func(t *testing.T) { test(t, newRig(t, m)) })
	}
}
