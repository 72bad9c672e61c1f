package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// This file is the first router's side of a request that runs at another site, and guest.go is that site's.

const (
	// A peer has decideShare of a first token's time for its verdict. The rest pays for the round trip, and for starting at home after all.
	decideShare = 0.25
	// A moved answer gives it movedDecideS.
	movedDecideS = 0.3
	// A plan's Trim.Share applies to prompts that are placed and read within trimmedS. A longer one would outlast the miss that it was to offset.
	trimmedS = 0.8
	// WindowBytes of a body cross a link in each round trip.
	WindowBytes = 1 << 20
	// maxForwards bounds the peers that one request is sent to.
	maxForwards = 3
	// LinksPerPeer of a site's routers are kept linked, so that the loss of one costs no handshake and leaves the site in use.
	LinksPerPeer = 4
	// PeerPingS is how often each end of a link between sites says something, so that its silence has a meaning.
	PeerPingS = 0.1
	// LeastPeerSilenceS is how long an answer with a long context waits for a silent link.
	LeastPeerSilenceS = 0.6
	// UrgentPeerSilenceS is for one whose context could then only just be read in time. It outlasts a packet that is lost once.
	UrgentPeerSilenceS = 0.4
	// MostPeerSilenceS is how long any does. It outlasts a packet that is lost twice.
	MostPeerSilenceS = 1.1
)

// Forward asks another site to run a request. It travels with the body and any text so far, and is both the proposal and the commit.
// It holds no API key and no idempotency key, and no time on either site's clock.
type Forward struct {
	MayRunIn fleet.Residency
	// These are lease.Terms. Only an answer of one of the Models could move back.
	Class         string
	PerTokenMs    float64
	MaxGapS       float64 `cbor:",omitempty"`
	ContextTokens int     `cbor:",omitempty"`
	Models        []Model
	// Harm is what its runs have done so far, at any site.
	Harm Harm `cbor:",omitzero"`
	// WaitedS is how long the client will have been without a token if one is made on arrival, with the way back counted.
	// FirstLeftS is the time from then until a new request's first token is due.
	WaitedS, FirstLeftS float64
	// DecideS is the time from its arrival after which no first run may start.
	DecideS float64
	// Moved is set if an earlier run has failed. Begun, Tokens and CountedTokens are then Progress's Model, Tokens and PromptTokens.
	Moved                 bool   `cbor:",omitempty"`
	Begun                 *Model `cbor:",omitempty"`
	Tokens, CountedTokens int    `cbor:",omitempty"`
	// Doubted is set if nothing but its client's word says that a moved answer was ever accepted. The peer places it as new work.
	Doubted bool `cbor:",omitempty"`
	// KnownTokens of the prompt were in an earlier turn at the sender. The peer reads them once, and then has them cached.
	KnownTokens int `cbor:",omitempty"`
	// Load is what both sites charge the lease.
	Load forecast.Load
	// Run is set for a caller's key, and is the id in its record. The peer starts no other run, and keeps this one for a Join.
	Run  RunID `cbor:",omitempty"`
	Join *Join `cbor:",omitempty"`
	// Reader is that of the Attaches for a caller's key.
	Reader uint64 `cbor:",omitempty"`
	Seal   uint64 `cbor:",omitempty"`

	// The rest are Spec's.
	Adapter                                   string `cbor:",omitempty"`
	PromptTokens, MaxTokens, Choices, Prompts int    `cbor:",omitempty"`
	Batch, Returning, NoHandover              bool   `cbor:",omitempty"`
	Chain                                     prefix.Chain
	Traits                                    estimate.Traits
	Conversation                              uint64
	Tenant                                    admit.Tenant
}

// owed reports whether the request is known to have been accepted, and so may use the lease's reserve for moved answers.
func (f *Forward) owed() bool { return f.Moved && !f.Doubted }

// Verdict answers a Forward. Any refusal says that no engine has started the request, and that none will.
type Verdict struct {
	Refusal fleet.Refusal
	// Model serves the whole of the stream that follows.
	Model Model `cbor:",omitzero"`
	// Reason is set for a refusal that is not for lack of room.
	Reason string `cbor:",omitempty"`
	// Gate has the new run. Fate answers a Join.
	Gate   string `cbor:",omitempty"`
	Fate   Fate   `cbor:",omitempty"`
	Extent Extent `cbor:",omitzero"`
	// More is set if a Join that names no gate has left some unasked.
	More bool `cbor:",omitempty"`
}

