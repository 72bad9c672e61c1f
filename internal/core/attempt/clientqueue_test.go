package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A dead router's clients all connect to the others at once, so their repeats often arrive through a queue.
func TestARepeatThatCameThroughACongestedPathRunsOnceThePathIsClear(t *testing.T) {
	s, queue := newSite(3, 1), reach.Queue(0.2)
	r := s.begin(attempt.Spec{Key: wire.Key{1}.WithPrivate(true), Repeated: true, WaitedS: 0.19, ClientQueue: func() reach.Queue { return queue }})
	require.Equal(t, pausing, r.State)
	require.True(t, r.Accepted(), "so its client gets heartbeats, and tries no other router")

	queue = 0
	for untilS := s.nowS + 1; r.State == pausing && s.nowS < untilS; {
		s.nowS += r.Wait.LeastS
		r.Woke(s.nowS)
	}
	assert.Equal(t, proposing, r.State)
}
