//go:build long

package resume_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/ebbgate/ebbgate/resume"
)

// deafen has the kernel drop every packet that comes to a connection.
func deafen(t *testing.T, conn net.Conn) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if assert.NoError(t, err) {
		assert.NoError(t, raw.Control(func(fd uintptr) {
			dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			assert.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
		}))
	}
}

// halting is a connection whose thread loses its CPU between two of the system calls that set its probes, which come in package net's order.
type halting struct{ *net.TCPConn }

func (h halting) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	const unchanged = -1
	err := h.TCPConn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: config.Enable, Idle: config.Idle, Interval: unchanged, Count: unchanged})
	time.Sleep(50 * time.Millisecond)
	config.Idle = unchanged
	return errors.Join(err, h.TCPConn.SetKeepAliveConfig(config))
}

// As when the client's address changes. New connections work, so every probe passes.
func TestAnUnstreamedRequestLeavesItsConnectionOnlyIfThatIsLost(t *testing.T) {
	for name, lost := range map[string]bool{"lost": true, "quiet": false, "stalled": false, "halting": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var first atomic.Pointer[net.Conn]
			var begun atomic.Bool
			router := newRouter(t, 0, nil)
			router.before = func(http.ResponseWriter) {
				switch {
				case begun.Swap(true):
				case lost:
					deafen(t, *first.Load())
				default:
					time.Sleep(9 * time.Second)
				}
			}
			base := &http.Transport{DialContext: func(ctx context.Context, kind, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, kind, address)
				if err == nil && name == "halting" {
					conn = halting{conn.(*net.TCPConn)}
				}
				first.CompareAndSwap(nil, &conn)
				return conn, err
			}}
			var stall sync.Once
			stalling := scripted(func(request *http.Request) (*http.Response, error) {
				if name == "stalled" && request.Method == http.MethodGet { // as if this process stood still in its first probe
					stall.Do(func() { time.Sleep(6 * time.Second) })
				}
				return base.RoundTrip(request)
			})
			transport, err := resume.New(resume.Config{Routers: []string{router.URL}, Base: stalling})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()

			var causes []error
			ctx = resume.WithTrace(ctx, func(f resume.Failover) { causes = append(causes, f.Cause) })
			reply, err := official(router.URL, transport).Chat.Completions.New(ctx, question)
			require.NoError(t, err)
			assert.Equal(t, wholeText(), reply.Choices[0].Message.Content)
			assert.Equal(t, lost, len(router.seenKeys()) > 1, "keys %v after %v", router.seenKeys(), causes)
		})
	}
}
