package router_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	core "github.com/ebbgate/ebbgate/internal/core/run"
)

const (
	lostFetch    = "engine large takes no work: a fetch from a prefill worker was cut off"
	workerStalls = "engine large gets no prompts, since a fetch"
)

// stall returns once a decoder waits for a request's context.
func (p *twoLegs) stall() <-chan *reply {
	p.stalled.Store(true)
	replies := p.sendAll(1, func(int) ask { return longQuestion(7) })
	p.await("the fetch", func() bool { return p.fetched.Load() > 0 })
	return replies
}

// vLLM 0.10 gives the blocks of an aborted fetch to other requests, and the transfer then writes its prompt into them.
// A decoder that is asked to release that context would wait too, and exit with the worker.
func TestAStalledFetchIsNeitherAbortedNorSpreadToOtherDecoders(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newLegs(t, 4, 4, asUsual, asUsual)
		(<-p.stall()).readAll().requireWhole(t, answerTokens)
		p.clock.Sleep(t.Context(), core.HoldS-core.FetchS+2)
		assert.Zero(t, p.aborted.Load())
		assert.Zero(t, p.released.Load())

		stalled := func() (decoders int64) {
			for _, m := range p.machines {
				if m.hasProblem("engine large reads its prompts itself, since a fetch") {
					decoders++
				}
			}
			return decoders
		}
		assert.Equal(t, p.fetched.Load(), stalled())
		p.stalled.Store(false)
		p.await("decoders to fetch again", func() bool { return stalled() == 0 })
	})
}

func TestANewGateKeepsItsDecoderOutUntilAnInheritedTransferHasEnded(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		replies := p.stall()
		p.decoder.kill()
		<-p.decoder.stopped
		p.decoder.start()
		p.await("the new gate to know of the fetch", func() bool { return p.decoder.hasProblem(lostFetch) })
		p.clock.Sleep(t.Context(), 3)
		assert.Zero(t, p.runs.Load())
		p.stalled.Store(false)
		(<-replies).readAll().requireWhole(t, answerTokens)
	})
}

// A mark that took in an open fetch would let the next gate explain that fetch twice, and so another gate's of the same length.
func TestNoMarkTakesInAFetchThatIsStillOpen(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		replies := p.stall()
		p.decoder.large.moreMetrics.Store(new("vllm:prompt_tokens_total 0\nvllm:prefix_cache_queries_total 7"))
		p.clock.Sleep(t.Context(), 3)
		assert.Zero(t, p.markedTokens())
		p.stalled.Store(false)
		(<-replies).readAll()
	})
}

// markedTokens is the count of unread tokens in the decoder's directory.
func (p *twoLegs) markedTokens() int64 { return p.mark("unread_tokens") }

func (p *twoLegs) mark(field string) int64 {
	marks, _ := filepath.Glob(filepath.Join(p.decoder.dataDir, "fetches", "*", "mark"))
	if len(marks) == 0 {
		return 0
	}
	mark, _ := os.ReadFile(marks[0])
	return gjson.GetBytes(mark, field).Int()
}

func TestADecoderWhoseDirectoryExplainsItsLostFetchNeedsNoRestart(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		replies := p.stall()
		p.decoder.kill()
		<-p.decoder.stopped
		p.decoder.large.moreMetrics.Store(new("vllm:prompt_tokens_total 0\nvllm:prefix_cache_queries_total 7"))
		p.worker.large.down.Store(true)
		p.decoder.start()
		p.await("the new gate to know of the fetch", func() bool { return p.decoder.hasProblem(lostFetch) })
		p.stalled.Store(false)
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
		(<-replies).readAll()
	})
}

func TestAPromptThatAWorkerTookBeforeItsTransfersStalledIsNotFetched(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var p *twoLegs
		var took, closed atomic.Bool
		var lateID atomic.Value
		p = newLegs(t, 4, 1, func(_ http.ResponseWriter, r *http.Request, _ gjson.Result) bool {
			if !took.Swap(true) {
				lateID.Store(r.Header.Get("X-Request-Id"))
				for !closed.Load() && r.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
			}
			return false
		}, asUsual)
		late := p.sendAll(1, func(int) ask { return longQuestion(7) })
		p.await("the worker to take the prompt", func() bool { return lateID.Load() != nil })
		replies := p.stall()
		p.await("the worker to close", func() bool { return p.worker.hasProblem(workerStalls) })
		closed.Store(true)
		assert.Never(t, func() bool {
			_, fetched := p.fetchIDs.Load(lateID.Load())
			return fetched
		}, time.Second, 5*time.Millisecond)
		assert.Zero(t, p.aborted.Load())
		p.stalled.Store(false)
		(<-late).readAll().requireWhole(t, answerTokens)
		(<-replies).readAll()
	})
}

