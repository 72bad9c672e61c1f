package router_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func (t *table) pass(seconds int) {
	t.with(func(state *keytable.Table) {
		for range seconds {
			state.Tick()
		}
	})
}

// recordOf returns the record of one of the first API key's keys, or the zero Record.
func (s *site) recordOf(key string) (record keytable.Record) {
	s.table.with(func(state *keytable.Table) {
		record = state.Apply(&keytable.Op{Key: keytable.Key(gatelink.NewKey(s.keys[0].Name, key))}).Record
	})
	return record
}

// beginLarge returns the unread body of a keyed reply that is larger than a socket's buffers.
func (s *site) beginLarge(key string) io.ReadCloser {
	body := strings.NewReader(`{"model":"large","input":"a","length":2000000}`)
	request, _ := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.routers[0].url+"/v1/embeddings", body)
	request.Header = http.Header{"Authorization": {"Bearer " + s.secrets[0]}, chat.HeaderIdempotencyKey: {key}}
	response, err := s.client.Do(request)
	require.NoError(s.t, err)
	require.Equal(s.t, http.StatusOK, response.StatusCode)
	return response.Body
}

func (s *site) awaitProlonged(key string) {
	s.t.Helper()
	s.await("the record to be prolonged", func() bool {
		record := s.recordOf(key)
		return record.Finished && record.AgeS < keytable.KeepS/2
	})
}

func TestAKeysTimeRunsFromWhenItsClientHasTheEnd(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 0.5})
		body := s.beginLarge("k")
		defer body.Close()
		s.table.pass(keytable.KeepS / 2)
		s.clock.Sleep(t.Context(), 0.6)
		_, err := io.Copy(io.Discard, body)
		require.NoError(t, err)
		s.awaitProlonged("k")
	})
}

func TestAKeyIsKeptWhileAnyClientIsStillSentItsAnswer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 0.5})
		body := s.beginLarge("k")
		_, err := io.Copy(io.Discard, body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		s.awaitIdle()
		s.table.pass(keytable.KeepS - 8 - int(s.recordOf("k").AgeS))
		defer s.beginLarge("k").Close()
		s.awaitProlonged("k")
	})
}

// lingers is an engine that gives one token, waits for any finish, gives its finish reason, and ends its stream when linger returns.
func lingers(finish <-chan struct{}, linger func()) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		ofClient := strings.Contains(string(body), "a private question")
		w.Header().Set("Content-Type", "text/event-stream")
		for _, choice := range []string{`{"delta":{"role":"assistant","content":"0.a "}}`, `{"delta":{},"finish_reason":"stop"}`, ""} {
			fmt.Fprintf(w, `data: {"id":"a","choices":[%s],"usage":{"prompt_tokens":3,"completion_tokens":1}}`+"\n\n", choice)
			w.(http.Flusher).Flush()
			if ofClient && finish != nil {
				run{Request: r}.await(finish)
			}
		}
		if ofClient {
			linger()
		}
	}
}

func TestAReaderWithoutStreamUnsafeGetsNoFinishBeforeTheTableAcceptsIt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1, adjust: func(key *auth.Key) { key.StreamUnsafe = true }})
		finish := make(chan struct{})
		s.machines[0].large.answers.Store(lingers(finish, func() { s.clock.Sleep(t.Context(), 0.3) }))
		first := s.send(ask{key: "k", tenant: 1}).readTo(1)
		s.keys[1].StreamUnsafe = false
		s.reloadKeys(s.routers...)
		first.Body.Close()
		rest := s.send(ask{key: "k", tenant: 1, after: first})
		s.await("it to join the run", func() bool { return total(s.machines[0].metrics, "ebbgate_gate_attaches_total") > 0 })
		s.loseQuorum()
		close(finish)
		assert.Zero(t, rest.readAll().finishes)
		assert.NotNil(t, rest.failure)
	})
}

func TestAnAnswerIsFoundThoughItsCarrierStoppedBeforeItCouldTellTheTable(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 4, clockScale: 1})
		carrier := s.routers[0]
		carrier.feed.hold(s.onlyLargeOn(0, 0))
		keys := numbered("order-", 4)
		firsts, runs := s.awaitIDs(0, keys), s.runs.Load()
		s.loseQuorum()
		s.restartFirst()
		carrier.drain()
		<-carrier.stopped
		s.addRouter("router-1", carrier.feed.View().Roster)
		assert.Equal(t, firsts, s.awaitIDs(1, keys))
		assert.Equal(t, runs, s.runs.Load())
		for _, key := range keys {
			assert.NotEqual(t, s.machines[0].name, wire.RunOf(new(s.recordOf(key))).Gate.Name, "a repeat mends the record")
		}
	})
}

