package router_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// life is what a vLLM's metrics say of its process. A tiny count below 0 leaves that metric out.
type life struct{ startedUnix, unreadTokens, tinyPrompts int }

func (m *machine) show(l life) {
	page := fmt.Sprintf("process_start_time_seconds %d\nvllm:prompt_tokens_total 0\nvllm:prefix_cache_queries_total %d", l.startedUnix, l.unreadTokens)
	if l.tinyPrompts >= 0 {
		page += fmt.Sprintf("\nvllm:request_prompt_tokens_bucket{le=\"5.0\"} %d\nvllm:request_prompt_tokens_bucket{le=\"10.0\"} 99", l.tinyPrompts)
	}
	m.large.moreMetrics.Store(&page)
}

// replaceGate kills a machine's gate, and starts another with a directory. Its engine shows a life meanwhile.
func (m *machine) replaceGate(dir string, shown life) {
	m.kill()
	<-m.stopped
	m.show(shown)
	m.dataDir = dir
	m.start()
	m.site.await("the new gate to test its engines", func() bool { return m.gate.Ready() == nil })
}

// staysOut reports whether the engine is out of service for a lost fetch, and still is minutes later.
func (m *machine) staysOut() bool {
	if !m.hasProblem(lostFetch) {
		return false
	}
	m.site.clock.Sleep(m.site.t.Context(), 120)
	return m.hasProblem(lostFetch)
}

// A worker's engine may run on, with a stalled transfer, whatever the site has forgotten of it.
func TestADecoderWithNoRecordStaysOutWhateverTheSiteKnowsOfItsWorkers(t *testing.T) {
	leave := func(p *twoLegs) {
		p.revise(func(roster plan.Roster) plan.Roster { return roster.Leave(p.worker.name) })
	}
	redeclare := func(p *twoLegs, change func(*plan.Gate)) {
		p.revise(func(roster plan.Roster) plan.Roster {
			gate := p.worker.gate.Declaration()
			change(&gate)
			return roster.Leave(gate.Name).Join(gate)
		})
	}
	for name, forget := range map[string]func(*twoLegs){
		"the roster has every worker": func(*twoLegs) {},
		"a recovery has forgotten it": leave,
		"both the ledger and the config have lost it": func(p *twoLegs) {
			leave(p)
			p.worker.role = ""
		},
		"its gate has dropped it": func(p *twoLegs) {
			redeclare(p, func(gate *plan.Gate) {
				gate.Instances = slices.DeleteFunc(gate.Instances, func(in plan.Instance) bool { return in.Pool.Prefills() })
			})
		},
		"its gate has exchanged it for another": func(p *twoLegs) { redeclare(p, func(gate *plan.Gate) { gate.Engines++ }) },
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newTwoLegs(t, 4, asUsual, asUsual)
			replies := p.stall()
			forget(p)
			p.decoder.replaceGate(t.TempDir(), life{1, 7, 1})
			p.stalled.Store(false) // every worker that the site can ask is sound
			require.True(t, p.decoder.staysOut())
			assert.Zero(t, p.runs.Load())

			p.decoder.show(life{2, 0, 0})
			p.await("the restarted engine to serve", func() bool { return p.send(ask{}).readAll().failure == nil })
			(<-replies).readAll()
		})
	}
}

func TestANewGateServesOnlyIfItsEngineRulesOutAnUnrecordedFetch(t *testing.T) {
	marked := life{1, 7, 3}
	for name, c := range map[string]struct {
		keepsDirectory, noConnector bool
		shown                       life
		out                         bool
	}{
		"no prompt was ever cut off":                     {shown: life{1, 0, 3}},
		"no gate has ever fetched, as with no workers":   {shown: life{1, 900, 0}},
		"the engine has no connector":                    {shown: life{1, 900, 3}, noConnector: true},
		"the gate died while the engine read its prompt": {shown: life{1, 900, 3}, keepsDirectory: true},
		"no prompt was cut off since the mark":           {shown: life{1, 7, 4}, keepsDirectory: true},
		"the directory is new":                           {shown: marked, out: true},
		"another gate has fetched since the mark":        {shown: life{1, 900, 4}, keepsDirectory: true, out: true},
		"the mark is of an earlier process":              {shown: life{2, 7, 3}, keepsDirectory: true, out: true},
		"the engine does not count tiny prompts":         {shown: life{1, 900, -1}, keepsDirectory: true, out: true},
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newTwoLegs(t, 4, asUsual, asUsual)
			p.noConnector.Store(c.noConnector)
			p.decoder.show(marked)
			p.await("the mark", func() bool { return p.markedTokens() == 7 })
			p.worker.large.down.Store(true) // no worker has a say
			dir := t.TempDir()
			if c.keepsDirectory {
				dir = p.decoder.dataDir
			}
			p.decoder.replaceGate(dir, c.shown)
			require.Equal(t, c.out, p.decoder.staysOut())
			if c.out {
				p.decoder.replaceGate(dir, c.shown)
				assert.True(t, p.decoder.staysOut(), "a gate that doubted its engine has left no mark")
			} else {
				p.send(ask{}).requireWhole(t, answerTokens)
			}
		})
	}
}

