package node

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestACrowdShakesHandsAFewARoundAndTheNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round, rounds = 20 * time.Millisecond, 10
		each := handshakesARound * runtime.GOMAXPROCS(0)
		queue, crowd := newHandshakeQueue(), make([]*conn, rounds*each)
		for i := range crowd {
			crowd[i] = new(conn)
			queue.add(crowd[i])
		}
		waits := make([]time.Duration, len(crowd))
		begun := map[time.Duration]int{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		queue.run(ctx, func() { time.Sleep(round) }, func(c *conn, waited time.Duration) {
			waits[slices.Index(crowd, c)] = waited
			begun[waited]++
		})

		require.Len(t, begun, rounds)
		for _, count := range begun {
			assert.Equal(t, each, count)
		}
		assert.Zero(t, waits[len(crowd)-1], "the newest")
		assert.Equal(t, []time.Duration{0, round, 2 * round}, waits[:3], "the oldest are not passed over for ever")
		assert.Equal(t, (rounds-1)*round, waits[rounds])
	})
}

func TestOnlyRequestsThatFollowAHandshakeAtOnceHaveWaitedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &conn{Conn: new(net.TCPConn), queuedFor: time.Second, securedAt: time.Now()}
		wait := func(major int) time.Duration {
			return HandshakeWait((&http.Request{ProtoMajor: major}).WithContext(connContext(t.Context(), c)))
		}
		assert.Equal(t, time.Second, wait(1))
		c.reused.Store(true)
		assert.Zero(t, wait(1))
		assert.Equal(t, time.Second, wait(2), "many streams may have waited for one connection")
		time.Sleep(2 * promptly)
		assert.Zero(t, wait(2))
	})
}
