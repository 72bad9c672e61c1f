package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func (s *site) hear(ticks int, roundTripS float64) {
	for range ticks {
		for i := range 3 {
			s.Ponged(s.nowS, reach.Gate{Name: fmt.Sprint("gate-", i)}, roundTripS)
		}
		s.Reach.Tick()
	}
}

func TestTheNetworkIsTakenFromTheTimeLeft(t *testing.T) {
	s := newSite(3, 1)
	s.hear(5, 0.001)
	nearS := s.begin(attempt.Spec{}).Proposal.FirstLeftS
	assert.InDelta(t, nearS-0.3, s.begin(attempt.Spec{WaitedS: 0.3}).Proposal.FirstLeftS, 1e-9, "so is the wait at a busy router")

	s.hear(5, 0.2)
	r := s.begin(attempt.Spec{})
	assert.Equal(t, wire.Busy, r.End.Outcome, "it may be a queue")
	assert.Equal(t, fleet.RefusedNetwork, r.End.Refusal)

	s.hear(25, 0.2)
	r = s.begin(attempt.Spec{Key: wire.Key{1}})
	require.Equal(t, proposing, r.State, "it is distance")
	assert.InDelta(t, r.Class.FirstS-3*0.2, r.Proposal.FirstLeftS, 1e-6)

	r = s.begin(attempt.Spec{})
	for r.State == proposing {
		s.reply(r, fleet.RefusedPrefill)
	}
	assert.Equal(t, wire.Busy, r.End.Outcome, "a nearer router would have more time")
}

func TestLatenessIsJudgedAtTheClient(t *testing.T) {
	type delivery struct {
		atS, queueS float64
		tokens      int
	}
	for name, c := range map[string]struct {
		waitedS    float64
		held       bool
		deliveries []delivery
		late       uint32
	}{
		"on time":            {0, false, []delivery{{0.9, 0, 1}, {1.04, 0, 2}}, 0},
		"in the queue":       {0, false, []delivery{{0.9, 0.3, 1}}, 1},
		"at another router":  {0.2, false, []delivery{{0.9, 0, 1}}, 1},
		"by its pace":        {0, false, []delivery{{0.9, 0, 1}, {1.1, 0, 9}}, 1},
		"by a gap":           {0, false, []delivery{{0.1, 0, 100}, {1.2, 0, 101}}, 1},
		"withheld and whole": {0, true, []delivery{{0.1, 0, 1}, {5, 0, 100}}, 0},
	} {
		s := newSite(1, 1)
		r := s.begin(attempt.Spec{WaitedS: c.waitedS})
		s.reply(r, fleet.Admitted)
		for _, d := range c.deliveries {
			r.Delivered(s.nowS+d.atS, d.queueS, d.tokens, 0, c.held)
		}
		r.Finished()
		assert.Equal(t, c.late, s.Tally.Late, name)
	}
}

func TestAMovedAnswerIsLateIfItsGapPassesTheRecoveryGap(t *testing.T) {
	for gapS, late := range map[float64]uint32{fleet.RecoveryGapS - 0.1: 0, fleet.RecoveryGapS + 0.1: 1} {
		s := newSite(2, 1)
		r := s.begin(attempt.Spec{})
		s.reply(r, fleet.Admitted)
		r.Delivered(s.nowS+0.1, 0, 1, 0, false)
		r.Failed(s.nowS+0.2, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: 1})
		r.Delivered(s.nowS+0.1+gapS, 0, 2, 0, false)
		r.Finished()
		assert.Equal(t, late, s.Tally.Late, "after a gap of %v s", gapS)
	}
}

