//go:build long

package audit

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

const (
	longestGapS        = 1
	longestGapInFaultS = 3
	// unreadS is how long an engine goes on with an answer that nobody reads, less a margin.
	unreadS = 2.8
	// noticeS is how long new requests may go on being sent to a node that is failing or slow.
	noticeS = 5
	// dyingS is how long a killed process may take to go.
	dyingS = 0.05
)

// target is a class's latency target.
type target struct{ firstS, perPromptTokenS, perTokenS float64 }

var targets = map[string]target{"large": {1, 0.15e-3, 0.05}, "flex": {1, 0.15e-3, 0.05}, "small": {0.5, 0.06e-3, 0.025}}

func (c *checker) checkRequest(request *Request, starts []Start) {
	faults := c.faultsUnder(request, starts)
	for _, answer := range request.Answers {
		c.Counts[string(answer.Outcome)]++
		name := fmt.Sprintf("%s, %.2f to %.2f s, faults %v", request, answer.FromS, answer.ToS, faultNames(faults))
		if request.PromptTokens >= contextTokens {
			c.checkTooLong(name, request, answer, faults, starts)
			continue
		}
		c.checkOutcome(name, request, answer, faults, starts)
		c.checkRefusals(name, request, answer, faults)
		c.checkText(name, request, answer)
		if answer.Outcome == Completed {
			c.checkFraming(name, request, answer)
			c.Counts[request.kind()]++
		}
		// A client without a key cannot leave a paused router, and a caller's key waits for the controllers' quorum.
		stuck := request.Client == Keyless && slices.ContainsFunc(faults, func(f Fault) bool { return f.Role == Router && f.silent() })
		stuck = stuck || c.tableMayBeAway(request, answer) && c.lostQuorum(answer.Span)
		if answer.Outcome == Completed && !stuck && !answer.StartedOver && !request.stayedAway() && !slices.ContainsFunc(faults, isOutage) {
			touched := slices.ContainsFunc(faults, answer.mayBeHeldUpBy) || c.tableMayBeAway(request, answer)
			if first := request.streamedBefore(answer); first == nil {
				c.checkTimes(name, request, answer, starts, touched)
			} else if overS := answer.ToS - max(first.ToS, answer.FromS) - longestGapS; overS > 0 && !touched {
				c.delay(answer.Span, overS, "late", "%s: ended %.2f s late for a second client", name, overS)
			}
		}
	}
	c.checkWork(request, starts, c.rerunsAllowed(request, faults, starts))
}

// streamedBefore returns the answer of another client of the key that got text first, or nil. A second client waits for its end.
func (q *Request) streamedBefore(answer *Answer) *Answer {
	for _, other := range q.Answers {
		sooner := len(other.Chunks) > 0 && len(answer.Chunks) > 0 && other.Chunks[0].AtS < answer.Chunks[0].AtS
		if sooner || other != answer && other.StartedOver {
			return other
		}
	}
	return nil
}

// tableMayBeAway reports whether a request with a key of its caller's own met an election, a starved controller or a lost quorum.
// A graceful restart is no reason, and nor is one controller that stays away.
func (c *checker) tableMayBeAway(request *Request, answer *Answer) bool {
	const electionS = 3.0
	unsettles := func(f Fault) bool { return f.Kind == starve || f.breaks() && answer.FromS < f.FromS+electionS }
	return request.Client != Keyless && request.Client != Official &&
		(c.lostQuorum(answer.Span) || slices.ContainsFunc(c.faultsIn(answer.Span, Controller), unsettles))
}

// lostQuorum reports whether two of the three controllers were away together in a span.
func (c *checker) lostQuorum(span Span) bool {
	faults := c.faultsIn(span, Controller)
	return slices.ContainsFunc(faults, func(one Fault) bool {
		return slices.ContainsFunc(faults, func(other Fault) bool { return other.Index != one.Index && other.overlaps(one.Span) })
	})
}

// hadNoEventAt reports whether a client with a private key had nothing to resume from.
func (q *Request) hadNoEventAt(atS float64) bool {
	chunks := q.Answers[0].Chunks
	return q.Client == Official && (!q.Stream || len(chunks) == 0 || chunks[0].AtS > atS)
}

// mayHaveJustMoved reports whether a private key's machine died at the same moment as a router. That router may have lived long enough
// to start another run, whose handle never reached the client.
func (q *Request) mayHaveJustMoved(routerDiedS float64, faults []Fault, starts []Start) bool {
	return q.Client == Official && slices.ContainsFunc(faults, func(f Fault) bool {
		wasOnIt := func(s Start) bool { return f.under(s) && s.AtS <= f.FromS }
		moved := func(s Start) bool { return s.Machine != f.Index && f.FromS <= s.AtS && s.AtS <= routerDiedS+dyingS }
		together := f.breaks() && !f.silent() && routerDiedS <= f.FromS+dyingS
		return together && slices.ContainsFunc(starts, wasOnIt) && slices.ContainsFunc(starts, moved)
	})
}

