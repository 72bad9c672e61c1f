package engine

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

func groupOf(ranks int, truth physics.Engine) []*Engine {
	return NewGroup(0, slices.Repeat([]Config{{Physics: truth}}, ranks)...)
}

func TestOneRequestKeepsAWholeGroupAwake(t *testing.T) {
	group, alone := groupOf(8, large), New(0, Config{Physics: large})
	r := submit(t, group[3], 1, Request{PromptTokens: 3000, OutputTokens: 400})
	same := submit(t, alone, 1, Request{PromptTokens: 3000, OutputTokens: 400})
	for _, rank := range group {
		assert.InDelta(t, 1730, rank.PowerW(6), 0.01)
	}
	for _, rank := range group {
		assert.InDelta(t, 486, rank.PowerW(20), 0.01)
	}
	alone.AdvanceTo(20)
	assert.InDeltaSlice(t, tokenTimes(same), tokenTimes(r), exactS, "idle ranks are no slower")
}

func TestAPromptOnOneRankDelaysTokensOnAnother(t *testing.T) {
	group := groupOf(2, large)
	r := submit(t, group[0], 0, Request{PromptTokens: 10, OutputTokens: 200})
	submit(t, group[1], 1, Request{PromptTokens: 2000, OutputTokens: 1})
	group[1].AdvanceTo(10)
	assert.InDelta(t, (16.4+2000*0.070+2000*2.45/100_000)/1000, r.Timing(0, 1).MaxGapS, exactS)
}

func TestARanksDeathEndsTheGroup(t *testing.T) {
	group := groupOf(3, large)
	a := submit(t, group[0], 0, Request{PromptTokens: 10, OutputTokens: 900})
	b := submit(t, group[1], 0, Request{PromptTokens: 10, OutputTokens: 900})
	group[2].Pause(1)
	tokens := a.Tokens()
	group[0].AdvanceTo(2)
	assert.Equal(t, tokens, a.Tokens(), "a rank that hangs stops the others")
	group[1].Resume(2)
	assert.Equal(t, []*Request{a, b}, group[2].Kill(3))
	assert.InDelta(t, 2*tokens, a.Tokens(), 3)
	for _, rank := range group {
		assert.InDelta(t, 486, rank.PowerW(10), 0.01)
	}
}

// naiveGroup steps naive engines together, one step at a time.
type naiveGroup []*naive

func (g naiveGroup) startStep() {
	longestS, busy := 0.0, false
	for _, n := range g {
		n.startStep()
		busy = busy || len(n.active) > 0
		if len(n.active) == 0 {
			n.endS = n.atS + n.truth.StepMs/1000*n.slowdown
		}
		longestS = max(longestS, n.endS-n.atS)
	}
	for _, n := range g {
		decodeW := n.truth.StepW(max(len(n.decoding), 1), 0)
		switch {
		case !busy:
			n.endS = math.Inf(1)
			continue
		case len(n.active) == 0:
			n.targetW = decodeW
		default:
			n.targetW = decodeW + (n.targetW-decodeW)*(n.endS-n.atS)/longestS
		}
		n.endS = n.atS + longestS
	}
}

func (g naiveGroup) advanceTo(nowS float64) {
	for g[0].endS <= nowS {
		for _, n := range g {
			n.drawUntil(n.endS)
			for _, r := range n.decoding {
				if r.tokensS = append(r.tokensS, n.endS); len(r.tokensS) == r.output {
					n.active = without(n.active, r)
				}
			}
		}
		g.startStep()
	}
	for _, n := range g {
		n.drawUntil(nowS)
	}
}