func TestAnEngineWithNoCountersServesASiteWithNoWorkersAndNeverFetches(t *testing.T) {
	for name, hasWorkers := range map[string]bool{"the config has workers": true, "it has none": false} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newTwoLegs(t, 4, asUsual, asUsual)
			p.decoder.large.hidesMetrics.Store(true)
			p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
			assert.Zero(t, p.fetched.Load())
			assert.True(t, p.decoder.hasProblem("engine large reads its prompts itself, since only its metrics"))
			if !hasWorkers {
				p.worker.role = ""
			}
			p.decoder.replaceGate(t.TempDir(), life{})
			assert.Equal(t, hasWorkers, p.decoder.staysOut(), "a gate of 0.7.0 may have fetched from workers")
		})
	}
}

// The simulator of 0.7.0 offers such a context on every engine, and counts a gate's own chats as tiny prompts.
func TestAnEngineThatOffersAContextFromNowhereHasNoConnector(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		answering(p.decoder.large, func(w http.ResponseWriter, body gjson.Result) bool {
			tests := body.Get("kv_transfer_params").Exists()
			if tests {
				w.Header().Set("Content-Type", "application/json")
				fmt.Fprint(w, `{"kv_transfer_params":{"do_remote_prefill":true,"remote_engine_id":"","remote_block_ids":null,"remote_port":0}}`)
			}
			return tests
		})
		p.decoder.replaceGate(t.TempDir(), life{1, 7, 20})
		assert.False(t, p.decoder.hasProblem(lostFetch))
	})
}

func TestADecoderReturnsOnceAnOverlappingGatesPromptsHaveBeenRead(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.decoder.replaceGate(t.TempDir(), life{1, 7, 1})
		require.True(t, p.decoder.hasProblem(lostFetch))
		p.decoder.show(life{1, 0, 2})
		p.await("the decoder to return", func() bool { return !p.decoder.hasProblem(lostFetch) })
	})
}

func TestAWorkerThatMayHaveLostAFetchAsADecoderStaysOut(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.decoder.role = config.RolePrefill
		p.decoder.replaceGate(t.TempDir(), life{1, 7, 1})
		assert.True(t, p.decoder.staysOut())
	})
}

// The test of the connector is what tells a later gate that this one may have fetched.
func TestNoFetchComesBeforeTheTestOfTheConnector(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		usual := p.decoder.large.answers.Load().(http.Handler)
		p.decoder.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/completions" {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			usual.ServeHTTP(w, r)
		}))
		p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
		assert.Zero(t, p.fetched.Load())
	})
}

func TestAWorkerOpensAgainThoughItsStalledDecoderIsOutForGood(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newLegs(t, 2, 4, asUsual, asUsual)
		replies := p.stall()
		p.await("the worker to close", func() bool { return p.worker.hasProblem(workerStalls) })
		var stalled *machine
		p.await("a decoder to name the stall", func() bool {
			at := slices.IndexFunc(p.machines, func(m *machine) bool { return m.hasProblem("engine large reads its prompts itself, since a fetch") })
			stalled = p.machines[max(at, 0)]
			return at >= 0
		})
		stalled.replaceGate(t.TempDir(), life{1, 7, 1})
		p.stalled.Store(false)
		p.await("the worker to open", func() bool { return !p.worker.hasProblem(workerStalls) })
		assert.True(t, stalled.hasProblem(lostFetch))
		(<-replies).readAll()
	})
}