func (q *Request) String() string {
	return fmt.Sprintf("request %d (%s, %s, %d+%d tokens with %d in a call)",
		q.ID, q.kind(), q.Client, q.ReasoningTokens, q.OutputTokens, q.CallTokens)
}

func (q *Request) kind() string {
	kind := string(q.API)
	if q.Stream {
		kind += " streamed"
	}
	if q.Client == Keyless {
		kind += " keyless"
	}
	return kind
}

// mayBeHeldUpBy reports whether a fault under the answer is a reason to be late. A graceful restart is not.
func (a *Answer) mayBeHeldUpBy(fault Fault) bool {
	return fault.Kind != restart && a.FromS <= fault.FromS+noticeS
}

// rerunsAllowed counts the reasons to run an answer again: each start on a machine that then failed, and each router that fell
// silent. A router's death is a reason only for a private key that has had no event from its latest run. A shortage of CPU is none.
func (c *checker) rerunsAllowed(request *Request, faults []Fault, starts []Start) (count int) {
	for _, fault := range faults {
		died := fault.breaks() && (request.hadNoEventAt(fault.FromS) || request.mayHaveJustMoved(fault.FromS, faults, starts))
		if fault.Role == Router && (fault.silent() || died) || fault.Role != Router && len(starts) == 0 && fault.Kind != starve {
			count++
		}
	}
	for _, start := range starts {
		if slices.ContainsFunc(faults, func(f Fault) bool { return f.Kind != starve && f.under(start) }) {
			count++
		}
	}
	// A caller's key cannot resume with no quorum, and meanwhile its gate stops the run that nobody reads.
	if slices.ContainsFunc(request.Answers, func(a *Answer) bool {
		return len(a.Tries) > 1 && c.tableMayBeAway(request, a) && c.lostQuorum(Span{a.Tries[1].AtS, a.ToS})
	}) {
		count++
	}
	// A killed engine may not have logged the first run. That explains no second start in the logs.
	unlogged := func(f Fault) bool { return f.Kind == kill || f.Kind == outage }
	if len(starts) == 1 && slices.ContainsFunc(c.faultsIn(Span{request.Answers[0].FromS, starts[0].AtS}, Sim), unlogged) {
		count++
	}
	return count
}

// under reports whether the fault was on the machine of a run that began before it was over.
func (f Fault) under(start Start) bool {
	// A paused engine logs what it was sent only once it runs again.
	const wakingS = 0.5
	return f.Role != Router && f.Index == start.Machine && start.AtS <= f.ToS+wakingS
}

// killsKeeper reports whether the fault killed the gate of the last run to have started. Only that one can have finished the answer.
func (f Fault) killsKeeper(starts []Start) bool {
	if f.Role != Gate || f.Kind != kill || len(starts) == 0 {
		return false
	}
	last := lastStart(starts)
	return last.Machine == f.Index && last.AtS <= f.FromS
}

// killsHeir reports whether a gate was killed after the last run's gate had begun to stop, and so to pass its finished answers on.
// A key's heir follows from a hash that the docs do not give, so it may be any gate.
func (c *checker) killsHeir(starts []Start, untilS float64) bool {
	if len(starts) == 0 {
		return false
	}
	last := lastStart(starts)
	return slices.ContainsFunc(c.faultsIn(Span{last.AtS, untilS}, Gate), func(stop Fault) bool {
		kills := func(f Fault) bool {
			return f.Role == Gate && f.Kind == kill && stop.FromS <= f.FromS && f.FromS < untilS
		}
		return stop.Kind == restart && stop.Index == last.Machine && slices.ContainsFunc(c.Faults, kills)
	})
}

func lastStart(starts []Start) Start {
	return slices.MaxFunc(starts, func(a, b Start) int { return cmp.Compare(a.AtS, b.AtS) })
}

func isOutage(fault Fault) bool { return fault.Kind == outage }

func (q *Request) stayedAway() bool { return q.Client == Hopper && q.AwayS > 0 }

type faultNames []Fault

func (faults faultNames) Format(state fmt.State, _ rune) {
	for _, f := range faults {
		fmt.Fprintf(state, "[%s %s %d, %.2f to %.2f s]", f.Kind, f.Role, f.Index, f.FromS, f.ToS)
	}
}

