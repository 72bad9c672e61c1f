package router_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

// siteNoon is far from the hosts' own time, which must not matter.
var siteNoon = time.Date(2001, 1, 1, 12, 0, 0, 0, time.UTC)

// retireWorker takes the worker's gate off the roster as a leader does. It is not kept as absent, and nor is an enrolled gate that leaves.
func (p *twoLegs) retireWorker(at time.Time) {
	p.revise(func(roster plan.Roster) plan.Roster {
		record, tracker := membership.Import(&roster), membership.NewTracker(0)
		tracker.SetRecord(record)
		tracker.Retire(0, []string{p.worker.name})
		return record.Apply(at, tracker.Next(membership.LiveS, nil)).Roster()
	})
}

// tellTime gives the decoder's gate a plan that says nothing but the site's time, and which pools have had workers.
func (p *twoLegs) tellTime(at time.Time) {
	told := &plan.Plan{MadeAtMS: at.UnixMilli(), WorkerPools: p.routers[0].feed.View().Roster.WorkerPools()}
	p.decoder.feed.change(func(view *feed.View) { view.Held = plan.Held{Plan: told} })
}

// restartDecodersGate keeps the directory. The engine then has these metrics.
func (p *twoLegs) restartDecodersGate(metrics string) {
	p.decoder.kill()
	<-p.decoder.stopped
	p.decoder.large.moreMetrics.Store(&metrics)
	p.decoder.start()
}

const abortedPrompt = "vllm:prompt_tokens_total 0\nvllm:prefix_cache_queries_total 9\n"

func TestADecoderWithNoRecordWaitsForAWorkerWhoseEnrolledGateHasLeft(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		before := *p.routers[0].feed.View().Roster
		require.True(t, p.dropWorkerInAStall(func() { p.retireWorker(siteNoon) }))
		p.stalled.Store(false)
		p.revise(func(roster plan.Roster) plan.Roster {
			before.Revision = roster.Revision + 1
			return before
		})
		p.await("the decoder to return with that gate", func() bool { return !p.decoder.hasProblem(lostFetch) })
	})
}

func TestAWorkerThatLeftBeforeADecoderLastHadNoFetchDoesNotKeepItOut(t *testing.T) {
	for name, stalls := range map[string]bool{"no fetch since": false, "a fetch has been open since": true} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newTwoLegs(t, 4, asUsual, asUsual)
			if stalls {
				replies := p.stall()
				t.Cleanup(func() { (<-replies).readAll() })
				t.Cleanup(func() { p.stalled.Store(false) })
			}
			p.retireWorker(siteNoon)
			p.tellTime(siteNoon.Add(time.Millisecond))
			p.clock.Sleep(t.Context(), 3)
			if !stalls {
				p.await("the mark", func() bool { return p.mark("no_fetch_at_ms") > siteNoon.UnixMilli() })
			}
			p.restartDecodersGate(abortedPrompt)
			if stalls {
				p.stalled.Store(false) // the recorded fetch can end, but the directory does not account for the engine's count
				require.True(t, p.decoderStaysOut())
			} else {
				p.awaitFence()
			}
		})
	}
}

func (p *twoLegs) awaitFence() {
	p.await("the decoder to return", func() bool {
		return p.decoder.gate.Ready() == nil && !p.decoder.hasProblem("engine large takes no work")
	})
}

func TestAWorkerThatLeftBeforeADecoderStartedDoesNotKeepItOut(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.retireWorker(siteNoon)
		p.restartDecodersGate(fmt.Sprint(abortedPrompt, "process_start_time_seconds ", time.Now().Add(-time.Hour).Unix()))
		p.tellTime(siteNoon.Add(time.Hour - time.Minute))
		assert.True(t, p.decoderStaysOut())
		p.tellTime(siteNoon.Add(time.Hour + time.Minute))
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
	})
}