// forwarding is a request's dealings with other sites.
type forwarding struct {
	// draw decides whether and where it goes. It is 0 until that is first asked.
	draw uint64
	// failedPeers have declined it, or have failed under it.
	failedPeers []*peer
	// leftPeerS is when the last of them was left. peerSetbacks counts the runs that have failed at peers since the last token.
	leftPeerS    float64
	peerSetbacks int
	// fullPeers are those of them that only lacked room, the last at declinedS.
	fullPeers []*peer
	declinedS float64
	// peer has the request, or has been asked to take it.
	peer    *peer
	charged charge
	// resumable is set while the request is in its router's Census.
	resumable bool
	// wasAway is set from a peer's failure until the next search. settled is set once the request is to look no further than home.
	wasAway, settled bool
	// countedUnserved is set once it has been reported as work that needs a peer's room.
	countedUnserved bool
}

// Site names the peer that the request is Forwarding to, or Streaming from. It is empty for a run at this site.
func (r *Request) Site() string {
	if r.peer == nil {
		return ""
	}
	return r.peer.Site
}

// movable reports whether the request could leave the site's area.
func (r *Request) movable() bool { return r.MayRunIn == fleet.Anywhere && r.guest == nil }

// whereabouts is for a request that has just started, here or at its peer.
func (r *Request) whereabouts() report.Whereabouts {
	r.narrow()
	switch {
	case r.guest != nil && r.guest.neighbour:
		return report.Neighbour
	case r.guest != nil:
		return report.Guest
	case r.movable() && r.peer != nil:
		return report.Left
	case r.movable():
		return report.Movable
	case r.peer != nil:
		return report.LeftInArea
	case r.MayRunIn == fleet.InArea:
		return report.InArea
	default:
		return report.Pinned
	}
}

// forward reports whether the request goes to a peer. A new one does if the plan says so, and so does one that another peer has dropped.
func (r *Request) forward() bool {
	again, settled := r.wasAway && len(r.failedPeers) < maxForwards && !r.pressed(), r.settled
	r.wasAway, r.settled = false, true
	away := r.router.held.Away(r.Class.Pools[0])
	if !away.Sends() || r.guest != nil || !again && (settled || r.Accepted() || r.Resumed || r.Repeated) {
		return false
	}
	return r.leaveBy(away, false) || away.Nearby.Sends() && r.leaveBy(away.Nearby, true)
}

// leaveBy sends the request to a peer if it is among the share that is to leave.
func (r *Request) leaveBy(away *plan.Away, nearby bool) bool {
	chosen, leasedShare := r.choosePeer(away)
	draw := r.draw
	if nearby { // the requests that are left have only high draws
		draw = scramble(draw)
	}
	share, drawn := away.Share, unit(draw)
	trim := away.TrimAfter(r.nowS - r.router.held.MadeAtS)
	switch sight := r.foresee(); {
	case trim.Over && r.lastSent.Tokens == 0:
		share = 1
	case sight.Cached || sight.Kept && !r.couldComeBack():
		share = away.ContextShare
	case sight.Kept:
		share = max(share, away.ContextShare)
	default:
		drawn = away.Draw(drawn, !r.couldComeBack())
		if !r.Returning && r.readingS() < trimmedS {
			share += trim.Share
		}
	}
	if chosen == nil || drawn >= min(float64(share), leasedShare) {
		return false
	}
	r.sendTo(chosen)
	return true
}

// startAt asks a peer for a new run.
func (r *Request) startAt(chosen *peer) {
	r.forwardTo(chosen, r.sendingS(chosen))
	r.Forward.Load = r.expectedLoad()
	r.chargeLease(chosen, &r.Forward)
}

// sendingS is what the body adds to a forward's round trip.
func (r *Request) sendingS(to *peer) float64 {
	return float64(r.BodyBytes/WindowBytes) * float64(to.link.RoundTripS)
}

func (r *Request) forwardTo(chosen *peer, sendingS float64) {
	roundTripS := float64(chosen.link.RoundTripS)
	f := Forward{
		MayRunIn: r.MayRunIn, Harm: r.harm(), Moved: r.Accepted(), Doubted: r.standing == doubted,
		Tokens: r.progress.Tokens, CountedTokens: r.progress.PromptTokens,
		PromptTokens: r.PromptTokens, MaxTokens: r.MaxTokens, Choices: r.Choices, Prompts: r.Prompts,
		KnownTokens: r.lastSent.Tokens, NoHandover: r.NoHandover, Seal: r.Seal,
		Batch: r.Batch, Returning: r.Returning, Chain: r.Chain, Traits: r.Traits, Conversation: r.Conversation, Tenant: r.Tenant,
	}
	r.stateTerms(&f, chosen)
	f.WaitedS = r.waitedS() - r.networkS() + roundTripS // the peer allows for its own gates
	f.FirstLeftS = r.Class.FirstTokenS(r.PromptTokens) - f.WaitedS
	f.DecideS = max(decideShare*f.FirstLeftS, 0)
	if f.Moved {
		f.DecideS = movedDecideS
	}
	f.DecideS += sendingS // the peer counts from the first byte
	r.peer = chosen
	r.State, r.Forward = Forwarding, f
	r.Wait = reach.Wait{MostS: roundTripS + f.DecideS + reach.PromptS*max(r.router.ClockScale, 1)}
}

