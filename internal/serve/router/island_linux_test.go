package router_test

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// deafen makes a connection drop every packet that comes to it, as a partition would.
func deafen(t *testing.T, conn *net.TCPConn) (heal func()) {
	raw, err := conn.SyscallConn()
	require.NoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(fd uintptr) {
		assert.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	return func() {
		require.NoError(t, raw.Control(func(fd uintptr) {
			assert.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		}))
	}
}

func TestAnIsolatedRouterMovesAnUnkeyedAnswerOnlyOnceItHearsTheClient(t *testing.T) {
	for name, whole := range map[string]bool{"streamed": false, "whole": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, layout{machines: 5, clockScale: 1})
			conns := make(chan *net.TCPConn, 1)
			client := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
				if err == nil {
					conns <- conn.(*net.TCPConn)
				}
				return conn, err
			}}}
			serving, replies := s.paceFirstRun(), make(chan *reply, 1)
			go func() {
				r := &reply{ids: map[string]bool{}}
				replies <- r.open(client.Do(s.request(ask{whole: whole, extra: map[string]any{"length": 5000}})))
			}()
			first := <-serving
			heal := deafen(t, <-conns)
			spare := s.machines[0]
			if spare == first {
				spare = s.machines[1]
			}
			for _, m := range s.machines {
				if m != spare && m != first {
					m.isolate()
				}
			}
			s.await("the island", func() bool { return total(s.routers[0].metrics, "ebbgate_router_unreachable_gates") == 3 })
			first.isolate()
			s.await("the failure", func() bool { return total(s.routers[0].metrics, "ebbgate_router_recoveries_total", "link_silent") > 0 })
			s.clock.Sleep(t.Context(), 1.5)
			assert.Zero(t, spare.large.starts.Load())

			heal()
			(<-replies).requireWhole(t, 5000)
			assert.EqualValues(t, 1, spare.large.starts.Load())
		})
	}
}
