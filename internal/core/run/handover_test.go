package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/profiles"
)

func newWorkerRig(t *testing.T) *rig {
	profile, err := profiles.Load("larkspur-large")
	require.NoError(t, err)
	r, classes := newRig(t, countsTokens), fleet.DefaultClasses()
	r.account = admit.New(profile, fleet.Large.Workers(), classes)
	r.Instance = run.NewInstance(r.account, classes, profile.ContextTokens)
	r.pass(1)
	r.wasOut = false
	return r
}

// commit reserves and commits a request that the rig's engine is not given.
func (r *rig) commit(proposal admit.Proposal) *job {
	j, refusal := r.proposal(proposal)
	require.Equal(r.t, fleet.Admitted, refusal)
	require.True(r.t, r.Commit(r.now, &j.Run, plain))
	return j
}

func (r *rig) reply(j *job) {
	r.Heard(r.now.S, &j.Run, 1)
	r.Hold(r.now, &j.Run)
}

func TestEachLegTakesOnlyItsOwnProposals(t *testing.T) {
	_, refusal := newWorkerRig(t).proposal(admit.Proposal{})
	assert.Equal(t, fleet.RefusedModel, refusal)
	_, refusal = newRig(t, countsTokens).proposal(admit.Proposal{Prefill: true})
	assert.Equal(t, fleet.RefusedModel, refusal)
}

func TestADecoderReadsAShortPromptItself(t *testing.T) {
	assert.Equal(t, run.Prefilling, newRig(t, countsTokens).commit(admit.Proposal{Workers: true, PromptTokens: 20}).State())
}

func TestAWaitForAWorkerSaysNothingOfTheDecoder(t *testing.T) {
	r := newRig(t, countsTokens)
	j := r.commit(admit.Proposal{Workers: true, PromptTokens: 60_000})
	r.pass(20)
	assert.Zero(t, r.canaries)
	assert.Equal(t, 1, r.account.Len())
	assert.True(t, r.Prefilled(r.now, &j.Run, 19.9))
}

func TestADecoderThatLosesItsRouterStopsWaiting(t *testing.T) {
	r := newRig(t, countsTokens)
	j := r.commit(admit.Proposal{Workers: true, PromptTokens: 4000})
	r.Detach(r.now, &j.Run)
	assert.Equal(t, fleet.CausePrefillFailed, j.Cause())
	assert.Zero(t, r.account.Len())
}

// A gate that wakes from a pause may read the engine's first event before any Tick.
func TestAFetchThatIsSeenLateIsNotTrusted(t *testing.T) {
	for afterS, trusted := range map[float64]bool{run.FetchS - 1: true, run.FetchS + 1: false} {
		r := newRig(t, countsTokens)
		j := r.commit(admit.Proposal{Workers: true, PromptTokens: 4000})
		require.True(t, r.Prefilled(r.now, &j.Run, 0))
		assert.Equal(t, trusted, r.Fetched(run.Now{S: r.now.S + afterS, AwakeS: r.now.AwakeS}, &j.Run))
	}
}

func TestADecoderNeverTrustsAContextThatMayHaveBeenFreed(t *testing.T) {
	r := newRig(t, countsTokens)
	lateReply := r.commit(admit.Proposal{Workers: true, PromptTokens: 4000})
	lateFetch := r.commit(admit.Proposal{Workers: true, PromptTokens: 60_000})
	r.pass(run.FetchS - 1)
	require.True(t, r.Prefilled(r.now, &lateFetch.Run, 0.3))
	r.pass(run.HoldS - run.FetchS + 1)
	assert.False(t, r.Prefilled(r.now, &lateReply.Run, 0.3))
	assert.Equal(t, fleet.CausePrefillFailed, lateReply.Cause())
	assert.Equal(t, fleet.CausePrefillFailed, lateFetch.Cause())
}

// The account presumes such a request's first token from the time alone, which shows nothing of its fetch.
func TestAnUnstreamedRequestTrustsItsContextForNoLonger(t *testing.T) {
	r := newRig(t, countsTokens)
	j, refusal := r.proposal(admit.Proposal{Workers: true, PromptTokens: 60_000})
	require.Equal(t, fleet.Admitted, refusal)
	require.True(t, r.Commit(r.now, &j.Run, run.Work{Unstreamed: true}))
	r.pass(run.FetchS - 1) // its router holds up the worker's reply
	require.True(t, r.Prefilled(r.now, &j.Run, 0))
	r.pass(0.8)
	require.True(t, j.Ticket.Decodes())
	assert.False(t, r.Fetched(run.Now{S: r.now.S + run.HoldS, AwakeS: r.now.AwakeS}, &j.Run))
	r.pass(0.5)
	assert.Equal(t, fleet.CausePrefillFailed, j.Cause())
}

func TestAWorkerKeepsAnUnwantedContextForItsWholeTime(t *testing.T) {
	r := newWorkerRig(t)
	j := r.commit(admit.Proposal{Prefill: true, PromptTokens: 4000, MaxTokens: 1})
	r.Detach(r.now, &j.Run)
	r.pass(0.3)
	r.reply(j)
	r.pass(run.HoldS - 0.2)
	assert.Equal(t, run.Holding, j.State())
	r.pass(0.4)
	assert.Equal(t, fleet.CauseUnfetched, j.Cause())
	assert.False(t, r.wasOut)
}

func TestHeldContextsTakeAWorkersMemory(t *testing.T) {
	r := newWorkerRig(t)
	long := admit.Proposal{Prefill: true, PromptTokens: 120_000, CountedTokens: 120_000, MaxTokens: 1}
	var last *job
	for range 3 {
		last = r.commit(long)
		r.reply(last)
	}
	_, refusal := r.proposal(long)
	assert.Equal(t, fleet.RefusedMemory, refusal)
	r.End(r.now, &last.Run, "")
	r.commit(long)
}
