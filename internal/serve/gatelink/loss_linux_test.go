package gatelink

import (
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/strain/straintest"
)

// loseOneIn has the kernel drop, at random, packets that arrive for a stream's link.
func loseOneIn(t *testing.T, stream *Stream, packets uint32) {
	const randomWord = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomWord},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: ^uint32(0) / packets, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
	}
	raw, err := socket.Beneath(stream.link.conn).(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}))
	require.NoError(t, err)
}

func TestAGateSeesTheKernelSendPacketsAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	site, clk, gate := pkitest.New(t), clock.New(1), reach.Gate{Name: "gate-0", HostPort: listener.Addr().String()}
	lag := straintest.New(t, clk)
	var served atomic.Pointer[Stream]
	server := &Server{Identity: site.Identity(pki.Gate, gate.Name), Clock: clk, Strain: lag.Monitor, Log: slog.New(slog.DiscardHandler), Handle: func(s *Stream) {
		served.Store(s)
		for s.Send(&wire.Attached{}) == nil {
			clk.Sleep(t.Context(), 0.02)
		}
	}}
	go server.Serve(t.Context(), listener)
	var streams []*Stream
	for range 2 {
		client := NewClient(site.Identity(pki.Router, "router-0"), new(net.Dialer), clk, lag.Monitor)
		go client.Run(t.Context())
		stream, err := client.Call(t.Context(), gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
		streams = append(streams, stream)
	}
	await := func(want reach.LossReport) {
		require.Eventually(t, func() bool { return served.Load().Loss() == want }, time.Minute, 10*time.Millisecond, "%+v", want)
	}
	await(reach.LossReport{Link: reach.Clean})
	loseOneIn(t, streams[1], 25)
	await(reach.LossReport{Link: reach.Losing})
	loseOneIn(t, streams[0], 25)
	await(reach.LossReport{Link: reach.Losing, Gate: true})
}