func TestGroupsMatchANaiveReference(t *testing.T) {
	cramped, heavyKV := large, large
	cramped.KVTokens, cramped.MaxRunning = 9000, 8
	heavyKV.Per100kKVTokensMs = 200 // so that the slowest rank often changes within a run of steps
	for seed := range uint64(24) {
		random, truth := rand.New(rand.NewPCG(seed, 0)), []physics.Engine{large, cramped, heavyKV}[seed%3]
		group, reference := groupOf(2+int(seed%4), truth), naiveGroup{}
		for _, rank := range group {
			n := newNaive(truth)
			n.slowdown, reference = 1+0.05*random.Float64(), append(reference, n)
			rank.Slow(0, n.slowdown)
		}
		pairs, nowS := map[*Request]*naiveRequest{}, 0.0
		for range 60 {
			nowS += random.ExpFloat64() * []float64{0.05, 0.05, 3}[random.IntN(3)]
			rank, want := random.IntN(len(group)), &naiveRequest{prompt: 1 + random.IntN(3000), output: 1 + random.IntN(600)}
			reference.advanceTo(nowS)
			require.InDelta(t, reference[rank].w, group[rank].PowerW(nowS), 0.5, "seed %d", seed)
			pairs[submit(t, group[rank], nowS, Request{PromptTokens: want.prompt, OutputTokens: want.output})] = want
			if reference[rank].waiting = append(reference[rank].waiting, want); math.IsInf(reference[0].endS, 1) {
				reference.startStep()
			}
		}
		for !math.IsInf(reference[0].endS, 1) {
			nowS++
			reference.advanceTo(nowS)
		}
		for rank := range group {
			assert.InEpsilon(t, reference[rank].joules, group[rank].EnergyJ(nowS), 1e-4, "seed %d", seed)
		}
		for got, want := range pairs {
			require.Len(t, tokenTimes(got), want.output)
			require.InDeltaSlice(t, want.tokensS, tokenTimes(got), 1e-6, "seed %d", seed)
		}
	}
}

func TestAPrefillWorkerHandsItsContextToADecoder(t *testing.T) {
	worker, decoder, plain := New(0, Config{Physics: large, PrefillOnly: true}), New(0, Config{Physics: large}), New(0, Config{Physics: large})
	prompt := Request{PromptTokens: 64_000, OutputTokens: 100, BlockTokens: 32_000, Blocks: []uint64{1, 2}}
	read, whole := submit(t, worker, 0, prompt), submit(t, plain, 0, prompt)
	assert.InDelta(t, plain.PowerW(3), worker.PowerW(3), 1e-9)
	plain.AdvanceTo(10)
	assert.InDelta(t, 486, worker.PowerW(10), 0.01, "it is empty once the prompt is read")
	assert.InDelta(t, whole.FirstTokenS, read.FirstTokenS, exactS)
	assert.Equal(t, 1, read.Tokens())
	assert.Equal(t, 64_001, worker.Stats().KVTokens)

	assert.InDelta(t, 0.128, physics.HandOverS(64_000), 1e-12)
	rest := submit(t, decoder, 10, Request{PromptTokens: 64_001, OutputTokens: 99, Received: true})
	assert.True(t, worker.Abort(10, read))
	assert.Zero(t, worker.Stats().KVTokens)
	decoder.AdvanceTo(20)
	assert.InDelta(t, 10+(2*(16.4+64_001*2.45/100_000)+0.070+0.075)/1000, rest.FirstTokenS, exactS)
	assert.Equal(t, 99, rest.Tokens())

	again := submit(t, worker, 20, prompt)
	worker.AdvanceTo(21)
	assert.Equal(t, 63_999, again.CachedTokens, "the worker keeps the prefix")
	assert.Equal(t, []*Request{again}, worker.Kill(21))
}

func TestContextsThatAreNeverFetchedBlockAWorker(t *testing.T) {
	worker := New(0, Config{Physics: large, PrefillOnly: true})
	var requests []*Request
	for range 5 {
		requests = append(requests, submit(t, worker, 0, Request{PromptTokens: 100_000}))
	}
	assert.InDelta(t, 486, worker.PowerW(100), 0.01)
	assert.Equal(t, 1, worker.Stats().Waiting)
	worker.Abort(100, requests[0])
	worker.AdvanceTo(110)
	assert.True(t, requests[4].Ended())
}
