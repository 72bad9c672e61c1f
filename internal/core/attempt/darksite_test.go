package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// leaseWith gives the router a lease, in a fresh plan in which the gates have a role.
func (s *site) leaseWith(role plan.Role) {
	s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{
		Numbering: s.roster.Numbering, Roles: []plan.Role{role, role, role},
		Away: map[fleet.Pool]*plan.Away{fleet.Large: {Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}},
	}})
}

func (s *site) silenceEveryGate(role plan.Role) {
	s.leaseWith(role)
	for _, member := range s.roster.Members {
		s.Avoid(s.nowS, wire.GateOf(&member), reach.NoReply)
	}
	for range int(5 / reach.TickS) {
		s.Reach.Tick()
	}
}

func TestARouterUsesAPeerWhenTheControllersHearNoGateEither(t *testing.T) {
	for role, site := range map[plan.Role]string{plan.Out: east.Site, plan.Open: ""} {
		s := newSender()
		s.silenceEveryGate(role)
		require.Equal(t, reach.CutOff, s.Reach.Position())
		assert.Equal(t, site, s.begin(anywhere).Site(), "a new request")

		repeat := anywhere
		repeat.Key, repeat.Repeated, repeat.Try = wire.Key{2}.WithPrivate(true), true, wire.Try{Call: 1, Number: 2}
		r := &request{Spec: repeat}
		r.Class = &fleet.DefaultClasses()[0]
		r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5, Handle: wire.NewHandle("gate-1", 7)})
		r.Unanswered(s.nowS, reach.NoReply)
		for r.State == pausing {
			r.Woke(s.nowS)
		}
		assert.Equal(t, site, r.Site(), "an answer whose client resumes")
		assert.Equal(t, site == "", r.End.Outcome == wire.Interrupted)
	}
}

// outOfServiceBeside plays a request at a site whose pool is cordoned, until peer returns false or the request ends.
func (s *site) outOfServiceBeside(r *request, peer func() (more bool)) {
	for more := true; more && r.State != ended; {
		switch r.State {
		case pausing:
			s.nowS += r.Wait.LeastS
			s.cordonBesideEast()
			r.Woke(s.nowS)
		case proposing:
			s.reply(r, fleet.RefusedClosed)
		default:
			more = peer()
		}
	}
}

func (s *site) cordonBesideEast() {
	s.Peers.LinkUp(east.Site, peerTripS)
	s.leaseWith(plan.Barred)
}

func TestAnAnswerWhosePoolIsOutOfServiceGoesOnAskingItsPeer(t *testing.T) {
	for name, c := range map[string]struct {
		fail  func(*site, *request)
		fullS float64
	}{
		"its link breaks": {fail: func(s *site, r *request) {
			r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkBroken}, event.Progress{Model: &big, Tokens: 5})
		}},
		"it gives up, and is then full": {fullS: 10, fail: func(s *site, r *request) {
			r.PeerEnded(s.nowS, wire.End{Outcome: wire.Interrupted}, event.Progress{Model: &big, Tokens: 5})
		}},
	} {
		s := newSender()
		s.cordonBesideEast()
		r := s.begin(anywhere)
		r.Forwarded(s.nowS, wire.Verdict{Model: big})
		for range 5 {
			r.Advanced(s.nowS)
			c.fail(s, r)
			failedS := s.nowS
			s.outOfServiceBeside(r, func() bool {
				full := s.nowS < failedS+c.fullS
				r.Forwarded(s.nowS, map[bool]wire.Verdict{true: {Refusal: fleet.RefusedPrefill}, false: {Model: big}}[full])
				return full
			})
			require.Equal(t, streaming, r.State, name)
			assert.Less(t, s.nowS-failedS, c.fullS+1.5, name)
		}
	}
}

func TestARequestThatKeepsFailingAtItsOnlyPeerEnds(t *testing.T) {
	for outcome, wantRuns := range map[wire.Outcome]int{wire.Interrupted: 3, wire.Rejected: 1} {
		s, runs := newSender(), 0
		s.cordonBesideEast()
		r := s.begin(anywhere)
		s.outOfServiceBeside(r, func() bool {
			r.Forwarded(s.nowS, wire.Verdict{Model: big})
			r.PeerEnded(s.nowS, wire.End{Outcome: outcome}, event.Progress{})
			runs++
			return runs < 10
		})
		assert.Equal(t, []any{ended, wantRuns}, []any{r.State, runs})
	}
}

func TestARepeatGoesToThePeerOfAPoolThatIsOutOfService(t *testing.T) {
	for mayRunIn, want := range map[fleet.Residency]state{fleet.Anywhere: forwarding, "": ended} {
		s := newSender()
		s.cordonBesideEast()
		r := s.begin(attempt.Spec{PromptTokens: 100, MayRunIn: mayRunIn, Key: wire.Key{2}.WithPrivate(true), Repeated: true})
		s.outOfServiceBeside(r, func() bool { return false })
		assert.Equal(t, want, r.State)
		assert.Equal(t, want == ended, r.End.Refused(), "one that may not leave learns of it at once")
	}
}

func TestAnAnswerMovesToACordonedInstanceIfNoOtherIsLeft(t *testing.T) {
	s := newSender()
	r := s.begin(attempt.Spec{PromptTokens: 100})
	s.reply(r, fleet.Admitted)
	s.cordonBesideEast()
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, event.Progress{Model: &big, Tokens: 5})
	for r.State == pausing {
		s.nowS += r.Wait.LeastS
		s.cordonBesideEast()
		r.Woke(s.nowS)
	}
	require.True(t, r.State == proposing || r.End.Outcome == wire.Interrupted)
	knownbug.Expect(t, "X9310", func(t knownbug.T) { assert.Equal(t, proposing, r.State) })
}
