package router_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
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

// restartWithEmptyDirectory gives the decoder a new gate. Its engine says that it has begun so many more prompt tokens than it has read.
func (p *twoLegs) restartWithEmptyDirectory(unreadTokens int) {
	p.decoder.kill()
	<-p.decoder.stopped
	p.decoder.large.moreMetrics.Store(new("vllm:prompt_tokens_total 0\nvllm:prefix_cache_queries_total " + strconv.Itoa(unreadTokens)))
	p.decoder.dataDir = filepath.Join(p.decoder.dataDir, "empty")
	p.decoder.start()
}

func TestANewGateWithAnEmptyDirectoryKnowsOfAnInheritedTransfer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		replies := p.stall()
		p.restartWithEmptyDirectory(7)
		p.await("the new gate to judge its engine", func() bool { return p.decoder.gate.Ready() == nil })
		assert.True(t, p.decoder.hasProblem(lostFetch))
		p.clock.Sleep(t.Context(), 4)
		assert.True(t, p.decoder.hasProblem(lostFetch))
		assert.Zero(t, p.runs.Load())
		p.stalled.Store(false)
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
		(<-replies).readAll()
	})
}

func TestADecoderWithNoRecordReturnsThoughItsStallHasClosedTheWorker(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		replies := p.stall()
		p.await("the worker to close", func() bool { return p.worker.hasProblem(workerStalls) })
		p.restartWithEmptyDirectory(7)
		p.await("the new gate to judge its engine", func() bool { return p.decoder.hasProblem(lostFetch) })
		p.stalled.Store(false)
		p.await("both to return", func() bool { return !p.decoder.hasProblem(lostFetch) && !p.worker.hasProblem(workerStalls) })
		(<-replies).readAll()
	})
}

// A worker that has stalled gives up any other context at once. If it gave up this one, it would be passed over as having no connector.
func TestAStalledWorkerHoldsTheContextOfAFence(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		replies := p.stall()
		p.await("the worker to close", func() bool { return p.worker.hasProblem(workerStalls) })
		fetched := p.fetched.Load()
		p.restartWithEmptyDirectory(7)
		assert.True(t, p.decoderStaysOut())
		p.await("the decoder to fetch that context", func() bool { return p.fetched.Load() > fetched })
		p.stalled.Store(false)
		(<-replies).readAll()
	})
}

// drop takes a machine's gate off the roster, which then has these gates as absent, and no departed worker, as under a ledger of 0.6.0.
func (p *twoLegs) drop(gone *machine, absent ...string) {
	p.revise(func(roster plan.Roster) plan.Roster {
		roster.Members = slices.DeleteFunc(slices.Clone(roster.Members), func(m plan.Member) bool { return m.Name == gone.name })
		roster.Revision, roster.Absent = roster.Revision+1, absent
		return roster
	})
}

func TestADecoderWithNoRecordDoesNotWaitForAnAbsentGateThatHadNoWorker(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newLegs(t, 2, 4, asUsual, asUsual)
		p.send(ask{}).readAll().requireWhole(t, answerTokens)
		p.drop(p.machines[2], p.machines[2].name)
		p.restartWithEmptyDirectory(7)
		p.await("the new gate to judge its engine", func() bool { return p.decoder.gate.Ready() == nil })
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
	})
}

// dropWorkerInAStall has the worker's gate leave the roster, and gives the decoder a gate with no record of its fetch.
// It reports whether the decoder is still out once it could have fetched from every other worker.
func (p *twoLegs) dropWorkerInAStall(leave func()) (out bool) {
	replies := p.stall()
	p.t.Cleanup(func() { (<-replies).readAll() })
	p.t.Cleanup(func() { p.stalled.Store(false) })
	leave()
	p.restartWithEmptyDirectory(7)
	return p.decoderStaysOut()
}

func (p *twoLegs) decoderStaysOut() bool {
	p.await("the new gate to judge its engine", func() bool { return p.decoder.hasProblem(lostFetch) })
	for endS := p.clock.NowS() + 12; p.clock.NowS() < endS && p.decoder.hasProblem(lostFetch); {
		p.clock.Sleep(p.t.Context(), 0.1)
	}
	return p.decoder.hasProblem(lostFetch)
}

