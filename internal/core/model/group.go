package model

import (
	"fmt"
)

// A group is an engine with several data-parallel ranks. Each rank has its own requests, KV memory and prefix cache, but all take each step
// together, at the pace of the slowest, and none is idle until all are. So a group is one instance, and its profile is of the whole:
//
//   - Power, MaxRunning and KVTokens are sums over the ranks.
//   - PerRequestMs and Per100kKVTokensMs are for work that is spread evenly over the ranks.
//   - PerPromptTokenMs, PrefillTokensPerStep and PrefillW are for one rank's prompts, which hold up every rank.

// MaxRanks is the most that a group may have.
const MaxRanks = 512

// RankCount is 1 for an engine that is no group.
func (p *Profile) RankCount() int { return max(p.Ranks, 1) }

func (p *Profile) validateRanks() error {
	switch {
	case p.Ranks < 0 || p.Ranks > MaxRanks:
		return fmt.Errorf("ranks: is %d, but must be from 1 to %d", p.Ranks, MaxRanks)
	case p.Ranks > min(p.MaxRunning, p.KVTokens):
		return fmt.Errorf("ranks: is %d, which leaves some rank no room: max_running and kv_tokens are sums over all the ranks", p.Ranks)
	}
	return nil
}

// WithRanks is the profile of an engine whose metrics show so many ranks. A profile that gives no ranks is taken to be of them all.
func (p Profile) WithRanks(shown int) (Profile, error) {
	if p.Ranks > 0 && p.Ranks != shown {
		return p, fmt.Errorf("its profile has ranks: %d, but its metrics show %d: run `ebbgate calibrate` on it", p.Ranks, shown)
	}
	if shown > 1 {
		p.Ranks = shown
	}
	return p, p.validateRanks()
}

// OnAnyRank is the profile of a group that cannot be told which rank to use. Every request may then go to the same rank,
// and a conversation need not return to the rank that has it cached.
func (p Profile) OnAnyRank() Profile {
	if p.EnginePicksRank = p.Ranks > 1; p.EnginePicksRank {
		p.MaxRunning, p.KVTokens, p.NoPrefixCache = p.MaxRunning/p.Ranks, p.KVTokens/p.Ranks, true
	}
	return p
}

// NamedRanks is how many ranks a gate chooses among. It is 1 if it has no choice.
func (p *Profile) NamedRanks() int {
	if p.EnginePicksRank {
		return 1
	}
	return p.RankCount()
}

// PromptW is what a busy instance draws beyond DecodeW while one rank prefills.
func (p *Profile) PromptW(running float64) float64 {
	if p.Ranks <= 1 {
		return p.PrefillW - p.DecodeW(running)
	}
	aloneW := p.DecodeW(1)
	return p.PrefillW - aloneW - (p.DecodeW(running)-aloneW)/float64(p.Ranks)
}
