package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

func TestAMovedAnswerThatAnEngineTurnsDownDoesNotShutIt(t *testing.T) {
	r := newRig(t, countsTokens)
	j, _ := r.proposal(admit.Proposal{Recovery: true})
	require.True(t, r.Commit(r.now, &j.Run, plain))
	r.jobs = append(r.jobs, j)
	r.breaks(j, run.Full)
	r.endsWithin(0.1, j, fleet.CauseOverloaded)
	_, refusal := r.proposal(admit.Proposal{})
	assert.Equal(t, fleet.Admitted, refusal)
}
