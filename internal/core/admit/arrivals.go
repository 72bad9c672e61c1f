package admit

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// An engine that will reject a request does so within verdictS.
	verdictS = 2.0
	// partS is how much reading is reported at a time, of a request with many sequences.
	partS = 1.0
)

// arrival is a new request that the planner has yet to be told all of, or whose prompt may yet be left unread.
type arrival struct {
	ticket     *Ticket
	committedS float64
	// told counts the sequences that have been reported.
	told int
	// last is the latest part that was reported, at lastS.
	last  report.Started
	lastS float64
}

// Reject says that the engine has refused the request as its client's mistake, and so does no work for it.
func (t *Ticket) Reject() { t.rejected = true }

// tellArrivals reports the new requests that are work for the site. A rejected one is not, so each
// waits for its first token, or until its engine has had time to reject it.
func (a *Account) tellArrivals(nowS float64, state *report.Instance) {
	state.Started, state.StartedSequences, state.HandedTokens, state.Unread = state.Started[:0], nil, 0, nil
	state.StartedContexts = nil
	for at := range a.arrivals {
		next := &a.arrivals[at]
		t := next.ticket
		if next.told >= int(t.sequences) {
			a.takeBackUnread(nowS, next, state)
			continue
		}
		if t.rejected || t.stage != gone && t.tokens == 0 && nowS < next.committedS+verdictS {
			continue
		}
		started, sequences := a.nextPart(nowS, next)
		if sequences == 0 {
			continue
		}
		if next.told == 0 {
			context := t.context
			context.ArrivingTokens = min(context.ArrivingTokens, started.PromptTokens-min(started.CachedTokens, started.PromptTokens))
			state.StartedContexts = state.StartedContexts.With(len(state.Started), context)
		}
		next.told, next.last, next.lastS = next.told+sequences, started, nowS
		state.StartedSequences = state.StartedSequences.With(len(state.Started), sequences)
		state.Started = append(state.Started, started)
		if t.handed {
			state.HandedTokens += started.PromptTokens - started.CachedTokens
		}
	}
	a.arrivals = slices.DeleteFunc(a.arrivals, func(next arrival) bool {
		t := next.ticket
		return t.rejected || next.told >= int(t.sequences) && (t.sequences > 1 || t.tokens > 0 || t.stage != prefilling)
	})
}

// takeBackUnread corrects the report of a prompt, if its request has ended before there was time to read it.
func (a *Account) takeBackUnread(nowS float64, told *arrival, state *report.Instance) {
	if t := told.ticket; t.stage != gone || t.tokens > 0 {
		return
	}
	tokens := float64(told.last.PromptTokens - min(told.last.CachedTokens, told.last.PromptTokens))
	if share := 1 - numeric.Ratio(nowS-told.committedS, a.profile.PrefillS(tokens)); share*tokens >= 1 {
		state.Unread = append(state.Unread, report.Unread{Told: told.last, ToldMS: uint32(1000 * (nowS - told.lastS)), Tokens: uint32(share * tokens)})
	}
}

// nextPart is as much of an arrival as is now due. The planner takes what it is told for a rate, so it hears of many sequences
// no faster than one instance reads them, and of no work that a request's early end has spared.
func (a *Account) nextPart(nowS float64, next *arrival) (part report.Started, sequences int) {
	t := next.ticket
	part, sequences = a.withEveryChoice(t), int(t.sequences)-next.told
	all, unreadTokens := float64(t.sequences), float64(part.PromptTokens-min(part.CachedTokens, part.PromptTokens))
	eachS := a.profile.PrefillS(unreadTokens) / all
	divided, abandoned := next.told > 0 || t.sequences > 1 && all*eachS > partS, t.stage == gone && t.tokens == 0
	if !divided && !abandoned {
		return part, sequences
	}
	untoldS, readShare := nowS-next.committedS-float64(next.told)*eachS, 1.0
	switch {
	case t.stage == gone:
		readShare = numeric.Clamp(numeric.Ratio(untoldS, float64(sequences)*eachS), 0, 1)
		if made := float32(max(float64(t.tokens)/all, 1)); made < part.Answer.Tokens {
			part.Answer = estimate.Means{Tokens: made, AgeTokens: made / 2}
		}
	case untoldS < 0:
		return part, 0
	case float64(sequences)*eachS > partS:
		sequences = max(int(partS/eachS), 1)
	}
	share := float64(sequences) / all
	part.CachedTokens = uint32(share * (float64(part.PromptTokens) - unreadTokens))
	part.PromptTokens = part.CachedTokens + uint32(share*readShare*unreadTokens)
	part.MissedTokens = uint32(share * readShare * float64(part.MissedTokens))
	return part, sequences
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
