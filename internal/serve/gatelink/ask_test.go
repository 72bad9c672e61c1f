package gatelink

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func awaitAnswer(q *Question, bell <-chan struct{}) error {
	for {
		if done, err := q.Poll(new(wire.Attached)); done {
			return err
		}
		<-bell
	}
}

func TestQuestionsShareABellAndOneThatIsClosedBeforeItsLinkIsNeverSent(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		heard, ended := make(chan struct{}, 8), make(chan struct{}, 8)
		p := newPairWith(t, func(s *Stream) {
			heard <- struct{}{}
			s.Wait()
			ended <- struct{}{}
		})
		client, bell := p.client(t.Context(), p.site.Identity(pki.Router, "router-0")), make(chan struct{}, 1)
		p.listener.mute.Lock()
		dropped, first := client.Ask(p.gate, &wire.Attach{}, bell), client.Ask(p.gate, &wire.Attach{}, bell)
		dropped.Close(false)
		assert.False(t, client.Linked(p.gate))
		p.listener.mute.Unlock()
		require.NoError(t, awaitAnswer(first, bell))
		assert.True(t, client.Linked(p.gate))

		second := client.Ask(p.gate, &wire.Attach{}, bell)
		require.NoError(t, awaitAnswer(second, bell))
		second.Close(false)
		<-ended
		synctest.Wait()
		assert.Len(t, heard, 2)
		assert.Empty(t, ended, "the first is still open")

		nowhere := reach.Gate{Name: "gate-1", HostPort: p.gate.HostPort}
		assert.Error(t, awaitAnswer(client.Ask(nowhere, &wire.Attach{}, bell), bell))
	})
}

func TestAGateGivesNoticeToTheRouterOfAStream(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPairWith(t, func(s *Stream) {
			s.Asker().Notice(1, plan.RoughOf(4096)) // the stream has that number too
			s.Wait()
		})
		client, bell := p.client(t.Context(), p.site.Identity(pki.Router, "router-0")), make(chan struct{}, 1)
		notices := make(chan []any, 1)
		client.Noticed = func(gate reach.Gate, index int, tokens plan.Rough) { notices <- []any{gate, index, tokens.Count()} }
		require.NoError(t, awaitAnswer(client.Ask(p.gate, &wire.Attach{}, bell), bell))
		assert.Equal(t, []any{p.gate, 1, 4096.0}, <-notices)
		assert.True(t, client.Linked(p.gate))
	})
}
