package engine

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

const exactS = 1e-7

var large = physics.Larkspur()[larkspur.Large]

func submit(t testing.TB, e *Engine, nowS float64, r Request) *Request {
	t.Helper()
	require.NoError(t, e.Submit(nowS, &r))
	return &r
}

func tokenTimes(r *Request) (timesS []float64) {
	for burst := range r.Bursts() {
		for k := range burst.Count {
			timesS = append(timesS, burst.AtS(k))
		}
	}
	return timesS
}

func TestOneRequestByHand(t *testing.T) {
	e := New(0, Config{Physics: large})
	r := submit(t, e, 1, Request{PromptTokens: 3000, OutputTokens: 400})
	assert.InDelta(t, 1730, e.PowerW(6), 0.01)
	assert.InDelta(t, 486, e.PowerW(20), 0.01)

	const readMs = 2.45 / 100_000
	firstS := 1 + (3*(16.4+3000*readMs)+3000*0.070+0.075)/1000
	meanGapS := (16.475 + 3200*readMs) / 1000
	timing := r.Timing(firstS, 0.016)
	assert.InDelta(t, firstS, r.FirstTokenS, exactS)
	assert.InDelta(t, firstS+399*meanGapS, timing.LastS, exactS)
	assert.InDelta(t, 399*(meanGapS-0.016), timing.OverdueS, exactS)
	assert.Equal(t, Stats{Steps: 402}, e.Stats())
}

func TestMatchesNaiveReference(t *testing.T) {
	cramped := large
	cramped.KVTokens, cramped.MaxRunning = 9000, 8
	odd := physics.Variant{PrefillTokensPerStep: 512, PaddedBatches: true, PrefillSlows: true, LingerW: 100, LingerS: 0.5}.Of(physics.Larkspur())[larkspur.Large]
	evictions, waited := 0, false
	for seed := range uint64(40) {
		truth := []physics.Engine{large, cramped, odd, cramped}[seed%4]
		stats, queued := compareWithNaive(t, truth, rand.New(rand.NewPCG(seed, 0)))
		evictions, waited = evictions+stats.Evictions, waited || queued
	}
	assert.Greater(t, evictions, 50, "the runs must reach saturation")
	assert.True(t, waited)
}

func compareWithNaive(t *testing.T, truth physics.Engine, random *rand.Rand) (stats Stats, queued bool) {
	firstS, finishedS := map[*Request]float64{}, map[*Request]float64{}
	note := func(into map[*Request]float64) func(float64, *Request) {
		return func(atS float64, r *Request) {
			require.NotContains(t, into, r)
			into[r] = atS
		}
	}
	e, want := New(0, Config{Physics: truth, FirstToken: note(firstS), Finished: note(finishedS)}), newNaive(truth)
	var requests []*Request
	var twins []*naiveRequest
	nowS, meanGapS := 0.0, 0.02+random.Float64()
	for range 150 {
		nowS += meanGapS * random.ExpFloat64()
		want.advanceTo(nowS)
		switch dice, other := random.IntN(20), max(0, len(requests)-1-random.IntN(12)); {
		case dice == 0:
			want.slowdown = 0.5 + random.Float64()
			e.Slow(nowS, want.slowdown)
		case dice < 4 && len(requests) > 0:
			want.abort(twins[other])
			e.Abort(nowS, requests[other])
		case dice < 8 && len(requests) > 0:
			e.AdvanceTo(nowS)
			require.Len(t, twins[other].tokensS, requests[other].Tokens())
			require.InDeltaSlice(t, twins[other].tokensS, tokenTimes(requests[other]), exactS)
		default:
			twin := &naiveRequest{prompt: 1 + random.IntN(1+random.IntN(5000)), output: 1 + random.IntN(1+random.IntN(900))}
			want.submit(twin)
			twins = append(twins, twin)
			requests = append(requests, submit(t, e, nowS, Request{PromptTokens: twin.prompt, OutputTokens: twin.output}))
		}
		require.InDelta(t, want.w, e.PowerW(nowS), 0.01)
		require.InEpsilon(t, want.joules, e.EnergyJ(nowS), 1e-5)
		require.Len(t, want.active, e.Stats().Running)
		require.LessOrEqual(t, e.Stats().KVTokens, truth.KVTokens)
		queued = queued || e.Stats().Waiting > 5
	}
	for !math.IsInf(want.endS, 1) {
		want.advanceTo(want.endS)
	}
	e.AdvanceTo(want.atS + 1)
	for n, r := range requests {
		checkAgainstTwin(t, r, twins[n], firstS, finishedS)
	}
	require.Equal(t, Stats{Steps: e.Stats().Steps, Evictions: want.evictions}, e.Stats())
	require.Empty(t, e.history)
	return e.Stats(), queued
}

