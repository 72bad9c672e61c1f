// Package forward is the first router's side of a request that runs at another site. It chooses the peer, writes the Forward, and
// reads the verdict. Package guest is the other site's side.
//
// The first router still owns the request: it has checked the API key, holds the place under its cap, and keeps the text.
// A Forward is both proposal and commit, so it costs one round trip. A guest starts within the Forward's DecideS or never, and the
// first router waits longer than that. So a request runs twice only if a link or a node fails, and even then its client gets the
// text of one run at a time.
package forward

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// A peer has decideShare of a first token's time for its verdict. The rest pays for the round trip, and for starting at home after all.
	decideShare = 0.25
	// A moved answer, or a Join, gives it movedDecideS.
	movedDecideS = 0.3
	// maxGateNameBytes keeps a peer's word from making a place too long for the key table.
	maxGateNameBytes = 256
	// maxSkip is above the gates of any site, and keeps a peer's word from making a search endless.
	maxSkip = 1 << 14
)

// Sender is a request's dealings with other sites.
type Sender struct {
	job   *job.Job
	peers *peers.Set

	// draw decides whether and where the request goes. It is 0 until that is first asked.
	draw  uint64
	leave leave

	// asked is the last Forward, which went to peer and cost its lease charged.
	asked   *action.Forward
	peer    *peers.Peer
	charged peers.Charge

	// failed lists the peers that have declined the request or failed under it. The last was left at leftS.
	failed []*peers.Peer
	leftS  float64
	// full lists those of them that only lacked room. The last declined at declinedS.
	full      []*peers.Peer
	declinedS float64
	// setbacks counts the runs that have failed at peers since the last token.
	setbacks int

	seek seek
}

// leave says whether the plan may send a request away at its next search.
type leave uint8

const (
	// ifNew holds until the first search.
	ifNew leave = iota
	// never holds once the request is to look no further than home.
	never
	// again holds from a peer's failure until the next search.
	again
)

// New returns a request's Sender.
func New(j *job.Job, known *peers.Set) Sender { return Sender{job: j, peers: known} }

// Baggage is what a Forward carries for the request's other parts.
type Baggage struct {
	// Run and Reader are wire.Forward's. Silences and Overloaded are for the action and its Need.
	Run        wire.RunID
	Reader     uint64
	Harm       wire.Harm
	Silences   int
	Overloaded bool
}

// Start asks a peer for a new run.
func (s *Sender) Start(to *peers.Peer, baggage Baggage) {
	j := s.job
	s.send(to, s.sendingS(to), &baggage)
	profile := j.Foresee().Profile
	if j.Begun() { // a moved answer has nothing cached there
		profile.CachedShare = 0
	}
	f := &s.asked.Forward
	f.Load = forecast.LoadOf(new(j.Size(&profile)))
	f.Load.PrefillTokens += float64(j.Progress.Tokens)
	s.charged = to.Lease(j).Charge(j, f)
}

// Join asks a peer for the rest of the baggage's Run.
func (s *Sender) Join(to *peers.Peer, join *wire.Join, baggage Baggage) {
	s.send(to, 0, &baggage)
	s.asked.Forward.Join = join
	s.asked.WaitS += movedDecideS - s.asked.Forward.DecideS
}

// sendingS is what the body adds to a forward's round trip.
func (s *Sender) sendingS(to *peers.Peer) float64 {
	return float64(s.job.BodyBytes/wire.WindowBytes) * to.RoundTripS()
}

func (s *Sender) send(to *peers.Peer, sendingS float64, baggage *Baggage) {
	j := s.job
	s.peer, s.asked = to, &action.Forward{Site: to.Site, Silences: baggage.Silences, Need: j.NeedOn(j.Source.Model), Forward: wire.Forward{
		MayRunIn: j.MayRunIn, Harm: baggage.Harm, Run: baggage.Run, Reader: baggage.Reader, Seal: j.Seal,
		Moved: j.Accepted(), Doubted: j.Standing() == job.Doubted, Tokens: j.Progress.Tokens, CountedTokens: j.Progress.PromptTokens,
		PromptTokens: j.PromptTokens, MaxTokens: j.MaxTokens, Choices: j.Choices, Prompts: j.Prompts, NoHandover: j.NoHandover,
		Batch: j.Batch, Returning: j.Returning, Chain: j.Chain, Traits: j.Traits, Conversation: j.Conversation, Tenant: j.Tenant,
		KnownTokens: j.Cached.Tokens,
	}}
	s.asked.Need.Profile, s.asked.Need.Overloaded = j.Site.PoolProfile(j.Pool()), baggage.Overloaded
	s.asked.Need.Overdrawn = s.Overdrawn()
	f := &s.asked.Forward
	s.stateTerms(f)
	f.WaitedS = j.TokenlessS() - j.NetworkS() + to.RoundTripS() // the peer allows for its own gates
	f.FirstLeftS = j.Class.FirstTokenS(j.PromptTokens) - f.WaitedS
	f.DecideS = max(decideShare*f.FirstLeftS, 0)
	if f.Moved {
		f.DecideS = movedDecideS
	}
	f.DecideS += sendingS // the peer counts from the first byte
	s.asked.WaitS = to.RoundTripS() + f.DecideS + j.Site.SiteS(reach.PromptS)
	j.Awaited = s.asked
	j.Opened(action.CloseForward)
}

