package router_test

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestASampledAnswerSurvivesAFailoverToAnEngineThatCannotContinueIt(t *testing.T) {
	s := newSite(t, layout{machines: 2, prepare: func(m *machine) {
		rejecting(m.large, func(body gjson.Result) bool { return body.Get("continue_final_message").Bool() })
	}})
	s.setScript(func(r run, k int) step {
		if r.number == 1 && k == 5 {
			return reset
		}
		return emit
	})
	got := s.send(ask{}).readAll()
	require.NoError(t, got.broken)
	require.Equal(t, http.StatusOK, got.StatusCode)
	knownbug.Expect(t, "R1", func(t knownbug.T) { assert.Nil(t, got.failure) })
}

func TestRepeatsThatWaitForASealDoNotHoldAGatesDrain(t *testing.T) {
	s := newSite(t, layout{machines: 3, clockScale: 0.5})
	first, serving, release := s.midAnswer(ask{key: "k", repeat: true})
	s.revise(func(roster plan.Roster) plan.Roster {
		roster.Members, roster.Revision = slices.Clone(roster.Members), roster.Revision+1
		for at, member := range roster.Members {
			if member.Name != serving.name {
				roster.Members[at].Origin++ // as if it had lost its diary
			}
		}
		return roster
	})
	s.await("keys to be refused", func() bool { return !s.send(ask{key: time.Now().String(), repeat: true}).readAll().done })
	release()
	require.False(t, first.readAll().done)

	ctx, leave := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer leave()
	for range 3 {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				s.send(ask{key: "k", repeat: true, after: first, ctx: ctx}).readAll()
			}
		})
		time.Sleep(300 * time.Millisecond) // so that their waits overlap
	}
	serving.drain()
	knownbug.Sometimes(t, "X4785", func(t knownbug.T) {
		select {
		case <-serving.stopped:
		case <-time.After(3 * time.Second):
			t.Errorf("its only answer has ended, and it is still draining")
		}
	})
}
