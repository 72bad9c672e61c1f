package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/acquire"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func (s *site) wake(r *request) {
	s.nowS += r.Wait.LeastS
	r.Woke(s.nowS)
}

func TestAFirstRoundIsAsWideAsDeclinesMakeNecessary(t *testing.T) {
	s := newSite(200, 1)
	after := func(refusal fleet.Refusal) (width int) {
		for range 100 {
			s.nowS += 10 // so that no instance still seems full
			r := s.begin(attempt.Spec{PromptTokens: 100})
			width = len(r.open)
			s.reply(r, refusal)
			r.Cancel()
		}
		return width
	}
	assert.Equal(t, 1, after(fleet.Admitted))
	assert.Equal(t, 3, after(fleet.RefusedPrefill))
	assert.Equal(t, 1, after(fleet.Admitted))
}

func TestARequestCommitsToTheFirstInOrderThatAcceptsWithinItsRound(t *testing.T) {
	for name, c := range map[string]struct {
		settle func(s *site, r *request)
		taken  int
	}{
		"the better accepts too": {func(s *site, r *request) { s.reply(r, fleet.Admitted) }, 0},
		"the better declines":    {func(s *site, r *request) { s.reply(r, fleet.RefusedMemory) }, 1},
		"the better is silent":   {(*site).wake, 1},
	} {
		s := newSite(200, 1)
		r := s.begin(attempt.Spec{PromptTokens: 100})
		s.reply(r, fleet.RefusedPrefill)
		round := r.unreplied()
		require.Len(t, round, 2)
		r.turnTo(round[1])
		s.reply(r, fleet.Admitted)
		require.Equal(t, proposing, r.State, name)
		c.settle(s, r)
		require.Equal(t, streaming, r.State, name)
		assert.Equal(t, []*proposal{round[c.taken]}, r.open, "%s: the others are closed", name)
		assert.Equal(t, round[c.taken].ID, r.Relay.Reserved, name)
		assert.Equal(t, 2, r.Status().Search.Rounds, name)
		assert.Equal(t, 3, r.Status().Search.Proposals, name)
	}
}

func TestASilentGateCostsOneRoundAndIsThenPinged(t *testing.T) {
	s := newSite(200, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	silent, fromS := r.Gate, s.nowS
	s.wake(r)
	r.turnTo(r.unreplied()[1])
	s.reply(r, fleet.Admitted)
	require.Equal(t, streaming, r.State)
	assert.Less(t, s.nowS-fromS, reach.PromptS/5)
	assert.Equal(t, acquire.Cost{Rounds: 2, Proposals: 2}, r.Status().Search)
	assert.Zero(t, s.Reach.Down(), "one round's silence proves nothing")
	assert.Equal(t, []reach.Gate{silent}, s.Reach.Tick())
}

func TestASlowNetworkGetsFewProposalsAndTheFirstIsStillTaken(t *testing.T) {
	s := newSite(200, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	first := r.open[0]
	for untilS := s.nowS + 0.9*reach.PromptS; s.nowS+r.Wait.LeastS < untilS; {
		s.wake(r)
	}
	assert.LessOrEqual(t, len(r.open), 7)
	s.reply(r, fleet.Admitted)
	assert.Equal(t, first.ID, r.Relay.Reserved)
}

func TestNoLastResortIsAskedAndNoRequestRefusedWhileAGateMayStillAccept(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	slow := r.open[0]
	for untilS := s.nowS + 0.6*reach.PromptS; s.nowS+r.Wait.LeastS < untilS; s.wake(r) {
		for _, p := range r.unreplied()[1:] {
			require.False(t, p.Proposal.LastResort)
			r.turnTo(p)
			s.reply(r, fleet.RefusedMemory)
		}
	}
	require.Equal(t, []*proposal{slow}, r.open)
	r.Replied(s.nowS, &wire.Reply{Run: 9, Model: big})
	assert.Equal(t, streaming, r.State)
}

func TestALossyGateIsPassedOverWithoutWideningAnyRound(t *testing.T) {
	s := newSite(200, 1)
	for range 100 {
		s.nowS += 10
		r := s.begin(attempt.Spec{PromptTokens: 100})
		r.Replied(s.nowS, &wire.Reply{Model: big, Loss: reach.LossReport{Gate: true}})
		s.reply(r, fleet.Admitted)
		require.Equal(t, acquire.Cost{Rounds: 2, Proposals: 2}, r.Status().Search)
	}
}

// stalling is a router whose awake clock has missed stalledS.
type stalling struct {
	*site
	stalledS float64
}

func (s *stalling) AwakeS() float64 { return s.nowS - s.stalledS }

func TestAReplyIsPassedOverIfItsGateLagsButNotIfItsRouterStalled(t *testing.T) {
	for stalledS, want := range map[float64]state{0: proposing, 0.14: streaming} {
		s := &stalling{site: newSite(200, 1)}
		s.Senses = s
		r := s.begin(attempt.Spec{PromptTokens: 100})
		s.nowS, s.stalledS = s.nowS+0.145, stalledS
		s.reply(r, fleet.Admitted)
		assert.Equal(t, want, r.State, "after a stall of %g s", stalledS)
	}
}

// homePlacer offers one instance, as the home of a long context.
type homePlacer struct{ onePlacer }

func (p *homePlacer) Begin(float64, place.Request) local.Search { return p }
func (p *homePlacer) Next(float64) (place.Candidate, bool) {
	return place.Candidate{Member: p.member, Home: true, Keep: true}, true
}

func TestALongContextStaysAtAHomeThatLosesPackets(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100, Placer: &homePlacer{onePlacer{member: &s.roster.Members[0]}}})
	r.Replied(s.nowS, &wire.Reply{Model: big, Loss: reach.LossReport{Gate: true}})
	assert.Equal(t, streaming, r.State)
}