func TestAnswersLeaveADecoderWhoseFetchIsCutOff(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var p *twoLegs
		p = newTwoLegs(t, slowClock, asUsual, func(http.ResponseWriter, *http.Request, gjson.Result) bool {
			if p.fetched.Load() == 1 {
				p.stalled.Store(true)
				panic(http.ErrAbortHandler) // as a proxy's timeout does
			}
			return false
		})
		release := p.holdAll()
		other := p.send(ask{})
		p.await("the other answer to begin", func() bool { return p.decoder.large.running.Load() == 1 })
		replies := p.sendAll(1, func(int) ask { return longQuestion(7) })
		p.await("the decoder to be emptied", func() bool { return p.decoder.hasProblem(lostFetch) && p.decoder.large.running.Load() == 0 })
		release()
		p.stalled.Store(false)
		other.readAll().requireWhole(t, answerTokens)
		assert.Positive(t, p.fenced.Load(), "only a fetch under the lost one's id shows that it has ended")
		(<-replies).readAll().requireWhole(t, answerTokens)
	})
}

// loseFetch returns once the decoder is out of service for a fetch that was cut off. Its transfers stay stalled.
func loseFetch(t *testing.T, ranks int) (*twoLegs, <-chan *reply) {
	var p *twoLegs
	p = newTwoLegs(t, 1, asUsual, func(http.ResponseWriter, *http.Request, gjson.Result) bool {
		p.stalled.Store(true)
		panic(http.ErrAbortHandler)
	})
	p.decoder.large.ranks.Store(int64(ranks))
	p.decoder.large.moreMetrics.Store(new("process_start_time_seconds 1\nvllm:prompt_tokens_total 0"))
	p.await("the gate to count the ranks", func() bool { return max(p.decoder.ranks(), 1) == ranks })
	replies := p.sendAll(1, func(int) ask { return longQuestion(7) })
	p.await("the fetch to be lost", func() bool { return p.decoder.hasProblem(lostFetch) })
	p.worker.kill() // A release would have the fetch's id too.
	return p, replies
}

func TestADecoderReturnsOnlyAfterAFetchUnderTheLostOnesID(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p, replies := loseFetch(t, 1)
		p.stalled.Store(false)
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
		assert.Positive(t, p.fenced.Load())
		(<-replies).readAll()
	})
}

// Only the rank that has the lost transfer would wait for it, so a prompt reply from this decoder shows nothing.
func TestADecoderThatPicksItsOwnRanksStaysOutAfterALostFetch(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p, replies := loseFetch(t, 4)
		require.True(t, p.decoder.gate.Declaration().Instances[0].Profile.EnginePicksRank)
		p.stalled.Store(false)
		assert.Never(t, func() bool { return !p.decoder.hasProblem(lostFetch) }, 2*time.Second, 5*time.Millisecond)
		assert.Zero(t, p.fenced.Load())
		p.decoder.large.moreMetrics.Store(new("process_start_time_seconds 2"))
		p.await("the restarted decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
		(<-replies).readAll()
	})
}

func TestNoMoreDecodersFetchFromAWorkerWhoseTransfersHaveStalled(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const questions = 24
		p := newLegs(t, 4, 4, asUsual, asUsual)
		(<-p.stall()).readAll().requireWhole(t, answerTokens)
		waiting := p.fetched.Load()
		replies := p.sendAll(questions, func(i int) ask {
			question := longQuestion(7)
			question.extra["messages"] = []map[string]string{{"role": "user", "content": strconv.Itoa(i) + strings.Repeat("word", 5000)}}
			return question
		})
		for range questions {
			(<-replies).readAll()
		}
		assert.Zero(t, p.aborted.Load())
		assert.Equal(t, waiting, p.fetched.Load())
		assert.True(t, p.worker.hasProblem(workerStalls))
		p.stalled.Store(false)
		p.await("the worker to open", func() bool { return !p.worker.hasProblem("engine large gets no prompts") })
	})
}

// A decoder exits if a transfer fails, so each further release could take another down.
func TestAWorkersContextsAreLeftOnceAReleaseHasFailed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, leavesContexts)
		var fails atomic.Bool
		p.atRelease.Store(new(leg(func(w http.ResponseWriter, r *http.Request, _ gjson.Result) bool {
			for !fails.Load() && r.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			http.Error(w, `{"error":{"message":"EngineCore encountered an issue."}}`, http.StatusInternalServerError)
			return true
		})))
		require.NotNil(t, p.send(longQuestion(7)).readAll().failure)
		p.await("the first release", func() bool { return p.released.Load() > 0 })
		require.NotNil(t, p.send(longQuestion(7)).readAll().failure)
		fails.Store(true)
		p.clock.Sleep(t.Context(), core.HoldS+5)
		assert.EqualValues(t, 1, p.released.Load())
	})
}

// leavesContexts is a decoder that rejects each request before it fetches.
func leavesContexts(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
	http.Error(w, `{"error":{"message":"bad logprobs"}}`, http.StatusBadRequest)
	return true
}

func TestNoContextIsReleasedFromAWorkerThatHangs(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, leavesContexts)
		require.NotNil(t, p.send(longQuestion(7)).readAll().failure)
		p.setScript(func(r run, _ int) step {
			if r.engine == p.worker.large {
				return hang
			}
			return emit
		})
		p.clock.Sleep(t.Context(), core.HoldS+3)
		assert.Zero(t, p.released.Load())
		p.setScript(func(run, int) step { return emit })
		p.await("the context to be released", func() bool { return p.released.Load() > 0 })
	})
}
