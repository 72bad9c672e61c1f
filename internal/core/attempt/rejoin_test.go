package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// resetLink refuses the connections of an answer that cannot be continued, for a time, while the plan gives every gate one role.
func resetLink(cause fleet.Cause, try wire.Try, role plan.Role, forS float64) *request {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: wire.Key{2}.WithPrivate(true), Try: try})
	s.reply(r, fleet.Admitted)
	replan := func() {
		s.SetPlan(plan.Held{Plan: &plan.Plan{Numbering: 1, Roles: []plan.Role{role, role, role}}, MadeAtS: s.nowS})
	}
	replan()
	r.Failed(s.nowS, event.Failure{Cause: cause}, event.Progress{Model: &big, Tokens: 5, CannotContinue: true})
	s.missFor(r, forS, reach.DialRefused, replan)
	return r
}

// missFor has a request miss its gate for a time, and then join its run.
func (s *site) missFor(r *request, forS float64, found reach.Symptom, replan func()) {
	for healS := s.nowS + forS; r.State == attaching || r.State == pausing; {
		replan()
		switch {
		case r.State == pausing:
			s.nowS += r.Wait.LeastS
			r.Woke(s.nowS)
		case s.nowS < healS:
			r.Unanswered(s.nowS, found)
		default:
			r.Attached(s.nowS, wire.Attached{Fate: wire.Joined, Model: big})
		}
	}
}

func TestAnAnswerThatCannotMoveOutlivesABrokenLinkToASoundGate(t *testing.T) {
	named := wire.Try{Call: 1, Number: 1}
	for _, cause := range []fleet.Cause{fleet.CauseLinkBroken, fleet.CauseLinkSilent} {
		assert.Equal(t, streaming, resetLink(cause, wire.Try{}, plan.Open, 1.5).State)
		assert.Equal(t, wire.Interrupted, resetLink(cause, named, plan.Open, 1.5).End.Outcome)
		assert.Equal(t, wire.CannotContinue, resetLink(cause, named, plan.Out, 1.5).End.Outcome)
		assert.Equal(t, wire.CannotContinue, resetLink(cause, wire.Try{}, plan.Open, 60).End.Outcome)
	}
}

func TestAnAnswerThatCannotMoveOutlivesABrokenLinkAtAPeerOrWithNoController(t *testing.T) {
	h := newHost()
	h.SetPlan(plan.Held{MadeAtS: h.nowS, Plan: &plan.Plan{
		Numbering: 1, Roles: []plan.Role{plan.Open, plan.Open, plan.Open}, Hosted: plan.Hosted{fleet.Large: {south.Site: ample}},
	}})
	forward := newSender().begin(anywhere).Forward
	forward.Run = 7
	outlives := func(r *request) {
		h.reply(r, fleet.Admitted)
		r.Advanced(h.nowS)
		r.Failed(h.nowS, event.Failure{Cause: fleet.CauseLinkBroken}, event.Progress{Model: &big, Tokens: 5, CannotContinue: true})
		h.missFor(r, plan.StaleS+0.5, reach.DialRefused, func() {})
		assert.Equal(t, streaming, r.State)
	}
	outlives(h.host(south.Site, forward))
	outlives(h.begin(attempt.Spec{Key: wire.Key{2}.WithPrivate(true)})) // the plan is stale by now
}

func TestARepeatHasEveryGateOfALargePeerAskedForItsAnswer(t *testing.T) {
	const gates = 100
	s, h := newSender(), newSite(gates, 2)
	h.Peers.Trust(east, []fleet.Location{south})
	s.Peers.LinkDown(west.Site)
	r := s.begin(attempt.Spec{Key: wire.Key{1}, Repeated: true, MayRunIn: fleet.Anywhere})
	copyAt := wire.PlaceOf(reach.Gate{Name: "gate-1"})
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: keytable.Record{Run: 7, Finished: true, Copies: wire.HomeCopies, Place: copyAt}})
	for r.State == attaching {
		r.Attached(s.nowS, wire.Attached{Fate: wire.Lost})
	}
	asked := map[reach.Gate]bool{}
	for r.State == forwarding {
		guest := h.host(south.Site, r.Forward)
		for guest.State == attaching {
			asked[guest.Gate] = true
			guest.Attached(h.nowS, wire.Attached{Fate: wire.Void})
		}
		verdict, _ := guest.TakeVerdict()
		r.Forwarded(s.nowS, verdict)
	}
	assert.Len(t, asked, gates)
}