// faultsUnder returns the faults on the routers and machines that had the request. If no engine logged it, that may be any machine.
func (c *checker) faultsUnder(request *Request, starts []Start) []Fault {
	span := request.Answers[0].Span
	var tries []Try
	for _, answer := range request.Answers {
		span.ToS = max(span.ToS, answer.ToS)
		tries = append(tries, answer.Tries...)
	}
	return slices.DeleteFunc(c.faultsIn(span, Router, Gate, Sim), func(fault Fault) bool {
		if fault.Role == Router {
			return !slices.ContainsFunc(tries, func(try Try) bool { return try.Router == fault.Index })
		}
		return len(starts) > 0 && !slices.ContainsFunc(starts, fault.under)
	})
}

// textLost is in the error for a repeat whose finished answer is gone.
const textLost = "has had its answer, but the machine that kept the text has lost it"

func (c *checker) checkOutcome(name string, request *Request, answer *Answer, faults []Fault, starts []Start) {
	machineFailed := slices.ContainsFunc(faults, func(f Fault) bool {
		return f.Role != Router && (f.breaks() || f.Kind == restart && request.stayedAway())
	})
	// One that was sent to a pool that was already dead must be refused.
	poolDied := slices.ContainsFunc(faults, func(f Fault) bool { return isOutage(f) && request.Answers[0].FromS < f.FromS+dyingS })
	// A documented limit, which only the resume package removes. A stopping gate does not wait for a client that is away.
	brokeInHeldOutput := request.CallTokens > 0 && request.Client != Official && len(answer.Tries) > 1 && answer.Arguments != "" &&
		strings.HasPrefix(answer.Error, "answer_failed")
	// A finished answer is in one gate's memory. If that is killed, an error is the only way not to give another.
	keeperKilled := slices.ContainsFunc(faults, func(f Fault) bool { return f.killsKeeper(starts) && f.FromS < answer.ToS })
	lostText := strings.Contains(answer.Error, textLost)
	switch {
	case answer.Outcome == Lost:
		c.breach("lost", "%s: %s", name, answer.Error)
	case answer.Outcome == Failed && request.diesWithRouter(faults):
		c.Counts["keyless, ended by its router"]++
	case answer.Outcome == Failed && poolDied:
		c.Counts["ended by a dead pool"]++
	case answer.Outcome == Failed && machineFailed && brokeInHeldOutput:
		c.Counts["held output, cut by a double fault"]++
	case answer.Outcome == Failed && lostText && keeperKilled:
		c.Counts["repeat of an answer that died with its gate"]++
	case answer.Outcome == Failed && lostText && c.killsHeir(starts, answer.ToS):
		c.Counts["repeat of an answer that may have died with its heir"]++
	case answer.Outcome == Failed:
		c.breach("failed", "%s: %s", name, answer.Error)
	case answer.Outcome == Refused && answer.Reasoning+answer.Text != "":
		c.breach("refused_after_accepted", "%s: after text", name)
	}
	if answer.Outcome == Completed && len(faults) > 0 {
		c.Counts["completed through a fault"]++
	}
	if answer.Outcome == Completed && request.Images > 0 {
		c.Counts["served, though it seemed too long"]++
	}
}

func (q *Request) diesWithRouter(faults []Fault) bool {
	return q.Client == Keyless && slices.ContainsFunc(faults, func(f Fault) bool { return f.Role == Router && f.breaks() })
}

// lastRefusedS is the last time that the site refused a request which it had not yet accepted or started, or else when it was first sent.
// A client whose first try broke off keeps trying through refusals, and nothing is owed to it meanwhile.
func (a *Answer) lastRefusedS(starts []Start) float64 {
	refusedS := a.FromS
	for _, try := range a.Tries {
		if len(starts) == 0 || try.Status == http.StatusOK || slices.ContainsFunc(starts, func(s Start) bool { return s.AtS <= try.AtS }) {
			break
		}
		if try.Status == http.StatusTooManyRequests {
			refusedS = try.AtS
		}
	}
	return refusedS
}

// placingAllowedS is how long the request waited for its first logged start, if a machine had just failed then.
// It may have been proposed to that one first, which leaves nothing in any log.
func (c *checker) placingAllowedS(answer *Answer, starts []Start) float64 {
	if len(starts) == 0 {
		return 0
	}
	first := slices.MinFunc(starts, func(a, b Start) int { return cmp.Compare(a.AtS, b.AtS) })
	if !slices.ContainsFunc(c.faultsIn(Span{answer.FromS, first.AtS}, Gate, Sim), answer.mayBeHeldUpBy) {
		return 0
	}
	return first.AtS - answer.FromS
}

