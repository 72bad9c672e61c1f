package place

import (
	"cmp"
	"slices"
)

// A site that loses all its peers needs nearly every instance to read the answers that move. An instance then
// stays awake until its last answer ends, since none may move again. So in such a surge the pool stands in one line, and an answer
// starts along it by how long it may yet run. Each kind fills as much of the line as it needs. See journal/riding-through-faults.md.

// life is how long a moved answer may keep its instance awake.
type life uint8

const (
	// lasting answers start from the instances that stay open, at the head of the line.
	lasting life = iota
	// middling ones start at middleShare of it, and fleeting ones from its end.
	middling
	fleeting
	lifeCount
)

const (
	middleShare = 1.0 / 3
	// A lasting answer makes lastingTokens more, which is about a minute and a half, and a middling one middlingTokens.
	lastingTokens, middlingTokens = 3000, 1000
	// An instance can read for surgeReadingS within the recovery gap. No answer takes under leastPlaceShare of one.
	surgeReadingS, leastPlaceShare = 2.0, 1.0 / 64
	// A place at the head costs lastingWeight times its share, since the middle holds a few lasting answers in any case.
	lastingWeight = 3
)

func (s *Search) inSurge() bool { return s.request.Recovery != nil && s.request.Recovery.InSurge }

// life sets the chance that an answer would keep a whole instance awake by itself against the share of one that it takes beside its like.
func (s *Search) life() life {
	r := &s.request
	readS := s.pool.instances[0].spec.Profile.PrefillS(float64(r.contextTokens()))
	share := min(max(readS/surgeReadingS, leastPlaceShare), 0.5)
	outlasts := func(tokens int) float64 {
		return float64(s.expect.Profile.Curve.Outlasts(r.Recovery.Tokens, tokens, r.Traits.MaxTokens))
	}
	switch {
	case outlasts(lastingTokens) > lastingWeight*share:
		return lasting
	case outlasts(middlingTokens) > share:
		return middling
	}
	return fleeting
}

// surgeOrder takes the place of overflowOf's order, byCost. Loads change faster than plans in a surge, so the line goes by rank.
// It has no empty instances apart: a search that runs out of time goes on to its last resorts.
func (s *Search) surgeOrder(nowS float64, byCost [][]*instance) [][]*instance {
	if len(byCost) <= int(capped) || len(s.pool.instances) == 0 { // the pool does not pack
		return byCost
	}
	l := s.placer.lanesOf(nowS, s.pool)
	if l.surge == nil {
		closed := slices.Concat(byCost[listedBusy], byCost[busy], byCost[empty])
		slices.SortFunc(closed, func(a, b *instance) int { return cmp.Compare(a.rank, b.rank) })
		line := slices.Concat(byCost[staysOpen], closed)
		back := slices.Clone(line)
		slices.Reverse(back)
		middle := int(middleShare * float64(len(line)))
		order := func(first, then []*instance) [][]*instance {
			return [][]*instance{first, then, otherRevision: byCost[otherRevision], capped: byCost[capped]}
		}
		l.surge = &[lifeCount][][]*instance{
			lasting: order(line, nil), middling: order(line[middle:], back[len(line)-middle:]), fleeting: order(back, nil),
		}
	}
	return l.surge[s.life()]
}