func TestAnAnswerThatCannotMoveOutlivesAPauseOfItsGate(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: wire.Key{2}.WithPrivate(true)})
	s.reply(r, fleet.Admitted)
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: 5, CannotContinue: true})
	s.missFor(r, 5, reach.NoReply, func() {}) // no plan has the gate at work
	assert.Equal(t, streaming, r.State)
}

func TestARepeatWaitsForThePeerThatMadeItsAnswerOnceTheCopyAtHomeIsLost(t *testing.T) {
	tried := 0
	for seed := range uint64(20) {
		w := newWorld(seed, 3).withPeers()
		w.addClient(0, false)
		if w.play(100); w.seen["copied"] == 0 {
			continue
		}
		for _, g := range w.gates {
			if g.atPeer {
				w.pause(&g.process, 15)
			} else {
				nodeFaults[gateRestarts].strike(w, g, nil, 0.1)
			}
		}
		repeat := w.addClient(3, false)
		w.play(100)
		require.True(t, repeat.completed(), story{seed, w})
		tried++
	}
	assert.Greater(t, tried, 10)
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
	r := s.begin(attempt.Spec{Key: wire.Key{1}})
	s.reply(r, fleet.Admitted)
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: keytable.Record{Run: r.Op.Run, Turn: 1}})
	r.Finish(s.nowS, event.Progress{})
	told := 0
	for range keytable.LeaseS {
		s.nowS++
		r.Consulted(s.nowS, keytable.Result{})
		if r.Woke(s.nowS); r.prolonged != nil {
			assert.Equal(t, action.ProlongText{Gate: r.Source.Gate, Run: r.Source.Run}, *r.prolonged)
			r.prolonged = nil
			told++
		}
	}
	assert.Equal(t, 5, told)
}

// repeatWithPeersDown repeats an answer that cannot move, at a router whose link to the east comes back after a time.
func repeatWithPeersDown(mayRunIn fleet.Residency, try wire.Try, downS float64) (r *request, tookS float64) {
	s := newSender()
	s.Peers.LinkDown(east.Site)
	s.Peers.LinkDown(west.Site)
	r = &request{Spec: anywhere}
	r.Class, r.Key, r.Seal, r.MayRunIn, r.Try = &fleet.DefaultClasses()[0], wire.Key{2}.WithPrivate(true), 1, mayRunIn, try
	beganS := s.nowS
	r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5, CannotContinue: true, Handle: wire.NewHandle("afar", 7)})
	for r.State == pausing {
		if s.nowS += r.Wait.LeastS; s.nowS >= beganS+downS {
			s.Peers.LinkUp(east.Site, 0.02)
		}
		r.Woke(s.nowS)
	}
	return r, s.nowS - beganS
}

// A router that wakes from a pause finds its links to peers down.
func TestARepeatThatCannotMoveWaitsForALinkToItsPeer(t *testing.T) {
	found, _ := repeatWithPeersDown(fleet.Anywhere, wire.Try{}, 0.5)
	assert.Equal(t, east.Site, found.Site())

	lost, tookS := repeatWithPeersDown(fleet.Anywhere, wire.Try{}, 60)
	assert.Equal(t, wire.CannotContinue, lost.End.Outcome)
	assert.Less(t, tookS, 2.5)

	pinned, tookS := repeatWithPeersDown(fleet.InSite, wire.Try{}, 0.5)
	assert.Equal(t, wire.CannotContinue, pinned.End.Outcome)
	assert.Zero(t, tookS)
}

func TestARouterThatReachesNoPeerLetsAClientSeekItsRunAtAnother(t *testing.T) {
	r, _ := repeatWithPeersDown(fleet.Anywhere, wire.Try{Call: 1, Number: 2}, 60)
	knownbug.Expect(t, "X10014", func(t knownbug.T) { assert.Equal(t, wire.Interrupted, r.End.Outcome) })
}
