package router_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func (p *pair) cutLink() {
	p.between.Apply(&netfault.Rule{From: []string{"east", "peer"}, To: []string{"east", "peer"}, Block: true})
}

func (p *pair) killEast() {
	for _, guests := range p.east.guests {
		guests.closeAll()
	}
	for _, m := range p.east.machines {
		m.kill()
	}
}

func (p *pair) runs() []int64 { return []int64{p.south.runs.Load(), p.east.runs.Load()} }

// midAnswer returns once the key "k" has some of its answer from east, and its record names the gate there.
func (p *pair) midAnswer(t *testing.T) (r *reply, at *engine, release func()) {
	r, at, release = p.interrupted(t, ask{key: "k"})
	lookUp := keytable.Op{Key: keytable.Key(gatelink.NewKey(p.south.keys[0].Name, "k"))}
	p.south.await("the record to name a gate", func() bool { return p.south.routers[0].table.Do(t.Context(), lookUp).Record.Copies > 0 })
	return r, at, release
}

func TestAPeersAnswerToACallersKeyIsRepeatedWithoutThatPeer(t *testing.T) {
	for _, whole := range []bool{false, true} {
		sockettest.RunOnFakeTime(t, fmt.Sprint("whole ", whole), func(t *testing.T) {
			p := newPair(t, layout{machines: 2, routers: 2})
			first := p.south.send(ask{key: "k", whole: whole})
			first.requireWhole(t, answerTokens)
			p.killEast()
			again := p.south.send(ask{key: "k", whole: whole, router: 1})
			again.requireWhole(t, answerTokens)
			assert.Equal(t, []any{first.text, first.ids}, []any{again.text, again.ids})
			p.south.send(ask{key: "k", extra: map[string]any{"seed": 2}}).requireError(t, http.StatusUnprocessableEntity, "idempotency_key_reused")
			assert.Equal(t, []int64{0, 1}, p.runs())
			assert.Zero(t, p.east.table.ops.Load())
		})
	}
}

func TestACallersKeyJoinsItsRunAtAPeerAfterItsRouterDies(t *testing.T) {
	for name, resumes := range map[string]bool{"by its last event id alone": true, "as a plain retry": false} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newPair(t, layout{machines: 2, routers: 2, clockScale: 0.5})
			first, _, release := p.midAnswer(t)
			p.south.routers[0].kill()
			a := ask{key: "k", router: 1}
			if resumes {
				a.after, a.withoutText = first.readAll(), true
			}
			rest := p.south.send(a)
			release()
			rest.requireWhole(t, answerTokens)
			assert.Equal(t, []int64{0, 1}, p.runs())
			p.killEast()
			assert.Equal(t, first.ids, p.south.send(ask{key: "k", router: 1}).readAll().ids)
		})
	}
}

func TestBothClientsOfAKeyGetOneAnswerThroughAPeersFailure(t *testing.T) {
	for name, fail := range map[string]func(*pair, *engine){
		"its router dies":  func(p *pair, _ *engine) { p.east.guests[0].closeAll() },
		"its machine dies": func(_ *pair, at *engine) { at.machine.kill() },
		"it loses power":   func(p *pair, _ *engine) { p.killEast() },
		"its link is cut":  func(p *pair, _ *engine) { p.cutLink() },
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newPair(t, layout{machines: 2, clockScale: 0.5})
			first, at, _ := p.midAnswer(t)
			second := p.south.sendSecond(ask{key: "k"})
			fail(p, at)
			first.requireWhole(t, answerTokens)
			second().requireWhole(t, answerTokens)
			assert.Equal(t, first.text, second().text)
			assert.Equal(t, []int64{1, 1}, p.runs())
			p.east.await("the peer to stop its run", func() bool { return at.running.Load() == 0 })
		})
	}
}

func TestACallersKeyLeavesOnlyIfItMayAndTheTableHasIt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1, adjust: func(key *auth.Key) { key.MayRunIn = fleet.InArea }})
		p.south.send(ask{key: "k", tenant: 1}).requireWhole(t, answerTokens)
		p.south.loseQuorum()
		p.south.send(ask{key: "k"}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		assert.Equal(t, []int64{1, 0}, p.runs())
	})
}

func TestACallersKeyThatThePeerDeclinesHasOneAnswerAtHome(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		p.east.routers[0].feed.hold(&plan.Plan{Version: plan.Version{Term: 2}})
		first := p.south.send(ask{key: "k"})
		first.requireWhole(t, answerTokens)
		assert.Equal(t, first.ids, p.south.send(ask{key: "k"}).readAll().ids)
		assert.Equal(t, []int64{1, 0}, p.runs())
	})
}

func TestAnAnswerThatIsTooLargeToCopyIsRepeatedByThePeer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		lengths := []int64{p.embedLarge(t), p.embedLarge(t)}
		assert.Greater(t, lengths[0], int64(gatelink.MaxCopyBytes))
		assert.Equal(t, lengths[0], lengths[1])
		assert.Equal(t, []int64{0, 1}, p.runs())
		assert.InDelta(t, 1, total(p.east.machines[0].metrics, "ebbgate_gate_attaches_total"), 0)
	})
}

func TestAKeysCapCountsARunThatItsClientHasLeftAtAPeer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1, clockScale: 0.5, adjust: func(key *auth.Key) { key.MayRunIn, key.MaxConcurrent = fleet.Anywhere, 1 }})
		ctx, leave := context.WithCancel(t.Context())
		p.interrupted(t, ask{ctx: ctx, key: "k", tenant: 1})
		leave()
		<-p.south.routers[0].rows
		p.south.send(ask{tenant: 1}).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		p.awaitIdle()
	})
}
