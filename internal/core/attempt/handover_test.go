package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// newSiteWithWorkers has four decoders, and four prefill workers of a revision.
func newSiteWithWorkers(revision string) *site {
	s, worker := newSite(4, 1), bigInstance
	worker.Pool, worker.Revision = big.Pool.Workers(), revision
	for i := range 4 {
		s.roster = s.roster.Join(plan.Gate{Name: fmt.Sprint("worker-", i), Instances: []plan.Instance{worker}})
	}
	s.SetRoster(s.roster)
	return s
}

const handoverS = 0.2

// placeBothLegs drives a request until it streams or ends. Every decoder admits it, and wants a worker if it may have one.
func (s *site) placeBothLegs(r *request, atWorkers fleet.Refusal) {
	for r.State == proposing || r.State == pausing {
		switch {
		case r.State == pausing:
			s.nowS += r.Wait.LeastS
			r.Woke(s.nowS)
		case r.Proposal.Prefill:
			s.reply(r, atWorkers)
		case r.Proposal.Workers:
			s.runs++
			r.Replied(s.nowS, &wire.Reply{Run: s.runs, Model: big, HandoverS: handoverS})
		default:
			s.reply(r, fleet.Admitted)
		}
	}
}

func TestBothReservationsComeBeforeTheCommit(t *testing.T) {
	s := newSiteWithWorkers("")
	r := s.begin(attempt.Spec{PromptTokens: 1000, Key: wire.Key{1}.WithPrivate(true)})
	decoder, leftS := r.Gate, r.Proposal.FirstLeftS
	require.True(t, r.Proposal.Workers)
	r.Replied(s.nowS, &wire.Reply{Run: 77, Model: big, HandoverS: handoverS})

	require.Equal(t, proposing, r.State)
	assert.True(t, r.Reserved() && r.Proposal.Prefill && !r.Accepted())
	assert.Contains(t, r.Gate.Name, "worker")
	assert.Less(t, r.Proposal.FirstLeftS, leftS-handoverS)
	assert.Zero(t, r.Proposal.Key)

	s.reply(r, fleet.Admitted)
	require.Equal(t, streaming, r.State)
	assert.True(t, r.WorkerReserved())
	assert.Equal(t, wire.Pointer{Gate: decoder, Run: 77, Model: big}, r.Source)
}

func TestADecoderReadsThePromptIfNoWorkerCan(t *testing.T) {
	for name, c := range map[string]struct {
		revision  string
		spec      attempt.Spec
		atWorkers fleet.Refusal
	}{
		"full workers":      {atWorkers: fleet.RefusedPrefill},
		"dead workers":      {atWorkers: fleet.RefusedDown},
		"other weights":     {revision: "next"},
		"several prompts":   {spec: attempt.Spec{Batch: true}},
		"a prompt's scores": {spec: attempt.Spec{NoHandover: true}},
	} {
		s := newSiteWithWorkers(c.revision)
		r := s.begin(c.spec)
		s.placeBothLegs(r, c.atWorkers)
		assert.Equal(t, streaming, r.State, name)
		assert.False(t, r.WorkerReserved() || r.Proposal.Workers, name)
	}
}

func TestAWorkersFailureIsNotBlamedOnTheDecoder(t *testing.T) {
	s := newSiteWithWorkers("")
	r := s.begin(attempt.Spec{PromptTokens: 1000})
	s.placeBothLegs(r, fleet.Admitted)
	decoder, worker := r.Gate, r.Relay.Worker.Gate
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkBroken, AtWorker: true}, event.Progress{})
	assert.False(t, r.Reserved() || r.WorkerReserved())
	assert.False(t, s.Reach.IsDown(decoder))

	s.placeBothLegs(r, fleet.Admitted)
	require.Equal(t, streaming, r.State)
	assert.NotEqual(t, worker, r.Relay.Worker.Gate)
}

func TestARequestWhosePromptWasReadIsNeverRefused(t *testing.T) {
	s := newSiteWithWorkers("")
	r := s.begin(attempt.Spec{PromptTokens: 1000})
	s.placeBothLegs(r, fleet.Admitted)
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseOverloaded, Unstarted: true}, event.Progress{})
	for r.State == proposing {
		s.reply(r, fleet.RefusedBatch)
	}
	assert.Equal(t, pausing, r.State)
}

func TestFetchesThatAlwaysFailEndInAnAnswer(t *testing.T) {
	s := newSiteWithWorkers("")
	r := s.begin(attempt.Spec{PromptTokens: 1000})
	for range 2 {
		s.placeBothLegs(r, fleet.Admitted)
		require.True(t, r.WorkerReserved())
		r.Failed(s.nowS, event.Failure{Cause: fleet.CauseErrored, Explained: true}, event.Progress{})
	}
	s.placeBothLegs(r, fleet.Admitted)
	assert.Equal(t, streaming, r.State)
	assert.False(t, r.WorkerReserved())
}

func TestSilentWorkersCostARequestOneWaitEachAndLaterOnesNone(t *testing.T) {
	s := newSiteWithWorkers("")
	waits := func() (count int) {
		r := s.begin(attempt.Spec{PromptTokens: 1000})
		for r.State == proposing {
			require.Less(t, r.Wait.LeastS, 0.5, "a decoder can read the prompt, so a silent worker makes no search patient")
			switch {
			case r.Proposal.Prefill:
				count++
				r.Unanswered(s.nowS, reach.NoReply)
			case r.Proposal.Workers:
				r.Replied(s.nowS, &wire.Reply{Run: 77, Model: big, HandoverS: handoverS})
			default:
				s.reply(r, fleet.Admitted)
			}
		}
		require.Equal(t, streaming, r.State)
		return count
	}
	assert.Equal(t, []int{4, 0}, []int{waits(), waits()})
}
