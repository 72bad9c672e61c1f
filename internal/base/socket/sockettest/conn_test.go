package sockettest_test

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

func connect(t *testing.T, listener net.Listener, dialer socket.Dialer) (near, far net.Conn) {
	defer listener.Close()
	near, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return socket.Quick(near), socket.Quick(far)
}

func inMemory(t *testing.T) (near, far net.Conn) {
	network := new(sockettest.Network)
	listener, err := network.Listen(network.NewAddress())
	require.NoError(t, err)
	return connect(t, listener, sockettest.Dialer{Network: network})
}

func onLoopback(t *testing.T) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return connect(t, listener, new(net.Dialer))
}

func TestAConnectionKeepsTheContractOfPackageNet(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		near, far = inMemory(t)
		return near, far, func() { _, _ = near.Close(), far.Close() }, nil
	})
}

func TestAConnectionEndsAsTheKernelsDoes(t *testing.T) {
	write := func(c net.Conn, text string) {
		_, err := io.WriteString(c, text)
		require.NoError(t, err)
	}
	for name, c := range map[string]struct {
		end  func(near, far net.Conn)
		want error
	}{
		"closed":      {end: func(_, far net.Conn) { far.Close() }},
		"half closed": {end: func(_, far net.Conn) { _ = far.(interface{ CloseWrite() error }).CloseWrite() }},
		"closed with data unread": {want: syscall.ECONNRESET, end: func(near, far net.Conn) {
			write(near, "ab")
			_, _ = far.Read(make([]byte, 1))
			far.Close()
		}},
		"closed with no linger": {want: syscall.ECONNRESET, end: func(_, far net.Conn) {
			_ = far.(interface{ SetLinger(int) error }).SetLinger(0)
			far.Close()
		}},
	} {
		for kind, pair := range map[string]func(*testing.T) (net.Conn, net.Conn){"memory": inMemory, "loopback": onLoopback} {
			near, far := pair(t)
			write(far, "last words")
			c.end(near, far)
			text, err := io.ReadAll(near)
			assert.Equal(t, "last words", string(text), "%s, on %s", name, kind)
			assert.ErrorIs(t, err, c.want, "%s, on %s", name, kind)
		}
	}
}

func TestAWriterWaitsForRoomWhileFakeTimePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := inMemory(t)
		require.NoError(t, near.SetWriteDeadline(time.Now().Add(time.Hour)))
		written, err := near.Write(make([]byte, 2*sockettest.BufferBytes))
		assert.Equal(t, sockettest.BufferBytes, written)
		timeout, _ := errors.AsType[net.Error](err)
		assert.True(t, timeout.Timeout())
	})
}

func TestAMutedConnectionWakesItsWatcherOnlyForMuchData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := inMemory(t)
		poller, looks := near.(socket.Poller), make(chan struct{}, 10)
		poller.Mute(true)
		go func() { _ = poller.Watch(func() bool { looks <- struct{}{}; return false }) }()
		for _, step := range []struct{ bytes, looks int }{{0, 1}, {100, 1}, {socket.PartBytes, 2}} {
			_, err := far.Write(make([]byte, step.bytes))
			require.NoError(t, err)
			time.Sleep(time.Second)
			assert.Len(t, looks, step.looks, "after %d bytes", step.bytes)
		}
	})
}

func TestAnAddressIsRefusedWhileNothingListensAndIsNoRealOne(t *testing.T) {
	network := new(sockettest.Network)
	address := network.NewAddress()
	_, err := sockettest.Dialer{Network: network}.DialContext(t.Context(), "tcp", address)
	assert.ErrorIs(t, err, syscall.ECONNREFUSED)
	_, err = net.ResolveTCPAddr("tcp", address)
	assert.ErrorContains(t, err, "invalid port")
}
