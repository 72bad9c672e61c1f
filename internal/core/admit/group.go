package admit

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// The ranks of a data-parallel group take each step together, so one Account has all their deadlines and one measure of their speed.
// If the gate can name the rank, each ticket has one, and places, KV memory and cached prefixes are counted by rank.
// Every ticket of any other engine has rank 0.

const (
	// What a request adds to its rank's steps is weighed, against a wait for prompts, as if for weighedSteps.
	weighedSteps = 50
	// A rank that is over roomyShare of its limits is passed over if another has evenShare of them more to spare.
	evenShare = 0.05
)

// holding is what one rank has been given.
type holding struct {
	sequences, kvTokens int
	// started is the work of its unread prompts that need not wait for a round, and held that of the rest.
	started, held prefill
	// committedS is the likely work of those that the engine has.
	committedS float64
}

// Rank is the data-parallel rank on which the request must run, if its engine can be told.
func (t *Ticket) Rank() int { return int(t.rank) }

// Regroup takes the engine's profile for another layout of its ranks. It returns false, and changes nothing, while any request holds room.
func (a *Account) Regroup(profile model.Profile) bool {
	if len(a.tickets) > 0 {
		return false
	}
	a.profile, a.prefixes, a.lockstep = profile, prefixes{}, nil
	for range profile.NamedRanks() {
		a.prefixes.caches = append(a.prefixes.caches, prefix.NewCache(a.rankKVTokens()))
	}
	if ranks := profile.NamedRanks(); ranks > 1 {
		a.lockstep = &lockstep{queuedS: make([]float64, ranks), doubted: make([]bool, ranks), holdings: make([]holding, ranks)}
	}
	return true
}

// RankDoubted reports whether SetRankDoubted has marked a rank since the last Regroup.
func (a *Account) RankDoubted(rank int) bool { return a.namesRank(rank) && a.lockstep.doubted[rank] }

// SetRankDoubted says whether a rank may have failed alone. Such a rank gets no request unless all are doubted, which is for the engine's health to judge.
func (a *Account) SetRankDoubted(rank int, doubted bool) {
	if a.namesRank(rank) {
		a.lockstep.doubted[rank] = doubted
	}
}

func (a *Account) namesRank(rank int) bool { return a.lockstep != nil && rank < a.profile.Ranks }

func (a *Account) rankKVTokens() int { return a.profile.KVTokens / a.profile.NamedRanks() }

func (a *Account) rankMaxRunning() int { return a.profile.MaxRunning / a.profile.NamedRanks() }

// holdings sums a group's tickets by rank. The slice is valid until the next call.
func (a *Account) holdings() []holding {
	holdings := a.lockstep.holdings
	clear(holdings)
	for _, t := range a.tickets {
		holdings[t.rank].add(t, a.observer.atS)
	}
	return holdings
}

func (h *holding) add(t *Ticket, nowS float64) {
	h.sequences, h.kvTokens = h.sequences+int(t.sequences), h.kvTokens+t.kvTokens()
	if t.stage != decoding {
		h.owe(t.owed, t.held(nowS))
	}
	if t.stage == prefilling {
		h.committedS += float64(t.likelyS)
	}
}

func (h *holding) owe(work prefill, held bool) {
	if held {
		h.held = h.held.plus(work)
	} else {
		h.started = h.started.plus(work)
	}
}

// onRank is what shares a rank's places and KV memory.
func (a *Account) onRank(rank int16) (sequences, kvTokens int) {
	if a.lockstep == nil {
		return a.sequences, a.kvTokens
	}
	h := &a.holdings()[rank]
	return h.sequences, h.kvTokens
}

// rankIsFull reports whether the candidate would take its rank past a share of its places. Others' requests are taken to be spread evenly.
func (a *Account) rankIsFull(candidate *Ticket, share float64) bool {
	if a.lockstep == nil {
		return false
	}
	sequences, _ := a.onRank(candidate.rank)
	foreign := math.Ceil(float64(a.foreign.requests) / float64(a.profile.Ranks))
	return float64(sequences+int(candidate.sequences))+foreign > math.Ceil(share*float64(a.rankMaxRunning()))
}

// addedS is what a rank's requests add to each of its steps.
func (a *Account) addedS(h *holding) float64 {
	p := &a.profile
	return float64(p.Ranks) * (p.DecodeS(float64(h.sequences)) - p.DecodeS(0) + p.ReadKVS(float64(h.kvTokens)))
}

// skewS is how much longer a group's step takes than if its work were spread evenly. candidate may be nil.
func (a *Account) skewS(candidate *Ticket) float64 {
	if a.lockstep == nil {
		return 0
	}
	holdings := a.holdings()
	if candidate != nil {
		holdings[candidate.rank].add(candidate, a.observer.atS)
	}
	var mostS, sumS float64
	for rank := range holdings {
		addedS := a.addedS(&holdings[rank])
		mostS, sumS = max(mostS, addedS), sumS+addedS
	}
	return mostS - sumS/float64(len(holdings))
}

// chooseRank finds where a request's prompt would be read soonest, and its answer slow the group least.
// A turn that has come for its cached context goes to the rank that has that.
func (a *Account) chooseRank(nowS float64, proposal *Proposal) (chosen int16) {
	if a.lockstep == nil {
		return 0
	}
	holdings := a.holdings()
	fullness := func(h *holding) float64 {
		return max(float64(h.sequences)/float64(a.rankMaxRunning()), float64(h.kvTokens+proposal.PromptTokens)/float64(a.rankKVTokens()))
	}
	anyTrusted := slices.Contains(a.lockstep.doubted, false)
	passedOver := func(rank int) bool { return anyTrusted && a.lockstep.doubted[rank] }
	emptiest := math.Inf(1)
	for rank := range holdings {
		if !passedOver(rank) {
			emptiest = min(emptiest, fullness(&holdings[rank]))
		}
	}
	leastS := math.Inf(1)
	for rank := range holdings {
		if passedOver(rank) {
			continue
		}
		h := &holdings[rank]
		costS := -a.profile.PrefillS(float64(a.prefixes.caches[rank].Match(nowS, proposal.Chain, h.kvTokens, 0).WarmTokens))
		if !proposal.Home {
			costS += h.started.s + h.held.s + weighedSteps*a.addedS(h)
		}
		if costS < leastS && (proposal.Home || fullness(h) <= max(roomyShare, emptiest+evenShare)) {
			chosen, leastS = int16(rank), costS
		}
	}
	return chosen
}
