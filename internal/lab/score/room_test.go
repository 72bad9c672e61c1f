package score_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// witnessed is a simulated engine that logs to scorers, and knows its own load.
type witnessed struct {
	*engine.Engine
	truth physics.Engine
	// requests are all that it was given. Each leaves running when it ends.
	requests []*engine.Request
	running  map[*engine.Request]bool
}

// fullness is the greatest share of a limit that the engine would be at with one more request, from what it has really done.
// The prompts that have given no token yet count by pendingShare, as work both done and owed, since 0 and 1 bound the truth.
func (w *witnessed) fullness(nowS float64, promptTokens, outputTokens int, pendingShare float64) float64 {
	stats, target := w.Stats(), record.LarkspurTargets()[larkspur.ClassLarge]
	kvTokens, owedS, share := promptTokens+outputTokens, w.truth.PrefillMs(0, promptTokens)/1000, 0.0
	for _, r := range w.requests {
		prefillS := w.truth.PrefillMs(0, r.PromptTokens) / 1000
		if w.running[r] {
			kvTokens += r.PromptTokens + r.OutputTokens
		}
		if r.Tokens() == 0 {
			owedS, share = owedS+pendingShare*prefillS, share+pendingShare*prefillS
		} else {
			share += prefillS * math.Exp(r.FirstTokenS-nowS)
		}
	}
	spareShare := 1 - w.truth.DecodeMs(stats.Running+1, stats.KVTokens+promptTokens)/target.PerTokenMs
	return max(float64(len(w.running)+1)/float64(w.truth.MaxRunning), float64(kvTokens)/float64(w.truth.KVTokens),
		owedS/target.FirstS, share/spareShare)
}

// The scorer works an engine's load out from its starts and ends alone. This holds that to the engine itself, so that
// a gate with the same mistake could not hide behind it.
func TestRoomAgreesWithTheEngineItself(t *testing.T) {
	const probeTokens, clearlyUnder, clearlyOver = 200, 0.42, 0.58
	for name, c := range map[string]struct {
		mostPerS             float64
		prompt, outputTokens int
	}{"running requests": {16, 20, 400}, "KV memory": {0.5, 200, 6000}, "prefill": {10, 600, 20}} {
		run := record.Run{Instances: [2]int{1, 0}, Physics: physics.Larkspur(), Targets: record.LarkspurTargets()}
		under, over := score.New(run), score.New(run)
		log, probes := record.Tee{under, over}, map[*score.Scorer]int{}
		w := &witnessed{truth: run.Physics[larkspur.Large], running: map[*engine.Request]bool{}}
		w.Engine = engine.New(0, engine.Config{Physics: w.truth, Finished: func(atS float64, r *engine.Request) {
			delete(w.running, r)
			log.Engine(record.Engine{AtS: atS, Step: record.End, RequestID: r.Owner.(uint64)})
		}})
		random, forS, id := rand.New(rand.NewPCG(1, 2)), 600/c.mostPerS+30, uint64(0)
		for nowS := 0.0; nowS < forS; nowS += random.ExpFloat64() / c.mostPerS {
			w.AdvanceTo(nowS)
			id++
			if random.Float64() < 2*nowS/forS {
				r := &engine.Request{PromptTokens: c.prompt, OutputTokens: c.outputTokens, Owner: id}
				require.NoError(t, w.Submit(nowS, r))
				w.requests, w.running[r] = append(w.requests, r), true
				log.Engine(record.Engine{AtS: nowS, Step: record.Start, RequestID: id, PromptTokens: c.prompt, OutputTokens: c.outputTokens})
			}
			id++
			least, most := w.fullness(nowS, probeTokens, probeTokens, 0), w.fullness(nowS, probeTokens, probeTokens, 1)
			for scorer, clear := range map[*score.Scorer]bool{under: most < clearlyUnder, over: least > clearlyOver} {
				if clear {
					probes[scorer]++
					scorer.Request(record.Request{ID: id, PromptTokens: probeTokens, WantTokens: probeTokens, EndS: nowS, Outcome: record.Refused})
				}
			}
		}
		assert.Greater(t, min(probes[under], probes[over]), 50, name)
		assert.Equal(t, probes[under], under.Report().Requests.RefusedNeedlessly, name)
		assert.Zero(t, over.Report().Requests.RefusedNeedlessly, name)
	}
}

func TestOnlyAPromptThatIsStillReadExcusesTheRestOfItsGroup(t *testing.T) {
	needless := func(promptEndsS float64) int {
		scorer := score.New(record.Run{Instances: [2]int{2, 0}, Group: 2, Physics: physics.Larkspur(), Targets: record.LarkspurTargets()})
		start := func(atS float64, id uint64, on record.Instance, promptTokens int) {
			scorer.Engine(record.Engine{AtS: atS, Step: record.Start, RequestID: id, Instance: on, PromptTokens: promptTokens, OutputTokens: 500})
		}
		start(0, 1, large0, 10)
		start(0, 2, large1, 100_000)
		if promptEndsS > 0 {
			scorer.Engine(record.Engine{AtS: promptEndsS, Step: record.Abort, RequestID: 2, Instance: large1})
		}
		for id := range uint64(130) { // so that only the first rank could have room
			start(1, 10+id, large1, 1)
		}
		scorer.Request(record.Request{ID: 3, PromptTokens: 200, WantTokens: 200, EndS: 3, Outcome: record.Refused})
		return scorer.Report().Requests.RefusedNeedlessly
	}
	assert.Zero(t, needless(0))
	assert.Equal(t, 1, needless(0.1))
}
