package score

import "github.com/ebbgate/ebbgate/internal/lab/record"

// longTurnTokens is the least prompt of a long turn. Reading it again takes a large instance over 2 s.
const longTurnTokens = 33_000

// In a cut, long turns may take so many times as long as before it, and the share of them that hit may fall by so much.
const mostTurnSlowdown, mostLostHitShare = 1.5, 0.10

// leastLongTurns are needed before a cut and in it, to judge that. The mean time of fewer is off by over 10% by chance.
const leastLongTurns = 500

// Cache says what sessions found in the engines' prefix caches.
type Cache struct {
	// Before is the second half of normal operation, since caches start cold.
	Before Turns `json:"before"`
	During Turns `json:"during"`
}

// Turns describes the completed requests of sessions.
type Turns struct {
	Count int `json:"count"`
	// ReusedShare is the share of their prompts' tokens that came from a cache.
	ReusedShare float64 `json:"reused_share"`
	// LoadedShare is the part of that which came from a cache tier, as a share of the same tokens.
	LoadedShare float64 `json:"loaded_share,omitempty"`
	// Long counts the long ones. Such a turn is a hit if over half of its prompt was cached.
	Long            int       `json:"long"`
	LongHitShare    float64   `json:"long_hit_share"`
	LongFirstTokenS Quantiles `json:"long_first_token_s"`
	// LongTurnS is the mean time from sending one to the end of its answer. It leaves out those that may wait.
	LongTurnS float64 `json:"long_turn_s"`
}

// turn is what is kept of a request until it is known when normal operation ended.
type turn struct {
	sentS, firstS, tookS                     float64
	promptTokens, cachedTokens, loadedTokens int
	streams, mayWait                         bool
	// site served it, if its own did not.
	site string
}

// cacheTally keeps every turn.
type cacheTally struct {
	run    *record.Run
	orders *orders
	turns  []turn
}

func (c *cacheTally) add(r *record.Request, runs []engineRun) {
	if !r.Turn || r.Outcome != record.Completed || len(runs) != 1 {
		return
	}
	c.turns = append(c.turns, turn{
		sentS: r.SentS, firstS: r.FirstS, promptTokens: r.PromptTokens, cachedTokens: runs[0].cachedTokens, streams: r.Streams(), site: runs[0].Site,
		tookS: r.EndS - r.SentS, loadedTokens: runs[0].loadedTokens, mayWait: r.MayWaitS > 0,
	})
}

// report is nil for a run with no sessions.
func (c *cacheTally) report() *Cache {
	var before, during []turn
	for _, t := range c.turns {
		if c.orders.inForce(t.sentS) != nil {
			during = append(during, t)
		} else if t.sentS < c.orders.firstS() {
			before = append(before, t)
		}
	}
	if len(before)+len(during) == 0 {
		return nil
	}
	normalS := min(c.orders.firstS(), c.run.DurationS)
	return &Cache{Before: describeTurns(before, normalS/2), During: describeTurns(during, 0)}
}

func describeTurns(turns []turn, fromS float64) (described Turns) {
	var promptTokens, cachedTokens, loadedTokens, hits, timed int
	var firstS histogram
	for _, t := range turns {
		if t.sentS < fromS {
			continue
		}
		described.Count++
		promptTokens += t.promptTokens
		cachedTokens += t.cachedTokens
		loadedTokens += t.loadedTokens
		if t.promptTokens < longTurnTokens {
			continue
		}
		described.Long++
		if 2*t.cachedTokens > t.promptTokens {
			hits++
		}
		if !t.mayWait {
			timed++
			described.LongTurnS += (t.tookS - described.LongTurnS) / float64(timed)
		}
		if t.streams {
			firstS.add(t.firstS)
		}
	}
	described.ReusedShare, described.LoadedShare = share(cachedTokens, promptTokens), share(loadedTokens, promptTokens)
	described.LongHitShare = share(hits, described.Long)
	described.LongFirstTokenS = firstS.quantiles()
	return described
}

// judge notes what the cuts cost long turns beyond their limits.
func (c *Cache) judge(r *Report) {
	if c == nil || min(c.Before.Long, c.During.Long) < leastLongTurns {
		return
	}
	if before, during := c.Before.LongTurnS, c.During.LongTurnS; during > mostTurnSlowdown*before {
		r.miss(SlowTurns, "long turns took %.1f s in a cut and %.1f s before it, and may take %g times as long", during, before, mostTurnSlowdown)
	}
	if before, during := c.Before.LongHitShare, c.During.LongHitShare; during < before-mostLostHitShare {
		r.miss(LostHits, "%.1f%% of long turns hit in a cut and %.1f%% before it, and they may lose %.0f points", 100*during, 100*before, 100*mostLostHitShare)
	}
}

func (p *page) cache(c *Cache) {
	if c == nil {
		return
	}
	p.line("\n%-22s %8s %8s %7s %11s %6s %8s %23s", "Sessions", "turns", "reused", "loaded", "long turns", "hits", "mean, s", "first token p50/99, ms")
	row := func(when string, t Turns) {
		if t.Count > 0 {
			p.line("  %-20s %8d %7.0f%% %6.0f%% %11d %5.0f%% %8.1f %14.0f / %6.0f", when, t.Count, 100*t.ReusedShare, 100*t.LoadedShare,
				t.Long, 100*t.LongHitShare, t.LongTurnS, 1000*t.LongFirstTokenS.P50, 1000*t.LongFirstTokenS.P99)
		}
	}
	row("before", c.Before)
	row("during a cut", c.During)
}
