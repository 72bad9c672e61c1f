package lobby_test

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
)

type conn struct {
	net.Conn
	closed atomic.Bool
}

func (c *conn) Close() error {
	c.closed.Store(true)
	return nil
}

func TestWaitingConnectionsLeaveFilesForThoseWithACredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := lobby.New(1<<30, 16)
		var conns []*conn
		enter := func() *lobby.Guest {
			conns = append(conns, new(conn))
			return l.Enter(conns[len(conns)-1])
		}
		survivors := func() string {
			synctest.Wait()
			var marks strings.Builder
			for _, c := range conns {
				marks.WriteString(map[bool]string{true: ".", false: "o"}[c.closed.Load()])
			}
			return marks.String()
		}
		var visits []*lobby.Visit
		vouch := func() {
			visit, request := enter().Visit(t.Context(), 0)
			lobby.Vouch(request)
			visits = append(visits, visit)
		}
		enter().Leave()
		vouch()
		for range 10 {
			enter()
		}
		assert.Equal(t, "oo..oooooooo", survivors(), "half of the files")

		for range 11 {
			vouch()
		}
		assert.Equal(t, "oo..........ooooooooooo", survivors())
		assert.False(t, l.Crowded())
		vouch()
		assert.True(t, l.Crowded())

		for _, visit := range visits {
			visit.End()
		}
		assert.Equal(t, 1+8, strings.Count(survivors(), "o"), "they wait again once their requests have ended")
		assert.False(t, l.Crowded())
	})
}