// In a rollout, old workers leave while new decoders load. One with no counters cannot show that it is unused.
func TestAWorkerThatLeftWhileADecoderLoadedDoesNotKeepItOut(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		engine := p.decoder.large
		p.decoder.kill()
		<-p.decoder.stopped
		engine.Close()
		engine.moreMetrics.Store(new(fmt.Sprint("process_start_time_seconds ", time.Now().Unix())))
		p.decoder.start()
		p.retireWorker(siteNoon)
		p.await("a refused probe", func() bool { return p.decoder.hasProblem("engine large takes no work") })
		loaded := &httptest.Server{Listener: p.listen(engine.Listener.Addr().String()), Config: &http.Server{Handler: engine.Config.Handler, ReadHeaderTimeout: patience}}
		loaded.Start()
		t.Cleanup(func() {
			loaded.CloseClientConnections()
			loaded.Close()
		})
		p.awaitFence()
	})
}

func TestADecoderWithNoRecordWaitsForAWorkerThatTheConfigHasLost(t *testing.T) {
	for name, c := range map[string]struct {
		told time.Time
		out  bool
	}{"it left in this engine's life": {siteNoon, true}, "it left before": {siteNoon.Add(time.Hour), false}} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newTwoLegs(t, 4, asUsual, asUsual)
			p.retireWorker(siteNoon)
			p.worker.role = "" // the next gate's config goes by this
			p.restartDecodersGate(fmt.Sprint(abortedPrompt, "process_start_time_seconds ", time.Now().Add(-time.Minute).Unix()))
			p.tellTime(c.told)
			if c.out {
				assert.True(t, p.decoderStaysOut())
			} else {
				p.await("the fence to be over", func() bool { return p.markedTokens() == 9 })
			}
		})
	}
}

// restartWithNoWorkerInConfig gives the decoder a gate whose config has no worker, and whose directory does not explain an aborted prompt.
// It returns once that gate has tested its engines.
func (p *twoLegs) restartWithNoWorkerInConfig() {
	p.worker.role = ""
	p.restartDecodersGate(abortedPrompt)
	p.await("the gate to test its engines", func() bool { return p.decoder.gate.Ready() == nil })
}

func TestADecoderWhoseConfigHasLostItsWorkerTakesNoWorkBeforeItsFirstPlan(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.retireWorker(siteNoon)
		p.restartWithNoWorkerInConfig()
		require.True(t, p.decoder.hasProblem(lostFetch))
		require.True(t, p.decoderStaysOut())
		p.restartWithNoWorkerInConfig()
		require.True(t, p.decoder.hasProblem(lostFetch), "a gate that stops has not cleared its engine")
		p.tellTime(siteNoon)
		assert.True(t, p.decoderStaysOut())
	})
}

func TestAnEngineWithNoConnectorServesBeforeItsFirstPlan(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, slowClock, asUsual, asUsual)
		p.noConnector.Store(true)
		p.retireWorker(siteNoon)
		p.restartWithNoWorkerInConfig()
		assert.False(t, p.decoder.hasProblem(lostFetch))
	})
}

func TestAnEngineWhosePoolNeverHadAWorkerServesWithNoPlan(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.drop(p.worker)
		p.restartWithNoWorkerInConfig()
		p.awaitFence()
	})
}

func TestAFirstPlanWithNoWorkersEndsTheWaitForAnAbsentGate(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.drop(p.worker, "of an unknown type")
		p.restartWithNoWorkerInConfig()
		require.True(t, p.decoder.hasProblem(lostFetch))
		p.tellTime(siteNoon)
		p.awaitFence()
	})
}

// newLegsWithConfig gives the router a config, which can be replaced. No plan confirms its roster, as if that came from its disk.
func newLegsWithConfig(t *testing.T, first *config.Config) (*twoLegs, *atomic.Pointer[config.Config]) {
	inForce := new(atomic.Pointer[config.Config])
	inForce.Store(first)
	p := newTwoLegs(t, 4, asUsual, asUsual)
	old := p.routers[0]
	old.drain()
	<-old.stopped
	p.routers, p.join = nil, func(_ *site, options *router.Options) { options.Config = inForce.Load }
	p.addRouter("router-1", old.feed.View().Roster)
	p.await("the router to link to both gates", func() bool { return total(p.routers[0].metrics, "ebbgate_router_links") == 2 })
	return p, inForce
}

