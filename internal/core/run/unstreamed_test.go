package run_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

var unstreamed = run.Work{Unstreamed: true}

func TestARequestThatIsNotStreamedRunsForAsLongAsItsEngineWorks(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		j := r.start(unstreamed, withholding)
		r.pass(900)
		assert.NotEqual(t, run.Ended, j.State(), j.Cause())
		assert.False(t, r.wasOut)

		r.frozen = true
		r.endsWithin(2, j, fleet.CauseEngineSilent)
	})
}

// served is what became of a minute and a half of requests on one simulated engine.
type served struct {
	admitted, late, toldLate, madeTokens, toldTokens int
	// kvError is the account's mean error, as a share of the memory in use.
	kvError, slowdown float64
}

type simulated struct {
	*job
	work        engine.Request
	dueS        float64
	heardTokens int
	// scrapedTokens is its length at the last scrape.
	scrapedTokens int
}

// site is a rig whose engine is simulated.
type site struct {
	*rig
	served
	engine                  *engine.Engine
	work                    run.Work
	running                 []*simulated
	errorTokens, usedTokens float64
	// logged are the gauges at the last line of SGLang's log.
	logged health.Gauges
}

const promptTokens = 500

func serve(t *testing.T, m meter, work run.Work, perS, slowdown float64) served {
	const sweepS, sweeps = 0.02, 4500
	s, dice := &site{rig: newRig(t, m), work: work}, rand.New(rand.NewPCG(1, 2))
	s.engine = engine.New(s.now.S, engine.Config{Physics: physics.Larkspur()[larkspur.Large]})
	s.engine.Slow(s.now.S, slowdown)
	for sweep := 0; sweep < sweeps || len(s.running) > 0; sweep++ {
		s.now.S, s.now.AwakeS = s.now.S+sweepS, s.now.AwakeS+sweepS
		s.engine.AdvanceTo(s.now.S)
		s.running = slices.DeleteFunc(s.running, s.read)
		s.log()
		if arrives, tokens := dice.Float64() < perS*sweepS, 100+dice.IntN(400); arrives && sweep < sweeps {
			s.offer(tokens)
		}
		if sweep%10 == 9 {
			s.review(sweep < sweeps)
		}
	}
	s.review(false)
	s.kvError = s.errorTokens / s.usedTokens
	return s.served
}

func (s *site) offer(tokens int) {
	j, _ := s.proposal(admit.Proposal{PromptTokens: promptTokens, MaxTokens: 500})
	if j == nil {
		return
	}
	target := fleet.DefaultClasses().Named("large")
	one := &simulated{job: j, work: engine.Request{PromptTokens: promptTokens, OutputTokens: tokens}}
	one.dueS = s.now.S + target.FirstTokenS(promptTokens) + float64(tokens-1)*target.PerTokenS()
	require.True(s.t, s.Commit(s.now, &j.Run, s.work))
	require.NoError(s.t, s.engine.Submit(s.now.S, &one.work))
	s.running, s.admitted = append(s.running, one), s.admitted+1
}

func (s *site) read(one *simulated) (ended bool) {
	ended = one.work.Ended()
	if more := one.work.Tokens() - one.heardTokens; more > 0 && (ended || !s.work.Unstreamed) {
		s.account.Counted(one.Ticket, promptTokens)
		s.Heard(s.now.S, &one.Run, more)
		one.heardTokens += more
	}
	if ended {
		s.End(s.now, &one.Run, "")
		s.madeTokens += one.heardTokens
		if s.now.S > one.dueS {
			s.late++
		}
	}
	return ended
}

// decoded counts the tokens after each answer's first.
func (s *site) decoded() int {
	tokens := s.madeTokens - (s.admitted - len(s.running))
	for _, one := range s.running {
		tokens += max(one.work.Tokens()-1, 0)
	}
	return tokens
}

// advance is what an answer has gained since the last scrape, if any has run all that time.
func (s *site) advance() (tokens int) {
	for _, one := range s.running {
		if one.scrapedTokens > 0 {
			tokens = one.work.Tokens() - one.scrapedTokens
		}
		one.scrapedTokens = one.work.Tokens()
	}
	return tokens
}

// log sets SGLang's gauges every 40 steps.
func (s *site) log() {
	stats := s.engine.Stats()
	if lines := float64(stats.Steps / 40); lines > s.logged.Progress {
		s.logged = health.Gauges{
			Running: stats.Running, Progress: lines, HasKV: true, KVShare: float64(stats.KVTokens) / kvTokens, Lagging: true,
		}
	}
}

