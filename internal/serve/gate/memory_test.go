package gate

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestOneKeysBodiesLeaveRoomForOthers(t *testing.T) {
	const greedy, other = 1, 2
	m := newMemory(512 << 20)
	fits := func(apiKey uint32, bytes int) bool {
		_, fits := m.reserve(&wire.Proposal{Proposal: admit.Proposal{Tenant: admit.Tenant{ID: apiKey}}, BodyBytes: bytes})
		return fits
	}
	for fits(greedy, 1<<20) {
		assert.LessOrEqual(t, m.runs.Used(), 128<<20)
	}
	assert.True(t, fits(greedy, smallBytes))
	assert.True(t, fits(other, chat.MaxBodyBytes))

	m = newMemory(16 << 20)
	assert.True(t, fits(other, chat.MaxBodyBytes), "however small the gate")
}

func TestLargeReplaysTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, key := newMemory(64<<20), "shop"
		first, _ := m.awaitReplay(key, 1<<20, nil)
		full := m.runs.Share(key)
		full.Set(m.runs.Limit() / 2)
		gone, staying, got := make(chan struct{}), make(chan struct{}), make(chan bool, 2)
		defer close(staying)
		for _, stream := range []chan struct{}{gone, staying} {
			go func() {
				_, fits := m.awaitReplay(key, 1<<20, func() { <-stream })
				got <- fits
			}()
		}
		synctest.Wait()
		assert.Empty(t, got)
		close(gone)
		assert.False(t, <-got)
		first.Set(0)
		assert.True(t, <-got)
	})
}

func TestAReplayThatNobodyReadsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory(512 << 20)
		for _, tenant := range []string{"slow", "slow", "other"} {
			_, fits := m.awaitReplay(tenant, 8<<20, func() { time.Sleep(time.Second) })
			assert.True(t, fits, tenant)
		}
		time.Sleep(time.Second)
	})
}

func TestAnAnswerThatOutgrowsAFullGateLeavesItUnfinished(t *testing.T) {
	request, problem := chat.Parse([]byte(`{"model":"large","stream":true,"logprobs":true,"messages":[{"role":"user","content":"hi"}]}`))
	require.Nil(t, problem)
	event := []byte(`{"model":"m","choices":[{"index":0,"delta":{"content":"a"},"logprobs":{"content":["` + strings.Repeat("x", 1000) + `"]}}]}`)
	for _, full := range []bool{false, true} {
		g := &Gate{Options: Options{Log: slog.New(slog.DiscardHandler)}, memory: newMemory(512 << 20)}
		others := g.memory.runs.Share("others")
		others.Set(g.memory.runs.Limit())
		if full {
			others = g.memory.owed.Share("others")
			others.Set(g.memory.owed.Limit())
		}
		r := &run{in: &instance{gate: g}, body: g.memory.runs.Share("one")}
		r.answer, problem = chat.NewAnswer(request, chat.Settings{Model: "m"}, chat.Progress{})
		require.Nil(t, problem)
		var err error
		for err == nil && r.tokens < 2000 {
			err = r.feed(event, false)
		}
		if !full {
			require.NoError(t, err)
			continue
		}
		require.ErrorIs(t, err, errOutgrown)
		assert.Less(t, r.keptBytes, 2*longBytes)
		_, err = r.answer.End()
		assert.ErrorIs(t, err, chat.ErrIncomplete)
	}
}

func TestAnswersAreChargedFromTheProposalUntilTheyHaveBeenRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{memory: newMemory(512 << 20)}
		proposal := func(bytes int) (*run, bool) {
			share, fits := g.memory.reserve(&wire.Proposal{BodyBytes: bytes})
			return &run{in: &instance{gate: g}, body: share, readers: make([]*reader, 1)}, fits
		}
		foreseen, fits := proposal(1 << 30)
		assert.True(t, fits, "an estimate may be too high, so one request always has its turn")
		_, fits = proposal(40 << 20)
		assert.False(t, fits)

		surprise, fits := proposal(100)
		assert.True(t, fits)
		waited := make(chan error, 1)
		go func() { waited <- surprise.awaitReply(t.Context(), 40<<20) }()
		foreseen.ended = true
		foreseen.releaseIfRead()
		synctest.Wait()
		assert.Empty(t, waited, "a reader still needs the first")
		foreseen.readers = nil
		foreseen.releaseIfRead()
		assert.NoError(t, <-waited)
		assert.Equal(t, 80<<20, g.memory.runs.Used())

		surprise.keptBytes = 200 << 20
		surprise.chargeKept()
		_, fits = proposal(100)
		assert.False(t, fits, "the gate is full")
	})
}