func checkAgainstTwin(t *testing.T, r *Request, twin *naiveRequest, firstS, finishedS map[*Request]float64) {
	require.Len(t, twin.tokensS, r.Tokens())
	if len(twin.tokensS) == 0 {
		require.NotContains(t, firstS, r)
		return
	}
	require.InDeltaSlice(t, twin.tokensS, tokenTimes(r), exactS)
	require.InDelta(t, twin.tokensS[0], firstS[r], exactS)
	if len(twin.tokensS) == twin.output {
		require.InDelta(t, twin.tokensS[twin.output-1], finishedS[r], exactS)
	} else {
		require.NotContains(t, finishedS, r)
	}
	const perTokenS = 0.02
	overdueS, gapS := math.Inf(-1), 0.0
	for k, atS := range twin.tokensS {
		overdueS, gapS = max(overdueS, atS-5-float64(k)*perTokenS), max(gapS, atS-twin.tokensS[max(k-1, 0)])
	}
	timing := r.Timing(5, perTokenS)
	require.InDelta(t, overdueS, timing.OverdueS, exactS)
	require.InDelta(t, gapS, timing.MaxGapS, exactS)
}

// A server drives the engine by NextStepS at Unix times, where floats are coarse.
func TestEachStepGivesOneToken(t *testing.T) {
	const startS = 1.8e9
	e := New(startS, Config{Physics: large, Error: SeededError(1, 1)})
	r := submit(t, e, startS, Request{PromptTokens: 10, OutputTokens: 5000})
	for want := range 5001 {
		e.AdvanceTo(e.NextStepS())
		require.Equal(t, want, r.Tokens())
	}
	assert.True(t, r.Ended())
}

func TestPauseKeepsPowerAndDelaysTokens(t *testing.T) {
	e := New(0, Config{Physics: large})
	r := submit(t, e, 0, Request{PromptTokens: 100, OutputTokens: 200})
	e.Pause(2)
	tokens := r.Tokens()
	queued := submit(t, e, 3, Request{PromptTokens: 100, OutputTokens: 1})
	assert.InDelta(t, 1730, e.PowerW(9), 1)
	assert.Equal(t, tokens, r.Tokens())
	e.Resume(9)
	e.AdvanceTo(20)
	assert.Equal(t, 200, r.Tokens())
	assert.InDelta(t, 7+large.DecodeMs(1, 100+tokens)/1000, r.Timing(0, 0).MaxGapS, exactS)
	assert.Greater(t, queued.FirstTokenS, 9.0)
}

func TestKillDropsEverythingAndFallsToIdle(t *testing.T) {
	e := New(0, Config{Physics: large, Finished: func(float64, *Request) { t.Error("nothing may finish") }})
	running := submit(t, e, 0, Request{PromptTokens: 100, OutputTokens: 900})
	prefilling := submit(t, e, 5, Request{PromptTokens: 90_000, OutputTokens: 1})
	waiting := submit(t, e, 5, Request{PromptTokens: 1, OutputTokens: 1})
	before := e.PowerW(6)
	assert.Equal(t, []*Request{running, prefilling, waiting}, e.Kill(6))
	assert.InDelta(t, 486+(before-486)/math.E, e.PowerW(6.3), 0.01)
	assert.Len(t, tokenTimes(running), running.Tokens())
	assert.Zero(t, e.Stats().KVTokens)
	assert.False(t, e.Abort(7, running))
}

func TestContextLimit(t *testing.T) {
	e := New(0, Config{Physics: large})
	require.ErrorIs(t, e.Submit(0, &Request{PromptTokens: 131_072, OutputTokens: 1}), ErrTooLong)
	assert.Equal(t, 2, submit(t, e, 0, Request{PromptTokens: 131_070, OutputTokens: 9}).OutputTokens)
}