// review does the gate's periodic work. loaded says that requests still arrive.
func (s *site) review(loaded bool) {
	checks, ended := s.Tick(s.now)
	require.Empty(s.t, ended)
	stats := s.engine.Stats()
	gauges := health.Gauges{Running: stats.Running, Progress: float64(stats.Steps), HasKV: true, KVShare: float64(stats.KVTokens) / kvTokens}
	if gauges.Counted = s.meter == countsTokens; gauges.Counted {
		gauges.Generated = s.madeTokens
		for _, one := range s.running {
			gauges.Generated += one.work.Tokens()
		}
	}
	if s.meter == countsDecoded {
		gauges = s.logged
		gauges.Decoded = s.decoded()
		gauges.Progress = float64(gauges.Decoded)
	}
	if checks.Canary {
		s.Answered(s.now, health.Token)
	}
	if checks.Scrape && s.meter == showsSlots {
		gauges = health.Gauges{Running: stats.Running, Progress: gauges.Progress, Advance: s.advance()}
	}
	if checks.Scrape {
		s.Scraped(s.now, gauges)
	}
	report := s.account.Report(s.now.S)
	s.errorTokens += math.Abs(float64(report.KVTokens) - float64(stats.KVTokens))
	s.usedTokens += float64(stats.KVTokens)
	if loaded {
		s.served.slowdown = float64(report.Slowdown)
	}
	for _, finished := range report.Finished {
		s.toldTokens += int(finished.Growth.ToTokens)
		if finished.Late {
			s.toldLate++
		}
	}
}

func TestRequestsThatAreNotStreamedAreAdmittedAndAccountedAsStreamsAre(t *testing.T) {
	for _, test := range []struct {
		meter          meter
		perS, slowdown float64
	}{{countsTokens, 3, 1}, {countsTokens, 25, 1}, {countsTokens, 3, 1.4}, {countsTokens, 25, 1.4}, {countsSteps, 3, 1.4}} {
		streams := serve(t, test.meter, plain, test.perS, test.slowdown)
		wholes := serve(t, test.meter, unstreamed, test.perS, test.slowdown)
		t.Logf("%+v\n  streamed:   %+v\n  unstreamed: %+v", test, streams, wholes)
		assert.InEpsilon(t, streams.admitted, wholes.admitted, 0.1)
		assert.InEpsilon(t, test.slowdown, wholes.slowdown, 0.1)
		assert.InEpsilon(t, wholes.madeTokens, wholes.toldTokens, 0.02)
		assert.Zero(t, wholes.toldLate)
		assert.Less(t, wholes.kvError, 0.05)
		assert.Zero(t, wholes.late)
	}
}

func TestRequestsThatAreNotStreamedAreOnTimeOnAFullSGLang(t *testing.T) {
	for _, perS := range []float64{12, 25, 45} {
		for _, slowdown := range []float64{1, 1.4, 1.6, 2} {
			streams := serve(t, countsDecoded, plain, perS, slowdown)
			wholes := serve(t, countsDecoded, unstreamed, perS, slowdown)
			t.Logf("%v a second, %v times slower: %d admitted and %d late, against %d streams", perS, slowdown, wholes.admitted, wholes.late, streams.admitted)
			assert.Zero(t, wholes.late)
			assert.InEpsilon(t, streams.admitted, wholes.admitted, 0.25)
		}
	}
}

func TestRequestsThatAreNotStreamedAreOnTimeOnAFullLlamaCpp(t *testing.T) {
	for _, perS := range []float64{12, 25, 45} {
		for _, slowdown := range []float64{1, 1.4, 1.6} {
			streams := serve(t, showsSlots, plain, perS, slowdown)
			wholes := serve(t, showsSlots, unstreamed, perS, slowdown)
			t.Logf("%v a second, %v times slower: %d admitted and %d late, against %d streams", perS, slowdown, wholes.admitted, wholes.late, streams.admitted)
			assert.Zero(t, wholes.late)
			assert.InEpsilon(t, streams.admitted, wholes.admitted, 0.1)
		}
	}
	halfSpeed := serve(t, showsSlots, unstreamed, 45, 2) // its speed takes two scrapes to show
	assert.LessOrEqual(t, halfSpeed.late, 15)
	knownbug.Expect(t, "X6001", func(t knownbug.T) { assert.Zero(t, halfSpeed.late) })
}

func TestRequestsThatAreNotStreamedAreOnTimeOnAFullEngineThatCountsNoTokens(t *testing.T) {
	for _, perS := range []float64{12, 25, 45} {
		for _, slowdown := range []float64{1, 1.2, 1.4} {
			streams := serve(t, countsSteps, plain, perS, slowdown)
			wholes := serve(t, countsSteps, unstreamed, perS, slowdown)
			t.Logf("%v a second, %v times slower: %d admitted, against %d streams", perS, slowdown, wholes.admitted, streams.admitted)
			assert.Zero(t, wholes.late)
			assert.Zero(t, wholes.toldLate)
			assert.InEpsilon(t, streams.admitted, wholes.admitted, 0.25)
		}
	}
	slowest := serve(t, countsSteps, unstreamed, 25, 1.6)
	assert.Equal(t, slowest.late, slowest.toldLate)
	knownbug.Expect(t, "X6001", func(t knownbug.T) { assert.Zero(t, slowest.late) })
}

func TestAnEngineThatHasComeBackTakesOnlyFourUnstreamedRequestsAtFirst(t *testing.T) {
	r := newRig(t, countsTokens)
	r.dead = true
	r.pass(10)
	require.NotEqual(t, health.Up, r.Health())
	r.dead = false
	r.pass(10)
	for range 4 {
		r.start(unstreamed, withholding)
	}
	_, refusal := r.proposal(admit.Proposal{})
	assert.Equal(t, fleet.RefusedPrefill, refusal)
}