// fill reserves for proposals until one is refused, and counts them.
func fill(m memory, proposal wire.Proposal) (count int) {
	for ; count < 1000; count++ {
		if _, fits := m.reserve(&proposal); !fits {
			break
		}
	}
	return count
}

func TestAFullGateHasRoomForTheAnswersOfALostOne(t *testing.T) {
	const totalBytes, bodyBytes = 512 << 20, 20 << 20
	for kind, firmBytes := range map[string]int{"streamed": 0, "in one piece": bodyBytes} {
		m, fresh := newMemory(totalBytes), wire.Proposal{BodyBytes: bodyBytes}
		moved := wire.Proposal{BodyBytes: bodyBytes, FirmBytes: firmBytes, Proposal: admit.Proposal{Recovery: true}}
		own := fill(m, fresh)
		require.Positive(t, own, kind)
		assert.GreaterOrEqual(t, fill(m, moved), 2*own, kind)
		assert.LessOrEqual(t, m.runs.Used()+m.owed.Used(), totalBytes/4*3, kind)

		moved.BodyBytes = 100
		assert.Positive(t, fill(m, moved), "a small answer moves too: %s", kind)
	}
}

func TestAMovedAnswerDoesNotWaitForRoomThatIsOnlyReserved(t *testing.T) {
	m, moved := newMemory(512<<20), wire.Proposal{BodyBytes: 20 << 20}
	own := fill(m, moved)
	require.Positive(t, own)
	moved.Recovery = true
	assert.GreaterOrEqual(t, fill(m, moved), 3*own, "three lost gates' answers, which hold nothing yet")

	held := m.owed.Share("others")
	held.Set(m.owed.Limit())
	assert.Zero(t, fill(m, moved), "it would only have to move again")
}

func TestWhatMovedAnswersReserveShutsOutNoSmallRequest(t *testing.T) {
	m := newMemory(512 << 20)
	fill(m, wire.Proposal{BodyBytes: 20 << 20, FirmBytes: 20 << 20, Proposal: admit.Proposal{Recovery: true}})
	require.Greater(t, m.runs.Used()+m.owed.Used(), m.runs.Limit())
	_, fits := m.reserve(&wire.Proposal{BodyBytes: 100})
	assert.True(t, fits)
}

func TestOneKeysMovedAnswersLeaveRoomForAnothersLargeRequest(t *testing.T) {
	for _, firmBytes := range []int{0, 1 << 20, 20 << 20} {
		m := newMemory(512 << 20)
		fill(m, wire.Proposal{BodyBytes: 20 << 20, FirmBytes: firmBytes, Proposal: admit.Proposal{Recovery: true, Tenant: admit.Tenant{ID: 1}}})
		_, fits := m.reserve(&wire.Proposal{BodyBytes: 1 << 20, Proposal: admit.Proposal{Tenant: admit.Tenant{ID: 2}}})
		assert.True(t, fits, firmBytes)
	}
}

func TestALargeEstimateFitsBesideAnotherKeysRequest(t *testing.T) {
	m := newMemory(512 << 20)
	other := m.runs.Share("other")
	other.Set(40 << 20)
	assert.Equal(t, 1, fill(m, wire.Proposal{BodyBytes: chat.MaxAnswerBytes}))
}

func TestKeptAnswersGiveWayToMovedOnes(t *testing.T) {
	const totalBytes = 512 << 20
	m, kept := newMemory(totalBytes), answersWithOverflow(0)
	kept.limitBytes = totalBytes / 4
	for id := range 10 {
		kept.keep(0, &run{id: wire.RunID(id), keptBytes: 12 << 20})
	}
	large := wire.Proposal{BodyBytes: 12 << 20, FirmBytes: 12 << 20}
	fill(m, large)
	kept.makeRoom(m.freeBytes())
	assert.Greater(t, kept.bytes(), 120<<20, "new requests leave them their room")

	large.Recovery = true
	fill(m, large)
	kept.makeRoom(m.freeBytes())
	assert.LessOrEqual(t, m.runs.Used()+m.owed.Used()+kept.bytes(), totalBytes/8*7)
	assert.Positive(t, kept.bytes())
}
