package socket_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

func pair(t *testing.T) (near, far net.Conn) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err = socket.Dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err = socket.Listener{Listener: listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		near.Close()
		far.Close()
	})
	return near, far
}

func TestItKeepsTheContractOfAConnection(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, far := pair(t)
		return near, far, func() {
			near.Close()
			far.Close()
		}, nil
	})
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	near, far := pair(t)
	read := func() error {
		_, err := near.Read(make([]byte, 1))
		var failed *net.OpError
		require.ErrorAs(t, err, &failed)
		assert.Equal(t, "read", failed.Op)
		return err
	}
	require.NoError(t, near.SetReadDeadline(time.Now()))
	require.ErrorIs(t, read(), os.ErrDeadlineExceeded)

	require.NoError(t, near.SetReadDeadline(time.Time{}))
	require.NoError(t, far.(interface{ SetLinger(seconds int) error }).SetLinger(0))
	far.Close()
	require.ErrorIs(t, read(), syscall.ECONNRESET)
	_, err := near.Write([]byte("late"))
	require.ErrorIs(t, err, syscall.EPIPE)

	near.Close()
	require.ErrorIs(t, read(), net.ErrClosed)
}

func TestASpooledWriteNeverWaitsAndLosesNothing(t *testing.T) {
	near, far := pair(t)
	spooler := near.(socket.Spooler)
	spooler.Spool(true)
	var sent []byte
	random, piece := rand.NewChaCha8([32]byte{}), make([]byte, 10_000)
	for extra := 0; extra < 3; {
		_, _ = random.Read(piece)
		_, err := near.Write(piece)
		require.NoError(t, err)
		if sent = append(sent, piece...); spooler.Spooled() {
			extra++
		}
	}
	go func() {
		defer near.Close()
		assert.NoError(t, spooler.Drain())
		spooler.Spool(false)
		_, _ = near.Write([]byte("last"))
	}()
	got, err := io.ReadAll(far)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(append(sent, "last"...), got))
}

func TestAPeerThatReadsNothingCannotFillTheSpool(t *testing.T) {
	near, _ := pair(t)
	spooler := near.(socket.Spooler)
	spooler.Spool(true)
	var err error
	for sent := 0; err == nil; sent += 1000 {
		require.Less(t, sent, 64<<20, "more than any socket holds")
		_, err = near.Write(make([]byte, 1000))
	}
	assert.Error(t, spooler.Drain())
}
