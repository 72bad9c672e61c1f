// Package trail is the one record of where a request's time went at one router.
// Spans, the request log and a drill's count of searches all read it. It decides nothing.
package trail

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/acquire"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Kind is what a request does during a leg.
type Kind uint8

// The kinds.
const (
	// Keys is a wait for the key table, or for a place under the API key's cap.
	Keys Kind = iota
	Queue
	Search
	// Join looks for the run of an earlier request.
	Join
	// Run reads an answer from a gate of this site. Peer asks another site for one, and reads it if that site agrees.
	Run
	Peer
	// Move is all that comes between a run that has failed and the next.
	Move
	kindCount
)

// These causes are the router's own. No gate gives them.
const (
	CausePeerSilent fleet.Cause = "peer_silent"
	CausePeerGaveUp fleet.Cause = "peer_gave_up"
	// CauseSuperseded is a run that the key table has not made its key's answer.
	CauseSuperseded fleet.Cause = "superseded"
)

// mostLegs bounds a trail, since a request can go between its queue and searches for a day.
const mostLegs = 64

// Place is where a run is. Site is empty for this one. Instance is empty for a peer's run, and for one that another request started.
type Place struct{ Site, Gate, Instance string }

func (p Place) String() string {
	name := p.Gate
	if p.Site != "" {
		name = p.Site + ":" + name
	}
	if p.Instance != "" {
		name += "/" + p.Instance
	}
	return name
}

// Leg is one stretch of a request's time. Each begins as the last ends.
type Leg struct {
	Kind       Kind
	FromS, ToS float64
	// Place is where a Run or a Peer is, and what a Move has left. Cause is why that run failed, if it did.
	Place Place
	Cause fleet.Cause
	// Rounds and Proposals are what the leg has asked of gates. Declined is the last reason that a gate, or a peer, gave for saying no.
	Rounds, Proposals int
	Declined          fleet.Refusal
	// Woke is set for a Run on an instance that the plan had closed, and that had no other work.
	Woke bool
	// FirstS is when the leg's first piece came, or 0.
	FirstS float64
	Tokens int
	// Usage is what its run's gate has said. A Move has the Slowdown of the run that it left.
	Usage wire.Usage
}

// Trail lists a request's legs. The zero value has none. It must not be copied once it has one.
type Trail struct {
	// Usage sums that of all its runs. LongestGapS is the longest time between two pieces, and ClientWaitS the time for which its client took none.
	Usage                    wire.Usage
	LongestGapS, ClientWaitS float64
	// HeldS is the part of its runs' legs in which a piece waited for the key table.
	HeldS float64
	// Served is where its last run was, and Last what that run's gate has said. Placing is what it asked of gates up to its first commit.
	Served  Place
	Last    wire.Usage
	Placing acquire.Cost

	legs []Leg
	// begun counts all legs, including those that were dropped from the middle of the list.
	begun  int
	spentS [kindCount]float64
	// searched is the request's whole cost of searches, as of its last step.
	searched acquire.Cost
	tokens   int
	pieceS   float64
	// heldFromS is set while a piece waits.
	heldFromS float64
	// placed is set from the first commit, and reading while the present leg has a run.
	placed, reading, ended bool
	// first begins legs, so that a plain request allocates nothing.
	first [2]Leg
}

// Legs is valid until the next step. A long list lacks some from its middle.
func (t *Trail) Legs() []Leg { return t.legs }

// Begun counts the legs so far.
func (t *Trail) Begun() int { return t.begun }

// SpentS sums the legs of a kind that are over.
func (t *Trail) SpentS(kind Kind) float64 { return t.spentS[kind] }

