package router_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClientThatLeavesAfterAStrayLineBreakStopsItsEngine(t *testing.T) {
	for _, whole := range []bool{true, false} {
		t.Run(fmt.Sprint("whole ", whole), func(t *testing.T) {
			s := newSite(t, layout{machines: 1, clockScale: 1})
			runs := make(chan context.Context, 1)
			s.setScript(func(r run, k int) step {
				if r.number == 1 && k == 0 {
					runs <- r.Context()
				}
				s.clock.Sleep(r.Context(), 0.01)
				return emit
			})
			// A schema holds the stream's text back.
			request := s.request(ask{whole: whole, extra: object{"length": 1_000_000, "response_format": object{"type": "json_object"}}})
			conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", request.URL.Host)
			require.NoError(t, err)
			require.NoError(t, request.Write(conn))
			running := <-runs
			_, err = io.WriteString(conn, "\r\n")
			require.NoError(t, err)
			require.NoError(t, conn.Close())
			leftS := s.clock.NowS()
			s.await("the engine to stop", func() bool { return running.Err() != nil })
			require.Less(t, s.clock.NowS()-leftS, 10.0)
		})
	}
}
