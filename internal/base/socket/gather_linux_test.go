package socket_test

import (
	"io"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// Left to the kernel, each of these exchanges would take 0.4 s, and all of them over ten minutes.
func TestGatheredWritesDoNotWaitForTheKernelsTimer(t *testing.T) {
	near, far := pair(t)
	socket.GatherWrites(near)
	socket.GatherWrites(far)
	go func() { _, _ = io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far}) }()
	require.NoError(t, near.SetDeadline(time.Now().Add(time.Minute)))
	echo := make([]byte, 2)
	for i := range 2000 {
		for _, part := range []byte{byte(i), byte(i >> 8)} {
			_, err := near.Write([]byte{part})
			require.NoError(t, err)
		}
		_, err := io.ReadFull(near, echo)
		require.NoError(t, err)
		require.Equal(t, []byte{byte(i), byte(i >> 8)}, echo)
	}
}

func TestRoundsGiveWayToASocketsReader(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	near, far := pair(t)
	rounds, err := socket.NewRounds()
	require.NoError(t, err)
	defer rounds.Close()
	var read atomic.Bool
	go func() {
		_, err := far.Read(make([]byte, 1))
		read.Store(err == nil)
	}()
	rounds.Next() // so that it waits for its socket
	_, err = near.Write([]byte{1})
	require.NoError(t, err)
	for holds := true; holds; {
		holds, _ = socket.Undelivered(near)
	}
	rounds.Next()
	rounds.Next() // the order within one round is the runtime's
	assert.True(t, read.Load())
}

func TestAGatheredWriteLeavesBeforeAResettingClose(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that the close comes before the push
	near, far := pair(t)
	socket.GatherWrites(near)
	_, err := far.Write([]byte("unread"))
	require.NoError(t, err)
	_, err = near.Read(make([]byte, 1))
	require.NoError(t, err)
	_, err = near.Write([]byte("goodbye"))
	require.NoError(t, err)
	require.NoError(t, near.Close())
	got, _ := io.ReadAll(far) // the reset follows
	assert.Equal(t, "goodbye", string(got))
}
