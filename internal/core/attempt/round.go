package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/trial"
)

// A search asks in rounds. The proposals of a round leave together, and the request commits to the first in the search's order that
// accepts. A round is over when all have replied, or after about two round trips. Its silent proposals stay open beside the next round's.
// A proposal starts no work, so any number may be open.

var (
	asksInRounds      = trial.On("FAN")
	recoveriesInRound = trial.Number("FANRECOVERY", 1) != 0
	// bearsSlowHomes has a long turn wait out a stall of its home or its directory, since a miss costs it far longer.
	bearsSlowHomes = trial.On("HOME")
	hedgeTrips     = trial.Number("HEDGE", 2)
)

const hedgeSlackS = 0.01

// Ask is one proposal of a round.
type Ask struct {
	Gate     reach.Gate
	Wait     reach.Wait
	Proposal Proposal
	// Closed is set once the request has no use for it.
	Closed bool
	// Stream is the shell's.
	Stream any

	candidate place.Candidate
	sentS     float64
	// dueS is when its round stops waiting for it.
	dueS float64
	// accepted is its reply, if that was a reservation worth having.
	accepted *Reply
}

// rounds is a search's open proposals, in the order of preference.
type rounds struct {
	asks, unsent, closed []*Ask
	// drawnOut is set once the search has no more candidates, and only waits for replies.
	drawnOut bool
	// Taken is the proposal whose reservation the request holds.
	Taken *Ask
	// RoundEndS is when the shell calls RoundOver.
	RoundEndS float64
}

type fanningSearch interface {
	Also(nowS float64) (place.Candidate, bool)
}

// InRounds reports whether the shell takes the request's proposals from TakeAsks.
func (r *Request) InRounds() bool {
	_, fans := r.search.(fanningSearch)
	return asksInRounds && fans && !r.seeksWorker() && (recoveriesInRound || r.standing < committed)
}

// fanOut makes a round of the proposal that has just been prepared, and of those that the search adds to it.
func (r *Request) fanOut() {
	r.RoundEndS = r.nowS + hedgeTrips*r.router.Reach.RoundTripS() + hedgeSlackS
	if r.candidate.Home { // no other instance would do as well
		r.RoundEndS = r.nowS + r.Wait.MostS
	}
	r.addAsk()
	for {
		candidate, ok := r.search.(fanningSearch).Also(r.nowS)
		if !ok {
			return
		}
		if !r.skips(&candidate) {
			r.proposeTo(candidate)
			r.addAsk()
		}
	}
}

func (r *Request) addAsk() {
	ask := &Ask{Gate: r.Gate, Wait: r.Wait, Proposal: r.Proposal, candidate: r.candidate, sentS: r.nowS, dueS: r.RoundEndS}
	r.asks, r.unsent = append(r.asks, ask), append(r.unsent, ask)
}

func (r *Request) closeAsks() {
	for _, ask := range r.asks {
		ask.Closed = true
	}
	r.closed, r.asks, r.unsent, r.drawnOut = append(r.closed, r.asks...), nil, nil, false
}

// TakeAsks returns the proposals for the shell to send, and those whose streams it closes.
func (r *Request) TakeAsks() (unsent, closed []*Ask) {
	if r.State != Proposing {
		r.closeAsks()
	}
	unsent, closed, r.unsent, r.closed = r.unsent, r.closed, nil, nil
	return unsent, closed
}

func (r *Request) turnTo(ask *Ask) {
	r.candidate, r.Gate, r.proposedS, r.Proposal = ask.candidate, ask.Gate, ask.sentS, ask.Proposal
}

func (r *Request) forget(ask *Ask) {
	r.asks = slices.DeleteFunc(r.asks, func(other *Ask) bool { return other == ask })
}

// RepliedTo takes the reply to a proposal that is not Closed.
func (r *Request) RepliedTo(nowS float64, ask *Ask, reply *Reply) {
	r.nowS = nowS
	r.turnTo(ask)
	if r.hear(reply) {
		ask.accepted = reply
	} else {
		r.forget(ask)
		r.closed = append(r.closed, ask)
	}
	r.settle()
}

// UnansweredBy says that the wait for a proposal that is not Closed has ended.
func (r *Request) UnansweredBy(nowS float64, ask *Ask, found reach.Symptom) {
	r.nowS = nowS
	r.turnTo(ask)
	r.forget(ask)
	r.noteSilence(found)
	r.settle()
}

// RoundOver says that RoundEndS has come.
func (r *Request) RoundOver(nowS float64) {
	r.nowS = nowS
	r.settle()
}

// settle takes the best reservation, unless a better instance may yet accept in time. With none, it begins the next round.
func (r *Request) settle() {
	for _, ask := range r.asks {
		if ask.accepted != nil {
			r.forget(ask)
			r.closeAsks()
			r.turnTo(ask)
			r.Taken = ask
			r.take(ask.accepted)
			return
		}
		if r.nowS < ask.dueS {
			return
		}
	}
	switch {
	case !r.drawnOut:
		r.proposeNext()
	case len(r.asks) == 0:
		r.searched()
	}
}

// Source names the step of the search that found its instance.
func (a *Ask) Source() string { return a.candidate.Source }