// stateTerms fills in the part of a Forward by which both sites judge whether an instance may run it.
func (s *Sender) stateTerms(f *wire.Forward) {
	j := s.job
	t := lease.TermsOf(j.Class, j.Adapter, j.MostTokens(), s.peer.Lease(j).Kinds(j))
	f.Class, f.PerTokenMs, f.MaxGapS, f.Adapter, f.ContextTokens = t.Class, t.PerTokenMs, t.MaxGapS, t.Adapter, t.ContextTokens
	for _, served := range t.Models {
		f.Models = append(f.Models, wire.Model{Pool: t.Pool, Name: served.Name, Revision: served.Revision})
	}
	if f.Begun = j.Progress.Model; f.Begun != nil { // its own revision may have another context than those for new requests
		if f.ContextTokens = j.LongestContext(); j.MostTokens() > 0 {
			f.ContextTokens = min(f.ContextTokens, j.MostTokens())
		}
	}
}

// Answer is what has come of asking a peer for a new run.
type Answer uint8

// The answers.
const (
	// Taken says that the job's Source is now the peer's run.
	Taken Answer = iota
	// Declined says that no engine there has started the request, and that none will.
	Declined
	// InDoubt says that the peer may have started the request, but that its run is of no use.
	InDoubt
)

// Started takes the verdict on a Start.
func (s *Sender) Started(verdict *wire.Verdict) Answer {
	j := s.job
	if verdict.Refusal != fleet.Admitted {
		s.peer.Declined()
		s.charged.Refund()
		if verdict.Refusal == fleet.RefusedClosed || verdict.Refusal == fleet.RefusedDown {
			s.peer.Shun(j.NowS)
		}
		if verdict.Refusal.Overload() {
			s.full, s.declinedS = append(s.full, s.peer), j.NowS
		}
		s.leavePeer()
		return Declined
	}
	if terms := s.asked.Forward.Terms(); !terms.Accepts(verdict.Model.Pool, verdict.Model.Weights()) { // no other site is trusted with that
		return s.StartUnanswered()
	}
	s.peer.Took()
	s.seek = seek{}
	j.Source = wire.Pointer{Site: s.peer.Site, Run: s.asked.Forward.Run, Model: verdict.Model}
	j.Source.Gate.Name = verdict.Gate[:min(len(verdict.Gate), maxGateNameBytes)]
	return Taken
}

// StartUnanswered says that no verdict has come.
func (s *Sender) StartUnanswered() Answer {
	s.peer.Declined()
	if s.job.BodyBytes < wire.WindowBytes { // a larger body may only have been slow to cross, and pings show whether the link is sound
		s.peer.Shun(s.job.NowS)
	}
	s.runFailed(never)
	return InDoubt
}

// Joined takes the verdict on a Join, and returns the run's fate. If the peer has more gates to ask, it asks for those instead.
// A verdict with no fate is from a router that has not asked its gate.
func (s *Sender) Joined(verdict *wire.Verdict, baggage Baggage) (fate wire.Fate, decided bool) {
	switch join := s.asked.Forward.Join; {
	case verdict.Fate == wire.Joined && verdict.Refusal == fleet.Admitted:
		return wire.Joined, true
	case verdict.More && join.Skip < maxSkip:
		baggage.Run = s.asked.Forward.Run
		s.Join(s.peer, &wire.Join{Finished: true, Skip: join.Skip + wire.GatesPerJoin}, baggage)
		return 0, false
	case verdict.Fate <= wire.Joined:
		return wire.Silent, true
	}
	return verdict.Fate, true
}

// LinkFailed says that the link to the peer has broken or fallen silent under the request's run.
func (s *Sender) LinkFailed() { s.runFailed(again) }

// PeerGaveUp says that the peer has ended that run with an outcome.
func (s *Sender) PeerGaveUp(outcome wire.Outcome) {
	s.seek.lacking = append(s.seek.lacking, s.peer)
	if outcome != wire.Rejected {
		s.runFailed(again)
		return
	}
	s.setbacks = maxForwards // any peer would reject it again. Only this site knows whether it has a longer context.
	s.runFailed(never)
}

// Advanced says that the client has got more of its answer.
func (s *Sender) Advanced() { s.setbacks = 0 }

// ForgetPeers lets a request that is queued ask every peer again. One that is full now may have room when the wait runs out.
func (s *Sender) ForgetPeers() { s.failed, s.full = nil, nil }

func (s *Sender) runFailed(then leave) {
	s.leavePeer()
	s.leave = then
	s.setbacks++
}

func (s *Sender) leavePeer() { s.failed, s.leftS = append(s.failed, s.peer), s.job.NowS }
