package tierlink

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

const patience, poll = 20 * time.Second, 2 * time.Millisecond

var turn = tier.Context{BlockTokens: 50, Spans: []tier.Span{{Name: 1, Blocks: 1220}}}

type rig struct {
	*testing.T
	*Server
	url string
	// asker is a machine in the server's own process.
	asker *port
}

func newRig(t *testing.T) *rig {
	s := NewServer(*physics.TierChoice{CacheTier: physics.SharedTier}.Tier(), clock.New(20))
	go s.Run(t.Context())
	listener := httptest.NewServer(s)
	t.Cleanup(listener.Close)
	return &rig{t, s, listener.URL, s.join("asker")}
}

func (r *rig) awaitHeld(want int, why string) {
	require.Eventually(r, func() (held bool) {
		r.with(func(float64) {
			_, most := r.store.Holds(r.asker.machine, turn)
			held = most == want
		})
		return held
	}, patience, poll, why)
}

func connected(ctx context.Context, t *testing.T, url string) *Client {
	c := NewClient(url, "m", clock.New(20), slog.New(slog.DiscardHandler))
	go c.Run(ctx)
	require.Eventually(t, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.stream != nil
	}, patience, poll)
	return c
}

// dial is a machine that says only what the test writes.
func (r *rig) dial() io.ReadWriteCloser {
	request, err := http.NewRequestWithContext(r.Context(), http.MethodGet, r.url+"?machine=mute", nil)
	require.NoError(r, err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(r, err)
	r.Cleanup(func() { response.Body.Close() })
	return response.Body.(io.ReadWriteCloser)
}

func TestALoadFromAnotherProcessTakesBothHops(t *testing.T) {
	r := newRig(t)
	r.asker.Write(0, turn, 0)
	c, told := connected(t.Context(), t, r.url), make(chan tier.Progress, 8)
	startS := r.clock.NowS()
	require.True(t, c.Start(0, &tier.Load{Context: turn, Tell: func(_ float64, p tier.Progress) { told <- p }}))
	for _, want := range []tier.Progress{{Moving: true}, {}, {Moving: true}, {}, {Done: true, Tokens: 61_000}} {
		assert.Equal(t, want, <-told)
	}
	assert.GreaterOrEqual(t, r.clock.NowS()-startS, 0.853)
}

func TestAMachineThatDiesLosesItsBlocks(t *testing.T) {
	r := newRig(t)
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	connected(ctx, t, r.url).Write(0, turn, 0)
	r.awaitHeld(61_000, "it has written them")
	kill()
	r.awaitHeld(0, "its connection has ended")
}

func TestASilentMachineKeepsItsBlocksToItself(t *testing.T) {
	r := newRig(t)
	conn := r.dial()
	say := func(line string) {
		_, err := io.WriteString(conn, line+"\n")
		require.NoError(t, err)
	}
	say(`{"write":{"pool":"large","block_tokens":50,"spans":[{"n":1,"b":1220}]}}`)
	r.awaitHeld(61_000, "it has written them")
	r.awaitHeld(0, "it has fallen silent")
	say(`{}`)
	r.awaitHeld(61_000, "it is back")
	say(`{"write":{"pool":"large","block_tokens":0,"spans":[{"n":1,"b":0}]}}`)
	_, err := io.Copy(io.Discard, conn)
	assert.NoError(t, err, "a bad message ends the stream, and not the server")
}

func TestLoadsFailWhenTheServerFallsSilent(t *testing.T) {
	mute := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if assert.NoError(t, err) {
			defer conn.Close()
			_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n")
			_, _ = io.Copy(io.Discard, conn)
		}
	}))
	t.Cleanup(mute.Close)
	c, told := connected(t.Context(), t, mute.URL), make(chan tier.Progress, 1)
	load := &tier.Load{Context: turn, HaveTokens: 100, Tell: func(_ float64, p tier.Progress) { told <- p }}
	if c.Start(0, load) { // a stalled host may have passed the second of silence already
		assert.Equal(t, tier.Progress{Done: true, Tokens: 100}, <-told)
	}
	assert.False(t, c.Start(0, load))
}
