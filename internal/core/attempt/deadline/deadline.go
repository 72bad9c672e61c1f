// Package deadline judges an answer as its client sees it, so that time lost in the router or the network counts too.
// A failover breaks the usual targets by design, so after one only the recovery gap counts.
package deadline

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// leastHeldSteps is how long an answer that was held back must be to have its pace reported. Its client never sees
// the first token alone, so the wait for that is spread over all of them, and would swamp a shorter answer's pace.
const leastHeldSteps = 16

// Excuse is a reason why an answer's usual targets do not hold.
type Excuse uint8

// The excuses.
const (
	NoExcuse Excuse = iota
	// Moved is for an answer that has changed its run or its router.
	Moved
	// SecondClient is for one that has waited while another client of its key read it. Its first token then has no target.
	SecondClient
)

// pacing is the least strict way in which any of an answer's tokens has been judged. It only rises.
type pacing uint8

const (
	streamed pacing = iota
	heldBack
	excused
)

// Judge times one answer.
type Judge struct {
	// sentS is when the client first asked. firstS and lastS are when it first and last got tokens, or 0.
	sentS, firstS, lastS float64
	tokens               int
	pacing               pacing
	late                 bool
}

// Start says from when the answer's targets count.
func (d *Judge) Start(sentS float64) { d.sentS = sentS }

// Late reports whether any token has missed its target.
func (d *Judge) Late() bool { return d.late }

// Delivered judges a piece that the client has just been sent. Of the job it reads only the Spec.
func (d *Judge) Delivered(spec *job.Spec, nowS float64, piece event.Delivered, excuse Excuse, resumed bool) {
	atS, firstS := nowS+piece.QueueS/2, spec.Class.FirstTokenS(piece.PromptTokens)
	if spec.Traits.Waits && d.lastS == 0 && !piece.Held { // its first token has no target, and the rest keep pace with that one
		d.sentS = max(d.sentS, atS-firstS)
	}
	if excuse == SecondClient && d.lastS == 0 {
		d.sentS = atS
	}
	if excuse != NoExcuse {
		sinceS := cmp.Or(d.lastS, d.sentS)
		if d.lastS == 0 && !resumed {
			sinceS += firstS
		}
		d.late = d.late || !piece.Held && atS-sinceS > fleet.RecoveryGapS // one that is held back may start again, and has no deadline
		d.lastS, d.pacing = atS, excused
		return
	}
	if piece.Tokens <= d.tokens {
		return
	}
	dueAs := d.tokens
	if piece.Held {
		dueAs, d.pacing = piece.Tokens-1, max(d.pacing, heldBack)
	}
	dueS := d.sentS + firstS + float64(dueAs/max(spec.Choices, 1))*spec.Class.PerTokenS()
	stalled := !piece.Held && d.tokens > 0 && atS-d.lastS > spec.Class.MaxGapS
	d.late = d.late || atS > dueS || stalled
	d.firstS, d.lastS, d.tokens = cmp.Or(d.firstS, atS), atS, piece.Tokens
}

// Tally adds an answer that has ended to a router's report. An unfinished one counts as well,
// since a client that gives up on a slow answer was still kept waiting.
func (d *Judge) Tally(spec *job.Spec, tally *report.Router) {
	if d.lastS == 0 {
		return
	}
	served := tally.Served[spec.Class.Name]
	served.Answers++
	if d.late {
		served.Late++
		tally.Late++
	}
	switch steps := (d.tokens - 1) / max(spec.Choices, 1); {
	case d.pacing == streamed:
		served.Time(d.firstS-d.sentS, d.lastS-d.firstS, steps)
	case d.pacing == heldBack && steps >= leastHeldSteps:
		served.Time(0, d.lastS-d.sentS, steps+1)
	}
	if tally.Served == nil {
		tally.Served = map[string]report.Served{}
	}
	tally.Served[spec.Class.Name] = served
}