func TestADecoderWithNoRecordWaitsForAnAbsentWorkerUntilItIsRetired(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		require.True(t, p.dropWorkerInAStall(func() { p.drop(p.worker, p.worker.name) }))
		p.revise(func(roster plan.Roster) plan.Roster {
			roster.Revision, roster.Absent = roster.Revision+1, nil
			return roster
		})
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
	})
}

func TestADecoderWaitsForASilentWorkerOnlyIfNothingRulesOutALostFetch(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.worker.large.down.Store(true)
		p.restartWithEmptyDirectory(0)
		assert.False(t, p.decoder.hasProblem(lostFetch), "its engine has aborted no prompt")

		p.restartWithEmptyDirectory(7)
		p.clock.Sleep(t.Context(), 4)
		assert.True(t, p.decoder.hasProblem(lostFetch))
		p.worker.large.down.Store(false)
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
		p.await("the mark", func() bool { return p.markedTokens() == 7 })

		p.worker.large.down.Store(true)
		p.decoder.kill()
		<-p.decoder.stopped
		p.decoder.start()
		p.await("the new gate to judge its engine", func() bool { return p.decoder.gate.Ready() == nil })
		assert.False(t, p.decoder.hasProblem(lostFetch), "its directory accounts for the aborted prompt")
	})
}

func TestADecoderWithNoRecordDoesNotWaitForAWorkerWithNoConnector(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 1, func(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
			_, _ = w.Write([]byte(`{"choices":[{"finish_reason":"length"}]}`))
			return true
		}, asUsual)
		p.noConnector.Store(true)
		p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
		require.True(t, p.worker.hasProblem("engine large gets no prompts"))
		p.restartWithEmptyDirectory(7)
		p.await("the new gate to judge its engine", func() bool { return p.decoder.gate.Ready() == nil })
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
	})
}

func TestADecoderWithNoRecordThatPicksItsOwnRanksReturnsOnceEachHasFetched(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var p *twoLegs
		var mu sync.Mutex
		var finished [2]int64
		finish := func(first, second int64) {
			mu.Lock()
			defer mu.Unlock()
			finished = [2]int64{finished[0] + first, finished[1] + second}
			const page = "vllm:request_success_total{engine=\"0\"} %d\nvllm:request_success_total{engine=\"1\"} %d"
			p.decoder.large.moreMetrics.Store(new(fmt.Sprintf(page, finished[0], finished[1])))
		}
		var spreads atomic.Bool
		var fetches atomic.Int64
		p = newTwoLegs(t, 4, asUsual, func(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
			switch n := fetches.Add(1); {
			case spreads.Load():
				finish(n%2, 1-n%2)
			case n%8 == 0:
				finish(1, 1) // the second rank has had a canary
			default:
				finish(1, 0)
			}
			fmt.Fprint(w, "{}")
			return true
		})
		p.decoder.large.ranks.Store(2)
		p.restartWithEmptyDirectory(7)
		p.await("the new gate to judge its engine", func() bool { return p.decoder.hasProblem(lostFetch) })
		finish(0, 0)
		p.await("many fetches on one rank", func() bool { return fetches.Load() > 64 || !p.decoder.hasProblem(lostFetch) })
		assert.Contains(t, strings.Join(p.decoder.gate.Problems(), "\n"), "restart the engine if this lasts")
		spreads.Store(true)
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
	})
}

func TestAGateDoesNotTrustADirectoryThatMissedAnotherGatesFetch(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		stale := p.decoder.dataDir
		p.restartWithEmptyDirectory(0)
		p.await("the decoder to fetch", func() bool {
			p.send(longQuestion(7)).readAll()
			return p.fetched.Swap(0) > 0
		})
		replies := p.stall()
		p.decoder.kill()
		<-p.decoder.stopped
		p.decoder.large.moreMetrics.Store(new("vllm:prompt_tokens_total 0\nvllm:prefix_cache_queries_total 7"))
		p.decoder.dataDir = stale
		p.decoder.start()
		p.await("the new gate to judge its engine", func() bool { return p.decoder.gate.Ready() == nil })
		assert.True(t, p.decoder.hasProblem(lostFetch))
		p.stalled.Store(false)
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
		(<-replies).readAll()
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

func TestADecoderWhoseDirectoryExplainsItsLostFetchNeedsNoContextFromEveryWorker(t *testing.T) {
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
	p.decoder.large.moreMetrics.Store(new("process_start_time_seconds 1"))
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
