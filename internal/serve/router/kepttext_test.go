package router_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// countingListener adds up what its connections read.
type countingListener struct {
	net.Listener
	bytes *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.bytes}, err
}

type countingConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countingConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.bytes.Add(int64(n))
	return n, err
}

func (c countingConn) NetConn() net.Conn { return c.Conn }

// agent sends the turns of one conversation from south to east, each through another router.
type agent struct {
	*pair
	t               *testing.T
	random          *rand.Rand
	tools, messages []any
	turns           int
}

const firstTurnBytes, toolBytes, turnBytes = 40_000, 20_000, 1000

func newAgent(t *testing.T) *agent {
	p := newPair(t, layout{machines: 2, routers: 2, clockScale: 1, adjust: func(key *auth.Key) { key.MayRunIn = fleet.Anywhere }})
	a := &agent{pair: p, t: t, random: rand.New(rand.NewPCG(1, 1))}
	a.tools = []any{map[string]any{"type": "function", "function": map[string]any{"name": "read", "description": a.text(toolBytes)}}}
	a.add("user", firstTurnBytes)
	return a
}

// text cannot be compressed.
func (a *agent) text(bytes int) string {
	var text strings.Builder
	for text.Len() < bytes {
		fmt.Fprintf(&text, "%x", a.random.Uint64())
	}
	return text.String() + "\n\"é\""
}

func (a *agent) add(role string, bytes int) {
	a.messages = append(a.messages, map[string]string{"role": role, "content": a.text(bytes)})
}

// turn returns how many bytes crossed, once it has seen that the engine's prompt was the client's.
func (a *agent) turn(tenant int) int64 {
	var got atomic.Pointer[string]
	a.east.setScript(func(r run, _ int) step {
		got.Store(new(r.body.Get("[tools,messages]").Raw))
		return emit
	})
	a.turns++
	before, runs := a.east.crossedBytes.Load(), a.east.runs.Load()
	extra := map[string]any{"messages": a.messages, "tools": a.tools, "max_tokens": 100 + a.turns}
	a.south.send(ask{router: a.turns % 2, tenant: tenant, extra: extra}).requireWhole(a.t, answerTokens)
	crossed := a.east.crossedBytes.Load() - before
	sent, _ := json.Marshal([]any{a.tools, a.messages})
	assert.Equal(a.t, runs+1, a.east.runs.Load())
	assert.True(a.t, *got.Load() == string(sent), "the prompt is the client's, byte for byte") //nolint:testifylint // a diff would be huge
	a.add("assistant", turnBytes/2)
	a.add("user", turnBytes/2)
	time.Sleep(time.Second)
	return crossed
}

func TestATurnCrossesToAPeerWithoutWhatTheLastOneHad(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const whole, little = int64(firstTurnBytes + toolBytes), int64(4 * turnBytes)
		a := newAgent(t)
		assert.Greater(t, a.turn(0), whole)
		for range 4 {
			assert.Less(t, a.turn(0), little)
		}

		a.messages[1] = map[string]string{"role": "assistant", "content": "something else"}
		assert.Greater(t, a.turn(0), whole, "an earlier message has changed")
		assert.Less(t, a.turn(0), little)

		assert.Greater(t, a.turn(1), whole, "another key gets nothing of the first's")
		assert.Less(t, a.turn(1), little)

		var found, missing, declined float64
		for _, f := range a.east.routers {
			found += total(f.metrics, "ebbgate_router_kept_text_bytes_total", "found")
			missing += total(f.metrics, "ebbgate_router_kept_text_bytes_total", "missing")
			declined += total(f.metrics, "ebbgate_router_guests_total", "busy")
		}
		assert.InEpsilon(t, 6*whole, found, 0.15)
		assert.InEpsilon(t, 2*whole, missing, 0.15)
		assert.Zero(t, declined)
	})
}

func TestATurnCrossesWholeOnceTheGatesThatKeptItsTextHaveRestarted(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		a := newAgent(t)
		a.turn(0)
		for _, m := range a.east.machines {
			m.kill()
			m.start()
		}
		time.Sleep(5 * time.Second)
		assert.Greater(t, a.turn(0), int64(firstTurnBytes+toolBytes))
	})
}
