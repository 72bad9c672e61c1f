package admit

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

// An engine that will reject a request does so within verdictS.
const verdictS = 2.0

// arrival is a new request that the planner has yet to be told of.
type arrival struct {
	ticket     *Ticket
	committedS float64
}

// Reject says that the engine has refused the request as its client's mistake, and so does no work for it.
func (t *Ticket) Reject() { t.rejected = true }

// tellArrivals reports the new requests that are work for the site. A rejected one is not, so each
// waits for its first token, or until its engine has had time to reject it.
func (a *Account) tellArrivals(nowS float64, state *report.Instance) {
	state.Started, state.StartedSequences, state.HandedTokens = state.Started[:0], nil, 0
	a.arrivals = slices.DeleteFunc(a.arrivals, func(next arrival) bool {
		t := next.ticket
		if t.stage != gone && t.tokens == 0 && nowS < next.committedS+verdictS {
			return false
		}
		if !t.rejected {
			state.StartedSequences = state.StartedSequences.With(len(state.Started), int(t.sequences))
			started := a.withEveryChoice(t)
			state.Started = append(state.Started, started)
			if t.handed {
				state.HandedTokens += started.PromptTokens - started.CachedTokens
			}
		}
		return true
	})
}

// withEveryChoice counts a prompt once for each choice. An engine reads it again for each, as far as its cache does not supply it.
func (a *Account) withEveryChoice(t *Ticket) report.Started {
	started := t.started
	if t.batch || t.sequences == 1 {
		return started
	}
	againTokens := uint32(narrow(int(t.sequences-1) * int(started.PromptTokens)))
	started.PromptTokens += againTokens
	started.CachedTokens += uint32(min(a.prefixes.share(), 1) * float32(againTokens))
	return started
}