func (c *checker) checkTimes(name string, request *Request, answer *Answer, starts []Start, touched bool) {
	target := targets[request.Class]
	firstS := target.firstS + target.perPromptTokenS*float64(request.PromptTokens+request.Images*imageTokens)
	if waitS := c.placingAllowedS(answer, starts); waitS > 0 {
		firstS = max(firstS, min(waitS+firstS, longestGapInFaultS))
	}
	if !request.Stream || request.CallTokens > 0 {
		// Only the end can be seen. A fault may make all that is held run again, so it has no deadline.
		overS := answer.ToS - answer.FromS - firstS - target.perTokenS*float64(request.tokens())
		if overS > 0 && !touched {
			c.delay(answer.Span, overS, "late", "%s: ended %.2f s late", name, overS)
		}
	}
	if !request.Stream {
		return
	}
	previousS := answer.lastRefusedS(starts)
	for i, chunk := range answer.Chunks {
		gap := Span{previousS, chunk.AtS}
		if request.CallTokens > 0 && request.CallTokens == request.OutputTokens && slices.Contains(answer.AfterReasoning, i) {
			// Reasoning was whole, and has started again. Until the fault the silence may have been the call's, if that was not yet due.
			dueS := max(answer.FromS+firstS+target.perTokenS*float64(request.tokens()-1), previousS+target.perTokenS*float64(request.CallTokens))
			if faults := c.faultsIn(gap, Router, Gate, Sim); len(faults) > 0 {
				gap.FromS = max(gap.FromS, min(dueS, slices.MinFunc(faults, func(a, b Fault) int { return cmp.Compare(a.FromS, b.FromS) }).FromS))
			}
		}
		gapS := gap.ToS - gap.FromS
		lateS := chunk.AtS - answer.FromS - firstS - target.perTokenS*float64(chunk.First)
		previousS = chunk.AtS
		if i == 0 && lateS <= 0 { // a long prompt's first token may be due later than any gap
			continue
		}
		if touched {
			c.LongestGapS = max(c.LongestGapS, gapS)
		}
		switch {
		case touched && gapS > longestGapInFaultS:
			c.delay(gap, gapS-longestGapInFaultS, "gap", "%s: waited %.2f s for token %d", name, gapS, chunk.First)
		case !touched && chunk.First > 0 && gapS > longestGapS:
			c.delay(gap, gapS-longestGapS, "gap", "%s: waited %.2f s for token %d", name, gapS, chunk.First)
		case !touched && lateS > 0:
			c.delay(Span{answer.FromS, chunk.AtS}, lateS, "late", "%s: token %d was %.2f s late", name, chunk.First, lateS)
		default:
			continue
		}
		return
	}
}

// checkWork compares what engines started with what clients were told.
func (c *checker) checkWork(request *Request, starts []Start, rerunsAllowed int) {
	name := fmt.Sprintf("%s, hops %v, away %.1f s, started %v", request, request.HopAfter, request.AwayS, starts)
	c.Counts["engine starts"] += len(starts)
	if len(starts) > 0 && !slices.ContainsFunc(request.Answers, func(a *Answer) bool { return a.Outcome != Refused }) {
		c.breach("refused_but_started", "%s", name)
	}
	if slices.ContainsFunc(starts, func(s Start) bool { return !request.mayUse(s.Pool) }) {
		c.breach("misrouted", "%s: class %s", name, request.Class)
	}
	first, last := request.Answers[0], request.Answers[len(request.Answers)-1]
	differ := first.Outcome == Completed && last.Outcome == Completed &&
		(first.Text != last.Text || first.Arguments != last.Arguments || !slices.Equal(first.IDs, last.IDs))
	restarts := first.Restarts + last.Restarts
	c.Counts["reasoning started again"] += min(restarts, 1)
	switch {
	case differ:
		c.breach("two_answers", "%s: %v and %v", name, first.IDs, last.IDs)
	case rerunsAllowed > 0 && len(starts) <= 1:
	case len(starts) > 1 && len(starts) <= 1+rerunsAllowed:
		c.Counts["moved by a fault"]++
	case restarts > 0 && len(c.Starts) > 0 && len(starts) < 2:
		c.breach("needless_restart", "%s", name)
	case len(starts) > 1 && request.stayedAway() && request.AwayS > unreadS:
		c.Counts["continued after an absence"]++
	case len(starts) > 1:
		c.wrong(first.Span, stallThatMovesS, "ran_twice", "%s", name)
	}
}

// stallThatMovesS is the shortest stall that Ebbgate may take for a failure: the wait for a gate's reply to a proposal.
const stallThatMovesS = 0.15
