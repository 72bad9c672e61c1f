package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// goesFirst reports whether a resumed request comes before new work, given the fate of the run that it names.
func (s *site) goesFirst(t *testing.T, fate wire.Fate) bool {
	r := &request{Spec: attempt.Spec{Class: &fleet.DefaultClasses()[0], Key: wire.Key{1}.WithPrivate(true)}}
	r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5, Handle: wire.NewHandle("gate-1", 7)})
	r.Attached(s.nowS, wire.Attached{Fate: fate})
	require.Equal(t, proposing, r.State)
	return r.Proposal.Recovery
}

func TestAResumeWithTextThatItsRunNeverSentIsNewWork(t *testing.T) {
	s := newSite(3, 1)
	assert.False(t, s.goesFirst(t, wire.Diverged))
	assert.False(t, s.goesFirst(t, wire.Held))
}

func TestOneLostRunPutsOnlyOneSuccessorBeforeNewWork(t *testing.T) {
	s := newSite(3, 1)
	require.True(t, s.goesFirst(t, wire.Lost))
	second := s.goesFirst(t, wire.Lost)
	knownbug.Expect(t, "LK8", func(t knownbug.T) { assert.False(t, second) })
}
