package gate

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func TestOneKeysBodiesLeaveRoomForOthers(t *testing.T) {
	m := newMemory(512 << 20)
	fits := func(apiKey string, bytes int) bool {
		_, fits := m.reserve(&attempt.Proposal{Key: gatelink.NewKey(apiKey, "k"), BodyBytes: bytes})
		return fits
	}
	for fits("greedy", 1<<20) {
		assert.LessOrEqual(t, m.runs.Used(), 128<<20)
	}
	assert.True(t, fits("greedy", smallBytes))
	assert.True(t, fits("other", chat.MaxBodyBytes))

	m = newMemory(16 << 20)
	assert.True(t, fits("any", chat.MaxBodyBytes), "however small the gate")
}

func TestLargeReplaysTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, key := newMemory(64<<20), gatelink.NewKey("shop", "k")
		first, _ := m.awaitReplay(key, 1<<20, nil)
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

func TestAnswersAreChargedFromTheProposalUntilTheyHaveBeenRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{memory: newMemory(512 << 20)}
		proposal := func(bytes int) (*run, bool) {
			share, fits := g.memory.reserve(&attempt.Proposal{BodyBytes: bytes})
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
