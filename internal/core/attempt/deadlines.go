package attempt

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// leastHeldSteps is how long an answer that was held back must be to have its pace reported. Its client never sees
// the first token alone, so the wait for that is spread over all of them, and would swamp a shorter answer's pace.
const leastHeldSteps = 16

// Deadlines judges an answer as its client sees it, so that time lost in the router or the network counts too.
// A failover breaks the usual targets by design, so after one only the recovery gap counts.
type Deadlines struct {
	// sentS is when the client first asked. firstS and lastS are when it first and last got tokens.
	sentS, firstS, lastS float64
	tokens               int
	// held is set if tokens were held back, and interrupted if the answer moved or was resumed.
	held, interrupted bool
	// secondClient is set if it has waited while another client of its key read the answer. Its first token then has no target.
	secondClient bool
	// Late is set once a token has missed its target.
	Late bool
}

// Delivered notes that the client has been sent tokens in all. queueS is the wait in the router's path now, both ways, and
// promptTokens the best count known. If held is set, the engine may have kept tokens back, which are then due with the last.
func (r *Request) Delivered(nowS, queueS float64, tokens, promptTokens int, held bool) {
	d := &r.Deadlines
	atS, dueAs := nowS+queueS/2, d.tokens
	if r.Traits.Waits && d.lastS == 0 && !held { // its first token has no target, and the rest keep pace with that one
		d.sentS = max(d.sentS, atS-r.Class.FirstTokenS(promptTokens))
	}
	if d.secondClient && d.lastS == 0 {
		d.sentS = atS
	}
	if r.Recoveries > 0 && !r.onTime || r.Resumed || r.Repeated || d.secondClient {
		sinceS := cmp.Or(d.lastS, d.sentS)
		if d.lastS == 0 && !r.Resumed {
			sinceS += r.Class.FirstTokenS(promptTokens)
		}
		d.Late = d.Late || !held && atS-sinceS > fleet.RecoveryGapS // one that is held back may start again, and has no deadline
		d.lastS, d.interrupted = atS, true
		return
	}
	if tokens <= d.tokens {
		return
	}
	if held {
		dueAs, d.held = tokens-1, true
	}
	dueS := d.sentS + r.Class.FirstTokenS(promptTokens) + float64(dueAs/max(r.Choices, 1))*r.Class.PerTokenS()
	d.Late = d.Late || atS > dueS || !held && d.tokens > 0 && atS-d.lastS > r.Class.MaxGapS
	d.firstS, d.lastS, d.tokens = cmp.Or(d.firstS, atS), atS, tokens
}

// tallyDelivery adds an answer that has ended to the router's report. An unfinished one counts as well,
// since a client that gives up on a slow answer was still kept waiting.
func (r *Request) tallyDelivery() {
	d := &r.Deadlines
	if d.lastS == 0 || r.State == Ended {
		return
	}
	tally := &r.router.Tally
	served := tally.Served[r.Class.Name]
	served.Answers++
	if d.Late {
		served.Late++
		tally.Late++
	}
	switch steps := (d.tokens - 1) / max(r.Choices, 1); {
	case d.interrupted:
	case !d.held:
		served.Time(d.firstS-d.sentS, d.lastS-d.firstS, steps)
	case steps >= leastHeldSteps:
		served.Time(0, d.lastS-d.sentS, steps+1)
	}
	if tally.Served == nil {
		tally.Served = map[string]report.Served{}
	}
	tally.Served[r.Class.Name] = served
}