func TestANewRequestPassesOverGatesThatLosePackets(t *testing.T) {
	lossy := &wire.Reply{Model: big, Loss: reach.LossReport{Gate: true}}
	proposalsUntilRun := func(s *site) (proposals int) {
		r := s.begin(attempt.Spec{})
		for ; r.State == proposing; proposals++ {
			r.Replied(s.nowS, lossy)
		}
		require.Equal(t, streaming, r.State, "loss refuses nobody")
		return proposals
	}
	s := newSite(20, 1)
	r := s.begin(attempt.Spec{})
	first := r.Gate
	r.Replied(s.nowS, lossy)
	assert.False(t, r.Reserved())
	s.reply(r, fleet.Admitted)
	assert.Equal(t, streaming, r.State)
	assert.NotEqual(t, first, r.Gate)

	assert.Equal(t, 2, proposalsUntilRun(newSite(1, 1)), "there is no other")
	assert.Equal(t, 4, proposalsUntilRun(s))
	s.Reach.Tick()
	assert.Equal(t, 1, proposalsUntilRun(s), "no gate is better")
}

func TestARouterIsDistantOnlyForTroubleThatItsGatesShare(t *testing.T) {
	s := newSite(20, 1)
	gate := func(i int) reach.Gate { return reach.Gate{Name: fmt.Sprint("gate-", i)} }
	for range 20 {
		s.hear(1, 0.001)
		s.Ponged(s.nowS, gate(19), 0.2)
		assert.False(t, s.Reach.Distant(), "one far gate")
	}
	for i := range 20 {
		s.Reach.Told(gate(i), reach.LossReport{Link: reach.Clean})
	}
	for i := range 10 {
		assert.False(t, s.Reach.Distant(), "%d links lose packets", i)
		s.Reach.Told(gate(i), reach.LossReport{Link: reach.Losing})
		s.Reach.Tick()
	}
	assert.True(t, s.Reach.Distant())
}

func TestANewRequestPassesOverAGateThatIsFarSlowerToReachThanTheRest(t *testing.T) {
	for tookS, want := range map[float64]state{0.05: streaming, 0.14: proposing} {
		s := newSite(20, 1)
		s.hear(10, 0.001)
		r := s.begin(attempt.Spec{PromptTokens: 100})
		s.nowS += tookS
		s.reply(r, fleet.Admitted)
		assert.Equal(t, want, r.State, "after %v s", tookS)
	}
}

func TestFarGatesAreLeftAloneUntilPingsFindThemNear(t *testing.T) {
	s := newSite(20, 1)
	far := func(gate reach.Gate) bool { return len(gate.Name) > len("gate-9") }
	pass := func(ticks int, farS float64) {
		for range ticks {
			s.nowS += reach.TickS
			for _, gate := range s.Reach.Tick() {
				tripS := 0.001
				if far(gate) {
					tripS = farS
				}
				if tripS > s.PingWait(gate).LeastS {
					s.Avoid(s.nowS, gate, reach.NoReply)
				}
				s.Ponged(s.nowS, gate, tripS)
			}
		}
	}
	askedFar := func() (count int) {
		for range 20 {
			if far(s.begin(attempt.Spec{}).Gate) {
				count++
			}
		}
		return count
	}
	pass(20, 0.001)
	pass(50, 0.3)
	for range 10 {
		pass(10, 0.3)
		assert.Zero(t, askedFar())
		assert.Zero(t, s.Reach.Down())
		assert.False(t, s.Reach.Distant(), "no other router is nearer")
	}
	pass(40, 0.001)
	assert.Positive(t, askedFar())
}

func TestALateAnswerCountsThoughItsClientGivesUp(t *testing.T) {
	s := newSite(1, 1)
	r := s.begin(attempt.Spec{UnreadS: 2})
	s.reply(r, fleet.Admitted)
	r.Delivered(s.nowS+0.1, 0, 1, 0, false)
	r.Delivered(s.nowS+0.3, 0, 11, 0, false)
	r.Cancel()

	served := s.Report().Served[r.Class.Name]
	assert.EqualValues(t, 1, served.Late)
	require.Len(t, served.Timings, 1)
	assert.InDelta(t, 2.1, served.Timings[0].FirstTokenS, 1e-3, "the time that it lay unread counts")
	assert.InDelta(t, 0.02, served.Timings[0].PerTokenS, 1e-4)
}
