package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestAShortPromptThatIsRejectedAfterAReportIsNoArrival(t *testing.T) {
	r := newRig(t, countsTokens)
	j, refusal := r.proposal(admit.Proposal{PromptTokens: 100})
	require.Equal(t, fleet.Admitted, refusal)
	require.True(t, r.Commit(r.now, &j.Run, run.Work{}))
	arrivals := len(r.account.Report(r.now.S).Started)
	r.End(r.now, &j.Run, fleet.CauseRejected)
	knownbug.Expect(t, "C4", func(t knownbug.T) { assert.Zero(t, arrivals) })
}