func TestARouterWithOnlyASavedRosterClearsNoDecoderOfAPoolWithWorkers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		worker := map[string]config.Machine{"worker": {Engines: []config.Engine{{Pool: fleet.Large, Role: config.RolePrefill}}}}
		p, inForce := newLegsWithConfig(t, &config.Config{MachineTypes: worker})
		require.True(t, p.dropWorkerInAStall(func() { p.drop(p.worker) }))
		p.stalled.Store(false)
		inForce.Store(new(config.Config))
		p.awaitFence()
	})
}

// The worker is healthy, and no fetch has stalled.
func TestADecoderReturnsWithNoControllerOnceEveryRouterHasRestarted(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		worker := map[string]config.Machine{"worker": {Engines: []config.Engine{{Pool: fleet.Large, Role: config.RolePrefill}}}}
		p, _ := newLegsWithConfig(t, &config.Config{MachineTypes: worker})
		p.restartWithEmptyDirectory(7)
		out := p.decoderStaysOut()
		knownbug.Expect(t, "X10313", func(t knownbug.T) { assert.False(t, out) })
	})
}

func TestAnEngineWhosePoolNeverHadAWorkerWaitsForNoAbsentGate(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p, _ := newLegsWithConfig(t, new(config.Config))
		p.drop(p.worker, "of an unknown type")
		p.restartWithNoWorkerInConfig()
		p.awaitFence()
	})
}

// The roster is that of a ledger which was recovered from before the worker joined.
func TestADecoderWithNoRecordWaitsForWorkersThatARecoveryMayHaveForgotten(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.drop(p.worker)
		p.restartDecodersGate(abortedPrompt)
		p.tellTime(siteNoon)
		p.await("the gate to test its engines", func() bool { return p.decoder.gate.Ready() == nil })
		for endS := p.clock.NowS() + 240; p.clock.NowS() < endS && p.decoder.hasProblem(lostFetch); {
			p.clock.Sleep(t.Context(), 0.1)
		}
		out := p.decoder.hasProblem(lostFetch)
		knownbug.Expect(t, "LK1", func(t knownbug.T) { assert.True(t, out) })
	})
}

func TestADecoderWaitsForAWorkerThatBothTheLedgerAndTheConfigHaveLost(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.drop(p.worker)
		p.tellTime(siteNoon)
		p.restartWithNoWorkerInConfig()
		out := p.decoder.hasProblem(lostFetch)
		knownbug.Expect(t, "LK1", func(t knownbug.T) { assert.True(t, out) })
	})
}

func TestADecoderThatAwaitsAContextDatesItsMarkEarlier(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var reading atomic.Bool
		p := newTwoLegs(t, 1, func(_ http.ResponseWriter, r *http.Request, _ gjson.Result) bool {
			for reading.Store(true); reading.Load() && r.Context().Err() == nil; {
				time.Sleep(time.Millisecond)
			}
			return false
		}, asUsual)
		replies := p.sendAll(1, func(int) ask { return longQuestion(7) })
		p.await("the worker to take the prompt", reading.Load)
		p.tellTime(siteNoon)
		var atMS int64
		p.await("the mark", func() bool { atMS = p.mark("no_fetch_at_ms"); return atMS > 0 })
		assert.Equal(t, siteNoon.Add(-core.FetchS*time.Second).UnixMilli(), atMS)
		p.await("the answer", func() bool { reading.Store(false); return len(replies) > 0 })
		(<-replies).readAll()
	})
}

func TestAWorkerThatBecameADecoderDoesNotWaitForItself(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.retireWorker(siteNoon)
		sameEngines := func(instances int) {
			p.revise(func(roster plan.Roster) plan.Roster {
				member, worker := roster.Members[0], roster.Departed[0]
				member.Engines, worker.Engines, member.Instances = 5, 5, member.Instances[:instances]
				roster.Revision, roster.Members, roster.Departed = roster.Revision+1, []plan.Member{member}, []plan.DepartedWorker{worker}
				return roster
			})
		}
		sameEngines(2)
		p.restartDecodersGate(abortedPrompt)
		require.True(t, p.decoderStaysOut(), "the worker may have been its gate's other engine")
		sameEngines(1)
		p.awaitFence()
	})
}
