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
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/profiles"
)

var (
	south = fleet.Location{Site: "south-1", Area: "south"}
	east  = fleet.Location{Site: "east-1", Area: "east"}
	west  = fleet.Location{Site: "west-1", Area: "west"}

	anywhere = attempt.Spec{PromptTokens: 100, MayRunIn: fleet.Anywhere}
)

// ample is an allowance that no test uses up.
var ample = plan.Allowance{NewS: 1e9, MovedS: 1e9}

const peerTripS = 0.04

func (s *site) sendAway(share float32, leases ...plan.Lease) {
	s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{Away: map[fleet.Pool]*plan.Away{fleet.Large: {Share: share, Leases: leases}}}})
}

// newSender is a router in the south, whose plan sends away all that may go.
func newSender() *site {
	s := newSite(3, 1)
	s.Peers.Trust(south, []fleet.Location{east, west})
	s.Peers.LinkUp(east.Site, peerTripS)
	s.Peers.LinkUp(west.Site, peerTripS)
	s.sendAway(1, plan.Lease{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}, plan.Lease{Site: west.Site, Share: 1, ForS: 4, Allowance: ample})
	return s
}

// newHost is a router in the east, whose plan has room for the south.
func newHost() *site {
	s := newSite(3, 2)
	s.Peers.Trust(east, []fleet.Location{south, west})
	s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{Hosted: plan.Hosted{fleet.Large: {south.Site: ample}}}})
	return s
}

func (s *site) host(from string, f wire.Forward) *request {
	r := &request{}
	r.BeginGuest(s.nowS, s.Router, from, fleet.DefaultClasses().Named(f.Class), &f)
	return r
}

// destinations gives the site of each of many conversations, which is empty for home.
func (s *site) destinations() (sites []string, counts map[string]int) {
	counts = map[string]int{}
	for conversation := range uint64(2000) {
		spec := anywhere
		spec.Conversation = conversation + 1
		site := s.begin(spec).Site()
		sites = append(sites, site)
		counts[site]++
	}
	return sites, counts
}

func TestOnlyAKeyThatAllowsItLeavesItsSite(t *testing.T) {
	s := newSender()
	for _, residency := range []fleet.Residency{"", fleet.InSite, fleet.InArea, "elsewhere"} {
		assert.Equal(t, proposing, s.begin(attempt.Spec{MayRunIn: residency}).State, residency)
	}
	assert.Equal(t, consulting, s.begin(attempt.Spec{MayRunIn: fleet.Anywhere, Key: wire.Key{1}}).State, "a caller's key is claimed first")
	assert.Equal(t, forwarding, s.begin(attempt.Spec{MayRunIn: fleet.Anywhere, Key: wire.Key{1}.WithPrivate(true)}).State)
}

func TestConversationsLeaveWholeAndWithinTheLeases(t *testing.T) {
	s := newSender()
	s.sendAway(0.6, plan.Lease{Site: east.Site, Share: 0.5, ForS: 4, Allowance: ample}, plan.Lease{Site: west.Site, Share: 0.25, ForS: 2, Allowance: ample})
	before, counts := s.destinations()
	assert.InDeltaMapValues(t, map[string]int{"": 800, east.Site: 800, west.Site: 400}, counts, 70)

	s.nowS += 3
	s.Peers.LinkUp(east.Site, peerTripS)
	s.Peers.LinkUp(west.Site, peerTripS)
	after, counts := s.destinations()
	assert.InDeltaMapValues(t, map[string]int{"": 1000, east.Site: 1000}, counts, 70, "one lease has ended, and the other is not overdrawn")
	for at, site := range after {
		assert.False(t, site != "" && before[at] == "", "no conversation that was at home has left")
	}
	s.nowS += 2
	s.Peers.LinkUp(east.Site, peerTripS)
	_, counts = s.destinations()
	assert.Len(t, counts, 1)
}