// Note adds what an event says to the present leg.
func (t *Trail) Note(nowS float64, e event.Event) {
	if len(t.legs) == 0 || t.ended {
		return
	}
	leg := t.last()
	switch e := e.(type) {
	case event.Delivered:
		if t.pieceS > 0 {
			t.LongestGapS = max(t.LongestGapS, nowS-t.pieceS)
		}
		leg.FirstS, leg.Tokens = cmp.Or(leg.FirstS, nowS), leg.Tokens+max(e.Tokens-t.tokens, 0)
		t.pieceS, t.tokens = nowS, e.Tokens
	case event.Metered:
		leg.Usage.Add(e.Usage)
		t.Usage.Add(e.Usage)
		t.Last = leg.Usage
	case event.ClientWaited:
		t.ClientWaitS += e.ForS
	case event.Replied:
		leg.Declined = cmp.Or(e.Reply.Refusal, leg.Declined)
	case event.Forwarded:
		leg.Declined = e.Verdict.Refusal
	case event.Unanswered:
		if leg.Kind == Peer {
			leg.Cause = CausePeerSilent
		}
	case event.Failed:
		leg.Cause = e.Failure.Cause
	case event.PeerEnded:
		leg.Cause = CausePeerGaveUp
	}
}

// Wait says that the request now awaits something other than a run. searched is the cost of all its searches so far.
func (t *Trail) Wait(nowS float64, kind Kind, searched acquire.Cost) {
	t.leaveRun(nowS)
	if len(t.legs) == 0 || t.last().Kind != kind && t.last().Kind != Move {
		t.begin(nowS, Leg{Kind: kind})
	}
	leg := t.last()
	leg.Rounds, leg.Proposals = leg.Rounds+searched.Rounds-t.searched.Rounds, leg.Proposals+searched.Proposals-t.searched.Proposals
	t.count(searched)
}

// Ask says that the request has been sent to a peer.
func (t *Trail) Ask(nowS float64, site string) {
	t.leaveRun(nowS)
	t.begin(nowS, Leg{Kind: Peer, Place: Place{Site: site}})
}

// Read says that the request has begun to read a run, from so many tokens. commits is set if it has started that run at this site.
func (t *Trail) Read(nowS float64, at Place, commits bool, tokens int, searched acquire.Cost) {
	t.count(searched)
	t.Served, t.Last, t.placed, t.reading, t.tokens = at, wire.Usage{}, t.placed || commits, true, tokens
	if at.Site != "" {
		t.last().Place = at
	} else {
		t.begin(nowS, Leg{Kind: Run, Place: at, Woke: commits && searched.Woke})
	}
}

// Hold says whether a piece now waits for the key table.
func (t *Trail) Hold(nowS float64, held bool) {
	if t.heldFromS > 0 {
		t.HeldS += nowS - t.heldFromS
	}
	if t.heldFromS = 0; held {
		t.heldFromS = nowS
	}
}

// End closes the last leg.
func (t *Trail) End(nowS float64, searched acquire.Cost) {
	t.count(searched)
	t.close(nowS)
	t.ended = true
}

func (t *Trail) count(searched acquire.Cost) {
	if t.searched = searched; !t.placed {
		t.Placing = searched
	}
}

// leaveRun begins a Move if the present leg has had a run, or may have.
func (t *Trail) leaveRun(nowS float64) {
	if len(t.legs) == 0 {
		return
	}
	if leg := t.last(); t.reading || leg.Kind == Peer && leg.Cause != "" {
		leg.Cause, t.reading = cmp.Or(leg.Cause, CauseSuperseded), false
		t.begin(nowS, Leg{Kind: Move, Place: leg.Place, Cause: leg.Cause, Usage: wire.Usage{Slowdown: leg.Usage.Slowdown}})
	}
}

func (t *Trail) begin(nowS float64, leg Leg) {
	t.close(nowS)
	switch len(t.legs) {
	case 0:
		t.legs = t.first[:0]
	case mostLegs:
		t.legs = slices.Delete(t.legs, mostLegs/2, mostLegs/2+1)
	}
	leg.FromS = nowS
	t.legs, t.begun = append(t.legs, leg), t.begun+1
}

func (t *Trail) close(nowS float64) {
	if len(t.legs) > 0 {
		leg := t.last()
		leg.ToS = nowS
		t.spentS[leg.Kind] += nowS - leg.FromS
	}
}

func (t *Trail) last() *Leg { return &t.legs[len(t.legs)-1] }