func TestErrorsAreBoundedAndApplied(t *testing.T) {
	var worst Error
	for instance := range uint64(1000) {
		off := SeededError(7, instance)
		worst = Error{Time: max(worst.Time, math.Abs(off.Time)), Power: max(worst.Power, math.Abs(off.Power))}
	}
	assert.InDelta(t, 0.0495, worst.Time, 0.0005)
	assert.InDelta(t, 0.0295, worst.Power, 0.0005)

	e := New(0, Config{Physics: large, Error: Error{Time: 0.05}.And(Error{Time: 0.15, Power: -0.15})})
	r := submit(t, e, 0, Request{PromptTokens: 1, OutputTokens: 900})
	assert.InDelta(t, 1730*0.85, e.PowerW(10), 0.01)
	assert.InDelta(t, (16.475+float64(r.Tokens())*2.45e-5)/1000*1.05*1.15, r.Timing(0, 0).MaxGapS, exactS)
}

func TestPrefixCache(t *testing.T) {
	truth := large
	truth.KVTokens = 1000
	e, nowS := New(0, Config{Physics: truth}), 0.0
	ask := func(prompt, output int, blocks ...uint64) *Request {
		r := submit(t, e, nowS, Request{PromptTokens: prompt, OutputTokens: output, Blocks: blocks, BlockTokens: 100})
		nowS += 10
		e.AdvanceTo(nowS)
		return r
	}
	assert.Zero(t, ask(250, 160, 1, 2, 3, 4, 5).CachedTokens)
	next := ask(550, 1, 1, 2, 3, 4, 5)
	assert.Equal(t, 400, next.CachedTokens, "the first turn's prompt and answer, in whole blocks")
	assert.InDelta(t, 10+(2*(16.4+550*2.45e-5)+150*0.070+0.075)/1000, next.FirstTokenS, exactS)
	assert.Equal(t, 499, ask(500, 1, 1, 2, 3, 4, 5).CachedTokens, "the last token is always computed")

	ask(750, 1, 11, 12, 13, 14, 15, 16, 17)
	assert.Equal(t, 200, ask(550, 1, 1, 2, 3, 4, 5).CachedTokens, "other work pushes out the tail first")
	ask(300, 350)
	assert.Equal(t, 300, ask(550, 1, 1, 2, 3, 4, 5).CachedTokens, "so does a running request with no names")
	for range 4 {
		ask(200, 1)
	}
	assert.Equal(t, 100, ask(550, 1, 1, 2, 3, 4, 5).CachedTokens, "and so do the blocks that such requests leave behind")
	e.Kill(nowS)
	assert.Zero(t, ask(550, 1, 1, 2, 3, 4, 5).CachedTokens)
}

// BenchmarkLarkspurSecond is one simulated second of 5,000 engines at 2,500
// requests a second, with their power read ten times.
func BenchmarkLarkspurSecond(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	engines := make([]*Engine, 5000)
	for n := range engines {
		engines[n] = New(0, Config{
			Physics:  physics.Larkspur()[min(n/1000, 1)],
			Finished: func(_ float64, r *Request) { r.Timing(0, 0.05) },
		})
	}
	for nowS := 0.0; b.Loop(); {
		for n := range 2500 {
			nowS += 1.0 / 2500
			pool := [][]*Engine{engines[:1000], engines[1000:]}[n%5/4]
			_ = pool[random.IntN(len(pool))].Submit(nowS, &Request{PromptTokens: 1000, OutputTokens: 200 + random.IntN(600)})
			for _, e := range engines[n%250*20:][:20] {
				e.PowerW(nowS)
			}
		}
	}
}

// Timing sums up when a request's tokens came.
type Timing struct {
	FirstS, LastS float64
	// OverdueS is how late the worst token was; zero or less if all were on time.
	OverdueS float64
	// MaxGapS is the longest wait between two tokens.
	MaxGapS float64
}

// Timing judges the tokens so far, of which token k is due at firstDueS + k*perTokenS.
// It is all zero if there are none.
func (r *Request) Timing(firstDueS, perTokenS float64) Timing {
	var t Timing
	for b := range r.Bursts() {
		// Lateness is convex within a burst, so it is worst at one of the ends.
		overdueS := b.FirstS - firstDueS - float64(b.First)*perTokenS + max(0, float64(b.Count-1)*(b.EveryS-perTokenS))
		if b.First == 0 {
			t = Timing{FirstS: b.FirstS, LastS: b.FirstS, OverdueS: overdueS}
		}
		t.OverdueS = max(t.OverdueS, overdueS)
		t.MaxGapS = max(t.MaxGapS, b.FirstS-t.LastS)
		if b.Count > 1 {
			t.MaxGapS = max(t.MaxGapS, b.LastS()-b.AtS(b.Count-2))
		}
		t.LastS = b.LastS()
	}
	return t
}