func TestALinkThatIsDownFarOrLosingPacketsGetsNothing(t *testing.T) {
	for name, spoil := range map[string]func(*site){
		"down": func(s *site) { s.Peers.LinkDown(west.Site) },
		"lossy": func(s *site) {
			s.pingPeers(peerTripS + 0.2)
			s.pingPeers(peerTripS + 0.2)
		},
		"far": func(s *site) {
			for range 200 {
				s.Peers.LinkUp(west.Site, 0.5)
			}
		},
	} {
		s := newSender()
		spoil(s)
		_, counts := s.destinations()
		assert.Equal(t, map[string]int{east.Site: 2000}, counts, name)
	}
}

func TestARequestRunsAtAPeerAfterOneRoundTrip(t *testing.T) {
	s, h := newSender(), newHost()
	r := s.begin(anywhere)
	assert.Greater(t, r.Wait.MostS, peerTripS+r.Forward.DecideS, "so that only a fault can leave it in doubt")
	guest := h.host(south.Site, r.Forward)
	_, due := guest.TakeVerdict()
	require.False(t, due)
	assert.Less(t, guest.Proposal.FirstLeftS, 1.015-peerTripS)
	h.reply(guest, fleet.Admitted)
	verdict, due := guest.TakeVerdict()
	require.True(t, due)
	r.Forwarded(s.nowS+peerTripS, verdict)
	assert.Equal(t, []any{streaming, big, true, false}, []any{r.State, r.Source.Model, r.Accepted(), r.Reserved()})
	assert.Equal(t, report.Left, s.Report().Fleet.Arrivals[0].Where)
	assert.Equal(t, report.Guest, h.Report().Fleet.Arrivals[0].Where)
}

func TestADeclinedRequestStartsAtHomeWithTheTimeThatIsLeft(t *testing.T) {
	s, h := newSender(), newHost()
	r := s.begin(anywhere)
	guest := h.host(south.Site, r.Forward)
	h.nowS += r.Forward.DecideS + 0.01
	h.reply(guest, fleet.Admitted)
	verdict, _ := guest.TakeVerdict()
	assert.Equal(t, []any{ended, false}, []any{guest.State, guest.Reserved()}, "its first router may have stopped waiting")
	assert.Zero(t, h.Report().Refused, "no client was refused")

	r.Forwarded(s.nowS+0.3, verdict)
	assert.Equal(t, []any{proposing, "", false}, []any{r.State, r.Site(), r.Accepted()})
	assert.InDelta(t, 0.7, r.Proposal.FirstLeftS, 0.03)
}

func TestARequestWithNoVerdictIsNeverRefused(t *testing.T) {
	s := newSender()
	r := s.begin(anywhere)
	s.nowS += r.Wait.MostS
	r.Unanswered(s.nowS, reach.NoReply)
	require.Equal(t, proposing, r.State)
	assert.Less(t, r.Proposal.FirstLeftS, 0.6, "it keeps its own target")
	for r.State == proposing {
		s.reply(r, fleet.RefusedBatch)
	}
	assert.Equal(t, pausing, r.State)
}

func TestAnAnswerMovesFromADeadPeerToAnotherAndThenHome(t *testing.T) {
	s := newSender()
	r, sites := s.begin(anywhere), map[string]bool{}
	for tokens := 10; r.State == forwarding; tokens += 10 {
		sites[r.Site()] = true
		assert.Equal(t, []any{tokens > 10, tokens - 10}, []any{r.Forward.Moved, r.Forward.Tokens})
		r.Forwarded(s.nowS, wire.Verdict{Model: big})
		r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: tokens})
	}
	assert.Len(t, sites, 2)
	assert.Equal(t, []any{proposing, 20, &big}, []any{r.State, r.Proposal.Generated, r.Proposal.Only})
}

