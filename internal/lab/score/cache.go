package score

import "github.com/ebbgate/ebbgate/internal/lab/record"

// longTurnTokens is the least prompt of a long turn. Reading it again takes a large instance over 2 s.
const longTurnTokens = 33_000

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
	// Long counts the long ones. Such a turn is a hit if over half of its prompt was cached.
	Long            int       `json:"long"`
	LongHitShare    float64   `json:"long_hit_share"`
	LongFirstTokenS Quantiles `json:"long_first_token_s"`
}

// turn is what is kept of a request until it is known when normal operation ended.
type turn struct {
	sentS, firstS              float64
	promptTokens, cachedTokens int
	streams                    bool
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
	var promptTokens, cachedTokens, hits int
	var firstS histogram
	for _, t := range turns {
		if t.sentS < fromS {
			continue
		}
		described.Count++
		promptTokens += t.promptTokens
		cachedTokens += t.cachedTokens
		if t.promptTokens < longTurnTokens {
			continue
		}
		described.Long++
		if 2*t.cachedTokens > t.promptTokens {
			hits++
		}
		if t.streams {
			firstS.add(t.firstS)
		}
	}
	described.ReusedShare = share(cachedTokens, promptTokens)
	described.LongHitShare = share(hits, described.Long)
	described.LongFirstTokenS = firstS.quantiles()
	return described
}

func (p *page) cache(c *Cache) {
	if c == nil {
		return
	}
	p.line("\n%-22s %8s %8s %11s %6s %28s", "Sessions", "turns", "reused", "long turns", "hits", "their first token p50/99, ms")
	row := func(when string, t Turns) {
		if t.Count > 0 {
			p.line("  %-20s %8d %7.0f%% %11d %5.0f%% %19.0f / %6.0f",
				when, t.Count, 100*t.ReusedShare, t.Long, 100*t.LongHitShare, 1000*t.LongFirstTokenS.P50, 1000*t.LongFirstTokenS.P99)
		}
	}
	row("before", c.Before)
	row("during a cut", c.During)
}