func TestARepeatRunsAnewIfItsRunWasStoppedWhereNoOtherCouldGoOn(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1, adjust: func(key *auth.Key) { key.StreamUnsafe = true }})
		a := ask{key: "k", tenant: 1, extra: map[string]any{"response_format": map[string]any{"type": "json_object"}}}
		first, _, release := s.midAnswer(a)
		defer release()
		first.Body.Close()
		s.awaitIdle()
		s.send(a).requireWhole(t, answerTokens)
	})
}

func TestASecondClientTakesOverAFailedRunFromOneThatHasStoppedReading(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 1})
		fail := make(chan struct{})
		s.setScript(func(r run, k int) step {
			if r.number == 1 && k == 5 {
				r.await(fail)
				return errorEvent
			}
			return emit
		})
		first := s.send(ask{key: "k"}).readTo(3)
		// To the gate, a router that is stuck in a write to its client is a reader that does not leave.
		record := s.recordOf("k")
		held := wire.RunOf(&record)
		defer s.routers[0].Attach(t, held.Gate, &wire.Attach{Run: held.Run, Key: gatelink.NewKey(s.keys[0].Name, "k")})()
		first.Body.Close()
		<-s.routers[0].rows
		close(fail)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		second := s.send(ask{key: "k", ctx: ctx})
		second.requireWhole(t, answerTokens)
		assert.Equal(t, first.tokens(), second.tokens()[:3])
	})
}

func TestAPeersAnswerIsCopiedHomeThoughItsFinishCameFirst(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		p.south.keys[0].StreamUnsafe = true
		p.south.reloadKeys(p.south.routers...)
		p.east.machines[0].large.answers.Store(lingers(nil, func() {
			p.south.await("the finish", func() bool { return p.south.recordOf("k").Finished })
		}))
		first := p.south.send(ask{key: "k"})
		first.requireWhole(t, 1)
		p.south.await("the copy", func() bool { return p.south.recordOf("k").Copies == wire.HomeCopies })
		p.killEast()
		assert.Equal(t, first.ids, p.south.send(ask{key: "k"}).readAll().ids)
	})
}

// outwaitText has a keyed answer wait for the table for longer than a gate keeps one, and then repeats its key.
func (s *site) outwaitText(engines *site) {
	lost := make(chan func(), 1)
	lose := sync.OnceFunc(func() { lost <- s.loseQuorum() })
	engines.setScript(func(r run, _ int) step {
		if r.number > 0 { // not one of the gate's own requests
			lose()
		}
		return emit
	})
	replies := make(chan *reply, 1)
	go func() { replies <- s.send(ask{key: "k"}).readAll() }()
	s.await("the run", func() bool { return len(lost) > 0 })
	s.clock.Sleep(s.t.Context(), wire.KeepS+20)
	(<-lost)()
	first := <-replies
	first.requireWhole(s.t, answerTokens)
	assert.Equal(s.t, first.text, s.answerOf(ask{key: "k"}))
}

func TestAnAnswerThatOutwaitsItsTextsTimeForTheTableIsStillKept(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 5})
		s.outwaitText(s)
	})
}

func TestAPeersAnswerWithNoCopyAtHomeIsKeptWhileItWaitsForTheTable(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1, clockScale: 5})
		p.south.machines[0].kill()
		p.south.outwaitText(p.east.site)
	})
}

func TestASecondClientWaitsForAnAnswerThatIsFinishedButNotYetWhole(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: func(key *auth.Key) { key.StreamUnsafe = true }})
		end := make(chan struct{})
		s.machines[0].large.answers.Store(lingers(nil, func() { <-end }))
		first := s.send(ask{key: "k", tenant: 1})
		s.await("the finish", func() (finished bool) {
			s.table.with(func(state *keytable.Table) { finished = state.Finishes() > 0 })
			return finished
		})
		asked, replies := s.table.ops.Load(), s.sendAll(1, func(int) ask { return ask{key: "k", tenant: 1} })
		s.await("it to look again", func() bool { return s.table.ops.Load() > asked+3 || len(replies) > 0 })
		close(end)
		first.requireWhole(t, 1)
		(<-replies).requireWhole(t, 1)
	})
}