func TestAReceiverChecksEverythingAgain(t *testing.T) {
	for reason, spoil := range map[string]func(from *string, f *wire.Forward, h *site){
		"does not list":    func(from *string, _ *wire.Forward, _ *site) { *from = "north-1" },
		"grants west-1 no": func(from *string, _ *wire.Forward, _ *site) { *from = west.Site },
		"grants south-1":   func(_ *string, _ *wire.Forward, h *site) { h.nowS += plan.StaleS + 1 },
		"may_run_in":       func(_ *string, f *wire.Forward, _ *site) { f.MayRunIn = fleet.InArea },
		"no class":         func(_ *string, f *wire.Forward, _ *site) { f.Class = "coder" },
		"adapter":          func(_ *string, f *wire.Forward, _ *site) { f.Adapter = "legal" },
		"negative":         func(_ *string, f *wire.Forward, _ *site) { f.Tokens = -1 },
		"laxer":            func(_ *string, f *wire.Forward, _ *site) { f.PerTokenMs = 20 },
		"context":          func(_ *string, f *wire.Forward, _ *site) { f.PromptTokens = 9000 },
		"same model":       func(_ *string, f *wire.Forward, _ *site) { f.Models[0].Name = "other" },
		"and revision":     func(_ *string, f *wire.Forward, _ *site) { f.Models[0].Revision = "v2" },
	} {
		from, f, h := south.Site, newSender().begin(anywhere).Forward, newHost()
		spoil(&from, &f, h)
		guest := h.host(from, f)
		verdict, _ := guest.TakeVerdict()
		assert.Equal(t, ended, guest.State, reason)
		assert.NotEqual(t, fleet.Admitted, verdict.Refusal, reason)
		assert.Contains(t, verdict.Reason, reason)
	}
}

func TestAGuestGoesNoFurtherAndWaitsForNoRoom(t *testing.T) {
	h := newHost()
	h.Peers.LinkUp(west.Site, peerTripS)
	away := map[fleet.Pool]*plan.Away{fleet.Large: {Share: 1, Leases: []plan.Lease{{Site: west.Site, Share: 1, ForS: 4, Allowance: ample}}}}
	h.SetPlan(plan.Held{MadeAtS: h.nowS, Plan: &plan.Plan{Hosted: plan.Hosted{fleet.Large: {south.Site: ample}}, Away: away}})
	guest := h.host(south.Site, newSender().begin(anywhere).Forward)
	require.Equal(t, proposing, guest.State)
	h.reply(guest, fleet.Admitted)
	guest.Failed(h.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, event.Progress{Model: &big, Tokens: 5})
	for guest.State == proposing {
		h.reply(guest, fleet.RefusedBatch)
	}
	assert.Equal(t, []any{ended, wire.Interrupted}, []any{guest.State, guest.End.Outcome})
}

func TestATrimMovesOnlyShortNewPromptsAndSoonLapses(t *testing.T) {
	s := newSlowSender()
	away := &plan.Away{Share: 1, Trim: plan.Trim{Share: -1}, Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}
	s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{Away: map[fleet.Pool]*plan.Away{fleet.Large: away}}})
	turn, long := anywhere, anywhere
	turn.Returning, long.PromptTokens = true, 15_000
	assert.Equal(t, []string{"", east.Site, east.Site}, []string{s.begin(anywhere).Site(), s.begin(turn).Site(), s.begin(long).Site()})

	s.nowS++
	s.Peers.LinkUp(east.Site, peerTripS)
	assert.Equal(t, east.Site, s.begin(anywhere).Site())
}

func TestASiteThatIsWellOverItsTargetSendsEvenTheLongestPromptsAway(t *testing.T) {
	for over, want := range map[bool]string{false: "", true: east.Site} {
		s := newSlowSender()
		away := &plan.Away{Share: 0.5, Trim: plan.Trim{Over: over}, Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}
		s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{Away: map[fleet.Pool]*plan.Away{fleet.Large: away}}})
		assert.Equal(t, want, s.begin(attempt.Spec{PromptTokens: 60_000, MayRunIn: fleet.Anywhere}).Site())
	}
}

func TestMovedAnswersGoToTheReservesOfASiteThatSendsAllItCan(t *testing.T) {
	moved := func(share float32) (away int) {
		s := newSender()
		for range 100 {
			s.sendAway(1, plan.Lease{Site: east.Site, Share: 1, ForS: 4, Allowance: ample})
			r := s.begin(anywhere)
			r.Forwarded(s.nowS, wire.Verdict{Model: big})
			s.sendAway(share, plan.Lease{Site: west.Site, Share: 0.5, ForS: 4, Allowance: ample})
			if r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: 10}); r.Site() == west.Site && r.State == forwarding {
				away++
			}
		}
		return away
	}
	assert.Equal(t, 100, moved(1))
	assert.InDelta(t, 25, moved(0.25), 15, "a site that needs no more sent away takes its share home")
}

