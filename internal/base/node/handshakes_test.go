package node

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
)

func TestHandshakesGetAShareOfTheTimeOnlyWhileTheNodeIsBehind(t *testing.T) {
	const count, each = 100, time.Millisecond
	for behind, want := range map[bool]time.Duration{false: count * each, true: time.Duration(float64(count*each) / handshakeShare)} {
		synctest.Test(t, func(t *testing.T) {
			h, began := &handshakes{func() bool { return behind }, make(chan struct{}, 1)}, time.Now()
			var crowd sync.WaitGroup
			for range count {
				crowd.Go(func() {
					end, err := h.await(t.Context())
					assert.NoError(t, err)
					time.Sleep(each)
					end()
				})
			}
			crowd.Wait()
			h.giveWay(t.Context())
			assert.InEpsilon(t, want.Seconds(), time.Since(began).Seconds(), 0.01)
		})
	}
}

func TestAHandshakeStopsWaitingForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &handshakes{func() bool { return true }, make(chan struct{}, 1)}
		_, err := h.await(t.Context())
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = h.await(ctx)
		assert.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestClientsThatStallInAHandshakeHoldNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := make(chan struct{}, 1000)
		_, dial, config := serveBehind(t, lobby.New(1<<30, 1<<20), func() bool {
			asked <- struct{}{}
			return true
		})
		began, stalls := time.Now(), cap(newHandshakes(nil).turns)+1
		for range stalls {
			dial() // it sends no hello
			hello := tls.Client(deaf{dial()}, config)
			require.Error(t, hello.HandshakeContext(t.Context()))
		}
		require.NoError(t, tls.Client(dial(), config).HandshakeContext(t.Context()))
		assert.Less(t, time.Since(began), time.Second)
		synctest.Wait()
		assert.Len(t, asked, stalls+1, "each hello took one turn")
	})
}

// deaf is a connection whose client sends its hello and then nothing.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }
