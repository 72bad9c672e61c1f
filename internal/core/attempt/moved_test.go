package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func (s *site) refuseAll(r *request) {
	for r.State == proposing {
		s.reply(r, fleet.RefusedPrefill)
	}
}

// moveInFullPool starts an answer at a site that sends nothing away, and has its engine fail while no other has room.
func moveInFullPool(spec attempt.Spec) (*site, *request) {
	s := newSender()
	s.sendAway(0, plan.Lease{Site: east.Site, Share: 1, ForS: 4, Allowance: ample})
	r := s.begin(spec)
	s.reply(r, fleet.Admitted)
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, event.Progress{Model: &big, Tokens: 5})
	s.refuseAll(r)
	return s, r
}

func TestAMovedAnswerThatFindsNoRoomTriesAPeerBeforeItWaits(t *testing.T) {
	s, r := moveInFullPool(anywhere)
	require.Equal(t, []any{forwarding, east.Site, 5}, []any{r.State, r.Site(), r.Forward.Tokens})
	r.Forwarded(s.nowS, wire.Verdict{Refusal: fleet.RefusedBatch})
	s.refuseAll(r)
	require.Equal(t, pausing, r.State)

	s.nowS += 0.2
	r.Woke(s.nowS)
	s.refuseAll(r)
	require.Equal(t, forwarding, r.State, "a peer that was full is asked again")
	assert.True(t, newHost().host(south.Site, r.Forward).Proposal.Packed)

	_, pinned := moveInFullPool(attempt.Spec{PromptTokens: 100})
	assert.Equal(t, pausing, pinned.State)
}

func TestAnAnswerThatLeavesASilentPeerTriesNoOtherThatIsSilent(t *testing.T) {
	s := newSender()
	r := s.begin(anywhere)
	r.Forwarded(s.nowS, wire.Verdict{Model: big})
	s.nowS += wire.LeastPeerSilenceS - wire.PeerPingS
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: 5})
	assert.Equal(t, proposing, r.State)
}

// newSlowSender has an engine that can read 2,000 tokens again within the recovery gap, but not 6,000.
func newSlowSender() *site {
	s, slow := newSender(), bigInstance
	slow.Profile.PrefillTokensPerStep, slow.Profile.PerPromptTokenMs = 2048, 0.5
	s.SetRoster(plan.Roster{Numbering: 1}.Join(plan.Gate{Name: "gate-0", Instances: []plan.Instance{slow}}))
	return s
}

func TestAConversationTooLongToTakeBackLeavesLast(t *testing.T) {
	s := newSlowSender()
	leaves := func(promptTokens int, contextShare float32) bool {
		away := &plan.Away{Share: 1, ContextShare: contextShare, Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}
		s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{Away: map[fleet.Pool]*plan.Away{fleet.Large: away}}})
		return s.begin(attempt.Spec{PromptTokens: promptTokens, MayRunIn: fleet.Anywhere, Returning: true}).State == forwarding
	}
	assert.Equal(t, []bool{true, false, true}, []bool{leaves(2000, 0), leaves(6000, 0), leaves(6000, 1)})
}

func TestPromptsTooLongToTakeBackLeaveOnlyOnceAllOthersDo(t *testing.T) {
	for _, test := range []struct {
		tooLongShare, share float32
		short, long         float64
	}{
		{0.4, 0.3, 0.5, 0}, {0.4, 0.6, 1, 0}, {0.4, 0.8, 1, 0.5}, {0.4, 1, 1, 1},
		{0, 0.5, 0.5, 0}, {0, 1, 1, 1}, {1, 0.5, 1, 0.5},
	} {
		s := newSlowSender()
		away := &plan.Away{Share: test.share, TooLongShare: test.tooLongShare, Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}
		s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{Away: map[fleet.Pool]*plan.Away{fleet.Large: away}}})
		leaving := func(promptTokens int) (share float64) {
			for range 1000 {
				if s.begin(attempt.Spec{PromptTokens: promptTokens, MayRunIn: fleet.Anywhere}).State == forwarding {
					share += 0.001
				}
			}
			return share
		}
		assert.InDeltaSlice(t, []float64{test.short, test.long}, []float64{leaving(100), leaving(6000)}, 0.05, test)
	}
}
