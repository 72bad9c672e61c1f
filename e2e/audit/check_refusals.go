//go:build long

package audit

import (
	"net/http"
	"slices"
	"strings"
)

const (
	// placeS is how long the news that a place under a cap was taken or given back may take.
	placeS = 0.1
	// deadPlaceS is how long the places of a failed router may stay taken.
	deadPlaceS = 3
)

func (c *checker) checkRefusals(name string, request *Request, answer *Answer, faults []Fault) {
	for _, try := range answer.Tries {
		if try.Status != http.StatusTooManyRequests {
			continue
		}
		if try.Busy {
			c.Counts["tries refused as busy"]++
		}
		if !try.RetryAfter {
			c.breach("no_retry_after", "%s", name)
		}
		if try.Resumed {
			c.breach("refused_after_accepted", "%s: 429 at %.2f s for a repeat with Last-Event-ID", name, try.AtS)
			break
		}
	}
	if answer.Outcome != Refused {
		return
	}
	// Only the resume package leaves a stopping router by itself.
	stopping := request.Client != Official && strings.HasPrefix(answer.Error, "unavailable") &&
		slices.ContainsFunc(faults, func(f Fault) bool { return f.Role == Router })
	noTable := strings.Contains(answer.Error, "table of idempotency keys") && c.tableMayBeAway(request, answer)
	if c.Roomy && !stopping && !noTable {
		c.delay(answer.Span, stallThatMovesS, "needless_refusal", "%s: %s", name, answer.Error)
	}
	if slices.ContainsFunc(faults, isOutage) {
		c.Counts["refused by a dead pool"]++
	}
}

// checkTooLong judges the answer to a prompt that no model has the context for. It may be refused first, like any long one.
func (c *checker) checkTooLong(name string, request *Request, answer *Answer, faults []Fault, starts []Start) {
	// A streamed repeat gets heartbeats, and so its status, before the engine has spoken. Any other try must get the 400.
	var last Try
	if len(answer.Tries) > 0 {
		last = answer.Tries[len(answer.Tries)-1]
	}
	rejected := answer.Outcome == Failed && strings.Contains(answer.Error, "context_length_exceeded") &&
		(last.Status == http.StatusBadRequest || last.Status == http.StatusOK && request.Stream && (last.Repeat || last.Resumed))
	switch {
	case len(starts) > 0 || answer.Text != "":
		c.breach("too_long_not_rejected", "%s: an engine started it", name)
	case rejected:
		c.Counts["rejected as too long"]++
	case answer.Outcome == Refused, answer.Outcome == Failed && request.diesWithRouter(faults):
	default:
		c.breach("too_long_not_rejected", "%s: %s: %s", name, answer.Outcome, answer.Error)
	}
}

// checkCap counts, as each capped request comes, those that surely had a place then and those that may have had one.
func (c *checker) checkCap() {
	var answers []*Answer
	for _, request := range c.Requests {
		if request.Capped {
			answers = append(answers, request.Answers...)
		}
	}
	for _, answer := range answers {
		if len(answer.Chunks) > 0 {
			c.checkPlaceTaken(answer.Chunks[0].AtS, answers)
		}
		if answer.Outcome == Refused && strings.Contains(answer.Error, "its cap") {
			c.checkRefusalAtCap(answer, answers)
		}
	}
}

func (c *checker) checkPlaceTaken(atS float64, answers []*Answer) {
	running, limit := 0, c.Cap
	for _, other := range answers {
		if len(other.Chunks) > 0 && other.Chunks[0].AtS <= atS && atS < other.Chunks[len(other.Chunks)-1].AtS-placeS {
			running++
			// A place is lost with its router, and the repeat is not refused another.
			if len(other.Tries) > 1 && other.Tries[0].Status == http.StatusOK {
				limit++
			}
		}
	}
	if running > min(limit, 2*c.Cap) {
		c.delay(Span{atS - 1, atS}, placeS, "over_cap", "%d answers were running at %.2f s under a cap of %d; faults %v",
			running, atS, c.Cap, faultNames(c.faultsIn(Span{atS - 5, atS}, Router, Gate)))
	}
}

func (c *checker) checkRefusalAtCap(refused *Answer, answers []*Answer) {
	c.Counts["refused at the cap"]++
	others := 0
	for _, other := range answers {
		if other != refused && other.overlaps(Span{refused.FromS - placeS, refused.ToS}) {
			others++
		}
	}
	if others < c.Cap && len(c.faultsIn(Span{refused.FromS - deadPlaceS, refused.ToS}, Router)) == 0 {
		c.delay(Span{refused.FromS - 1, refused.ToS}, placeS, "place_leaked", "refused at %.2f s with %d others under a cap of %d; faults %v",
			refused.FromS, others, c.Cap, faultNames(c.faultsIn(Span{refused.FromS - 5, refused.ToS}, Gate)))
	}
}
