package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// This file is the first site's side of a caller's key whose run is at a peer. The record stays in this site's table:
//
//  1. The router chooses the run's id, and claims or moves the record before it forwards the request.
//  2. The verdict names the peer's gate, and the first renewal adds that to the record. A repeat can then join the run there.
//  3. The whole answer is copied to a gate of this site, which Finish names. Later repeats need nothing from the peer.
//
// Only the first step is needed for one answer. If a later one is lost, a repeat finds the run as it would at a dead gate.

const (
	// maxCopyTries is how many gates are offered that copy.
	maxCopyTries = 3
	// awayRenewS is how often the reader of a peer's run renews its record. A second client whose router cannot reach the peer
	// has no other sign of that reader.
	awayRenewS = TakeOverS / 2
	// maxSkip is above the gates of any site, and keeps a peer's word from making a search endless.
	maxSkip = 1 << 14
	// maxGateNameBytes keeps a peer's word from making a place too long for the table.
	maxGateNameBytes = 256
)

// copying is the search for a gate of this site that keeps a peer's whole answer.
type copying struct {
	untried []reach.Gate
	// keeper is the zero Gate until one has taken it, or is found to have an answer that was passed on. copies is for its record.
	keeper reach.Gate
	copies uint8
}

// sendTo forwards the request, once any record of its key names the run that this would start.
func (r *Request) sendTo(chosen *peer) {
	if r.recorded() {
		r.reservation = &Pointer{Site: chosen.Site, Run: RunID(r.router.random.Uint64() | 1)}
		r.claim(r.reservation)
	} else {
		r.startAt(chosen)
	}
}

// forwardClaimed is commit for a run at a peer.
func (r *Request) forwardClaimed() {
	chosen := r.router.peer(r.reservation.Site)
	if !r.mayRunAt(chosen) { // the claim may have waited long for the table
		r.stayHome()
		return
	}
	r.startAt(chosen)
	r.Source, r.Forward.Run, r.replaying = *r.reservation, r.reservation.Run, false
	r.Forward.Reader = r.readerID()
}

// stayHome goes on from a forward that has started nothing. A new request frees its key, since it may yet be queued.
func (r *Request) stayHome() {
	if r.Reserved() {
		r.from = r.claimed
		r.dropReservation()
		if r.standing < committed {
			r.consult(r.op(keytable.Release, r.claimed))
			return
		}
	}
	r.startAtHome()
}

// joinAway is attach for a Source at a peer.
func (r *Request) joinAway() {
	switch p := r.router.peer(r.Source.Site); {
	case p == nil || r.Source.Gate.Name == "":
		r.missedAway(Lost)
	case !p.up:
		r.missedAway(Silent)
	default:
		r.joinAt(p, r.Source.Run, &Join{Gate: r.Source.Gate.Name, Yields: r.Attach.Yields, GraceS: r.Attach.GraceS, Finished: r.record.Finished})
	}
}

func (r *Request) joinAt(p *peer, run RunID, join *Join) {
	r.forwardTo(p, 0)
	r.Forward.Run, r.Forward.Join, r.Forward.Reader = run, join, r.readerID()
	r.Wait.MostS += movedDecideS - r.Forward.DecideS
}

// joinedAway takes the verdict on a Join. One with no fate is from a router that has not asked its gate.
func (r *Request) joinedAway(verdict Verdict) {
	switch {
	case verdict.Fate == Joined && verdict.Refusal == fleet.Admitted && r.seeksAway():
		r.soughtAway(Joined, verdict.Model)
	case verdict.Fate == Joined && verdict.Refusal == fleet.Admitted:
		r.Attached(r.nowS, Attached{Fate: Joined, Model: verdict.Model, Extent: verdict.Extent})
	case verdict.More && r.Forward.Join.Skip < maxSkip:
		r.joinAt(r.peer, r.Forward.Run, &Join{Finished: true, Skip: r.Forward.Join.Skip + maxGuestHeirs})
	case verdict.Fate <= Joined:
		r.missedAway(Silent)
	default:
		r.missedAway(verdict.Fate)
	}
}

func (r *Request) missedAway(fate Fate) {
	if r.seeksAway() {
		r.soughtAway(fate, Model{})
		return
	}
	r.peer = nil
	r.refused = false
	if r.progress.CannotContinue && (fate == Silent || fate == Lost) && r.nowS < r.progressS+strandedWaitS {
		r.wait()
	} else {
		r.missedRun(fate)
	}
}

// copyHome offers the whole answer to the next gate, and then asks to finish it.
func (r *Request) copyHome() {
	if len(r.untried) == 0 {
		r.askToFinish()
		return
	}
	r.State, r.Gate, r.untried = Copying, r.untried[0], r.untried[1:]
	r.Wait = reach.Wait{LeastS: reach.PromptS, MostS: r.router.Reach.WaitS()}
}

// Copied says whether Gate has taken the answer.
func (r *Request) Copied(nowS float64, taken bool) {
	if r.nowS = nowS; taken {
		r.copying = copying{keeper: r.Gate, copies: HomeCopies}
	}
	r.copyHome()
}

// Uncopied reports whether the key's answer is one of a peer's that no gate of this site has taken. Its finish may have come before the copy.
func (r *Request) Uncopied() bool {
	return r.finished && r.Source.Site != "" && r.keeper == (reach.Gate{})
}

// aboutSource is an Op on Source that also says where it is, if the record may not have that.
func (r *Request) aboutSource(verb keytable.Verb) keytable.Op {
	op := r.op(verb, r.Source.Run)
	if r.keeper != (reach.Gate{}) {
		op.Place, op.Copies = PlaceOf(r.keeper), r.copies
	} else if r.Source.Site != "" {
		op.Place, op.Copies = r.Source.Place(), wire.PeerGateCopies
	}
	return op
}