func TestAnAnswerThatWasWithholdingACallComesHomeWithTimeToSpare(t *testing.T) {
	for tools, wantS := range map[bool]float64{true: 1.9, false: 0.3} {
		s, spec := newSender(), anywhere
		s.sendAway(1, plan.Lease{Site: east.Site, Share: 1, ForS: 4, Allowance: ample})
		spec.Traits.Tools = tools
		r := s.begin(spec)
		r.Forwarded(s.nowS, wire.Verdict{Model: big})
		s.nowS += 2.7
		r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: 10})
		assert.InDelta(t, wantS, r.Proposal.FirstLeftS, 0.05)
	}
}

func TestAContextThatIsTooLongForTheGapLeavesFirstOnceAllPeersAreSilent(t *testing.T) {
	s := newSender()
	r := s.begin(anywhere)
	r.Forwarded(s.nowS, wire.Verdict{Model: big})
	r.Need.Profile = new(profiles.Larkspur(fleet.Large))
	patienceS := func() float64 { return r.Need.PeerSilenceS(s.nowS, 60_000, s.nowS > s.Peers.AllSilentS()) }
	s.nowS += 0.3
	assert.InDelta(t, wire.UrgentPeerSilenceS, patienceS(), 0)
	s.Peers.LinkUp(west.Site, peerTripS)
	assert.Greater(t, patienceS(), wire.LeastPeerSilenceS, "one link may only have lost a packet twice")
}

func TestShortContextsComeHomeFirstIfTheSiteCannotReadThemAllInTime(t *testing.T) {
	for _, overdrawn := range []bool{false, true} {
		s := newSender()
		s.Plan().Plan.Away[fleet.Large].Overdrawn = overdrawn
		r := s.begin(anywhere)
		r.Forwarded(s.nowS, wire.Verdict{Model: big})
		r.Need.Profile = new(profiles.Larkspur(fleet.Large))
		r.Need.ContextTokens = 15_000
		shortFirst := func(allSilent bool) bool {
			return r.Need.PeerSilenceS(s.nowS, 500, allSilent) < r.Need.PeerSilenceS(s.nowS, 15_000, allSilent)
		}
		assert.Equal(t, overdrawn, shortFirst(true))
		assert.False(t, shortFirst(false), "other peers read what one has lost")
		assert.InDelta(t, wire.UrgentPeerSilenceS, r.Need.PeerSilenceS(s.nowS, 60_000, true), 0, "it needs an empty instance")
	}
}

func TestALastingAnswerLeavesASilentLinkBeforeOtherShortContexts(t *testing.T) {
	s := newSender()
	r := s.begin(anywhere)
	r.Forwarded(s.nowS, wire.Verdict{Model: big})
	assert.Greater(t, r.Need.PeerSilenceS(s.nowS, 500, false), wire.LeastPeerSilenceS+0.2)
	assert.InDelta(t, wire.LeastPeerSilenceS, r.Need.PeerSilenceS(s.nowS, 2500, false), 0)
}

// A gate that kept its slack for such an answer would refuse new requests, and then give the slack to the next answer of the surge.
func TestALateAnswerHasNoSlackKeptForItInASurge(t *testing.T) {
	for _, peersLost := range []bool{true, false} {
		s := newSender()
		s.sendAway(1, plan.Lease{Site: east.Site, Share: 1, ForS: 4, Allowance: ample})
		r := s.begin(anywhere)
		r.Forwarded(s.nowS, wire.Verdict{Model: big})
		s.nowS += 3
		s.Peers.LinkUp(east.Site, peerTripS)
		if s.nowS += 0.6; !peersLost {
			s.Peers.LinkUp(west.Site, peerTripS)
		}
		r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: 10})
		assert.Equal(t, []bool{true, peersLost}, []bool{r.Proposal.Stalled, r.Proposal.Further})
	}
}