// Forwarded takes the peer's verdict. After a refusal the request is as it was before, and looks for room at home.
func (r *Request) Forwarded(nowS float64, verdict Verdict) {
	r.nowS = nowS
	if r.Forward.Join != nil {
		r.joinedAway(verdict)
		return
	}
	if verdict.Refusal != fleet.Admitted {
		r.peer.link.Declined++
		r.refundLease()
		if verdict.Refusal == fleet.RefusedClosed || verdict.Refusal == fleet.RefusedDown {
			r.peer.shunnedUntilS = nowS + shunS
		}
		if verdict.Refusal.Overload() {
			r.fullPeers, r.declinedS = append(r.fullPeers, r.peer), nowS
		}
		r.leavePeer()
		r.stayHome()
		return
	}
	if terms := r.Forward.terms(); !terms.Accepts(verdict.Model.Pool, verdict.Model.weights()) { // as from a peer of 0.6.0 in a rollout
		r.forwardUnanswered()
		return
	}
	r.peer.link.Taken++
	r.seeking = seeking{}
	if r.standing < committed {
		r.router.Tally.Accepted++
		r.countArrival(r.whereabouts())
	}
	r.raise(committed)
	r.State, r.Gate, r.ranOn, r.reservation = Streaming, reach.Gate{}, nil, nil
	r.Source = Pointer{Site: r.peer.Site, Run: r.Forward.Run, Model: verdict.Model}
	r.Source.Gate.Name = verdict.Gate[:min(len(verdict.Gate), maxGateNameBytes)]
}

// forwardUnanswered cannot tell whether the peer has started the request, so it can no longer be refused.
// A new request can still be on time at home, but not if a second peer is silent too.
func (r *Request) forwardUnanswered() {
	if r.Forward.Join != nil {
		r.missedAway(Silent)
		return
	}
	r.peer.link.Declined++
	if r.BodyBytes < WindowBytes { // a larger one may only have been slow to cross, and pings show whether the link is sound
		r.peer.shunnedUntilS = r.nowS + shunS
	}
	if r.standing < committed {
		r.router.Tally.Accepted++
	}
	r.onTime = !r.Accepted()
	r.moveFromPeer(r.nowS, r.progress, false)
}

// PeerEnded says that the peer has given up the request short of a whole answer, with the End of its own Request.
// The shell reports a link that breaks or falls silent by Failed.
func (r *Request) PeerEnded(nowS float64, end End, progress Progress) {
	if end.Outcome == Failed { // it has brought down engines there, and must not go round the fleet
		r.nowS = nowS
		r.peer = nil
		r.end(Failed, end.Reason)
		return
	}
	if end.Superseded && r.recorded() {
		r.nowS, r.progress = nowS, progress
		r.giveWay()
		return
	}
	if r.rejoinedFailedRun() {
		r.failedAgain(nowS, progress)
		return
	}
	r.lacking, r.failedRun = append(r.lacking, r.peer), r.Source.Run
	if harm := end.Harm; harm != nil {
		r.strikes, r.deadEngines, r.lostGates = max(harm.Strikes, 0), max(harm.Dead, 0), nil
	} else { // a peer of 0.6.0 does not say
		r.strikes++
	}
	if end.Outcome == Rejected { // it would be again
		r.peerSetbacks = maxForwards
	}
	r.moveFromPeer(nowS, progress, end.Outcome != Rejected) // only this site knows whether it has a longer context
}

func (r *Request) moveFromPeer(nowS float64, progress Progress, mayLeaveAgain bool) {
	r.nowS, r.progress, r.wasAway, r.reservation = nowS, progress, mayLeaveAgain, nil
	r.leavePeer()
	r.leaveSource()
	r.raise(worked)
	r.Recoveries++
	r.peerSetbacks++
	r.restart(0)
}

func (r *Request) leavePeer() {
	r.failedPeers, r.leftPeerS = append(r.failedPeers, r.peer), r.nowS
	r.peer = nil
}

// PeerSilenceS is how long a stream from a peer waits for its silent link. contextTokens is 0 until its first token.
func (n Need) PeerSilenceS(silentFromS float64, contextTokens int) float64 {
	// All of a link's answers move at once. Each waits for a share of the time that it can spare, so that the longest find room first.
	// One that is too long for the gap has only a cache or the link's return to hope for. It outlasts a packet that is lost twice.
	const spareShare, tooLongS = 0.34, 0.7
	needS := n.S(silentFromS, contextTokens)
	switch spareS := fleet.RecoveryGapS - needS; {
	case needS == 0:
		return tooLongS
	case spareS < UrgentPeerSilenceS:
		return UrgentPeerSilenceS
	default:
		return numeric.Clamp(spareShare*spareS, LeastPeerSilenceS, MostPeerSilenceS)
	}
}
