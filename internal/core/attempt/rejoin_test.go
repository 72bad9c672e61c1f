package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// resetLink refuses a stranded answer's connections for a time, while the plan gives every gate one role.
func resetLink(cause fleet.Cause, try attempt.Try, role plan.Role, forS float64) *attempt.Request {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: attempt.Key{2}.WithPrivate(true), Try: try})
	s.reply(r, fleet.Admitted)
	replan := func() {
		s.SetPlan(plan.Held{Plan: &plan.Plan{Numbering: 1, Roles: []plan.Role{role, role, role}}, MadeAtS: s.nowS})
	}
	replan()
	r.Failed(s.nowS, attempt.Failure{Cause: cause}, attempt.Progress{Model: &big, Tokens: 5, Stranded: true})
	for healS := s.nowS + forS; r.State == attempt.Attaching || r.State == attempt.Pausing; {
		replan()
		switch {
		case r.State == attempt.Pausing:
			s.nowS += r.Wait.LeastS
			r.Woke(s.nowS)
		case s.nowS < healS:
			r.Unanswered(s.nowS, reach.DialRefused)
		default:
			r.Attached(s.nowS, attempt.Attached{Fate: attempt.Joined, Model: big})
		}
	}
	return r
}

func TestAnAnswerThatCannotMoveOutlivesABrokenLinkToASoundGate(t *testing.T) {
	named := attempt.Try{Call: 1, Number: 1}
	for _, cause := range []fleet.Cause{fleet.CauseLinkBroken, fleet.CauseLinkSilent} {
		assert.Equal(t, attempt.Streaming, resetLink(cause, attempt.Try{}, plan.Open, 1.5).State)
		assert.Equal(t, attempt.Interrupted, resetLink(cause, named, plan.Open, 1.5).End.Outcome)
		assert.Equal(t, attempt.Stranded, resetLink(cause, named, plan.Out, 1.5).End.Outcome)
		assert.Equal(t, attempt.Stranded, resetLink(cause, attempt.Try{}, plan.Open, 60).End.Outcome)
	}
}

func TestARepeatFindsItsAnswerAtThePeerOnceTheCopyAtHomeIsLost(t *testing.T) {
	tried := 0
	for seed := range uint64(20) {
		w := newWorld(seed, 3).withPeers()
		first := w.addClient(0, false)
		w.play(100)
		if w.seen["copied"] == 0 {
			continue
		}
		for _, g := range w.gates[:3] {
			nodeFaults[gateRestarts].strike(w, g, nil, 0.1)
		}
		repeat := w.addClient(3, false)
		w.play(100)
		require.True(t, repeat.completed(), story{seed, w})
		require.Equal(t, first.text, repeat.text)
		tried++
	}
	assert.Greater(t, tried, 10)
}

func TestAnAnswerThatWaitsToFinishHasItsTextProlonged(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: attempt.Key{1}})
	s.reply(r, fleet.Admitted)
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: keytable.Record{Run: r.Op.Run, Turn: 1}})
	r.Finish(s.nowS, attempt.Progress{})
	told := 0
	for range keytable.LeaseS {
		s.nowS++
		if gate, due := r.Keeper(s.nowS); due {
			assert.Equal(t, r.Source.Gate, gate)
			told++
		}
	}
	assert.Equal(t, 5, told)
}
