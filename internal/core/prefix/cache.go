package prefix

import (
	"maps"
	"math"
	"slices"
)

const (
	// Contexts are remembered up to rememberedShare of the engine's reach, so that a larger cache can show itself.
	rememberedShare = 1.5
	// mostContexts bounds a Cache at about 1 MB.
	mostContexts = 2048
	// safeShare of the reach, and of KV memory, is counted on. The rest covers what running answers add before a prompt's turn comes.
	safeShare = 0.92
	// roundingTokens is what an engine may lose of a prefix to its own blocks.
	roundingTokens = 64
	// A miss is a surprise if over surpriseShare of what was counted on was not there, and that is over surpriseTokens.
	surpriseShare, surpriseTokens = 0.25, 512
	// doubtS is how long a surprise is held against the engine's cache.
	doubtS = 120.0
	// A count moves the reach learnShare of the way to what it shows.
	learnShare = 0.5
)

// Cache follows one engine's prefix cache. Contexts that no request uses stay in whatever KV memory is free,
// the least recently used go first, and each loses its end before its start.
type Cache struct {
	// reachTokens is how much the engine holds, running requests included. Its counts of cached tokens correct it.
	reachTokens, kvTokens float64
	byMark                map[uint64]*Context
	sieve                 sieve // of byMark
	// idle has the contexts whose requests have ended, the least recently used first. Only the first ever leaves.
	// It is a slice since every report reads it, and a linked list made that wait for memory at each context.
	idle       []*Context
	idleTokens int
	// The last safeContexts of idle, with safeTokens of their own, were too recent to be pushed out when Crowding last looked.
	// It goes on from there, and so reads few contexts.
	safeContexts, safeTokens int
	// releasedTokens is the most by which a depth can have fallen since depths were last recorded.
	releasedTokens int
	// openings has an entry for each way in which its contexts begin.
	openings      map[uint64]*opening
	doubtedUntilS float64
	// Contexts that were read before trustedFromS are not counted on: one of them missed at missedS, and a reset takes them all.
	trustedFromS, missedS float64
	// keptAtS is when a context that is likely to return was last released.
	keptAtS float64
}

// Context is a prompt that the engine has read, with its answer.
type Context struct {
	// The fields that Kept reads come first, so that they share a line of the processor's cache.
	filed
	// kept is set if it is likely to return, idle while it is in the Cache's list, and gone once it is forgotten.
	kept, idle, gone bool
	// safe is set while it is among the Cache's safeContexts.
	safe, counted bool
	// The router put the prompt at estimatedTokens, and the engine at promptTokens. tokens has the answer too.
	estimatedTokens, promptTokens, tokens int
	// sharedTokens of its start are counted with sharer, which has used them since.
	sharedTokens int
	sharer       *Context
	// deepestTokens is the most that is known to have been ahead of it in memory.
	deepestTokens int
	// commonTokens of its start are taken to be in other engines' caches too.
	commonTokens int
	marks        []uint64
	// readS is when the engine read it.
	readS float64
	// openingKey finds its opening, if it is the latest to have that.
	openingKey uint64
}

func (x *Context) ownTokens() int { return max(x.tokens-x.sharedTokens, 0) }

// Match is what a Cache knows of a prompt. Its zero value is a prompt that is new.
type Match struct {
	// The first EstimatedTokens of the prompt, by the router's estimate, have been here before. Tokens is the engine's
	// figure for them, which is known if Counted.
	EstimatedTokens, Tokens int
	Counted                 bool
	// WarmTokens of those should still be cached. AnswerTokens more are, if the last answer comes back as it was given.
	WarmTokens, AnswerTokens int
	// SafeTokens of the warm ones are well within reach. Contexts at its edge tend to be missed together.
	SafeTokens int
	// CommonTokens of the warm ones are taken to be in other engines' caches too, as a popular system prompt is.
	CommonTokens int
	// Held is set if most of Tokens should be cached, and Sure if the engine has not lately surprised.
	Held, Sure bool

	// continues is set if the prompt goes on from the end of the context that it matches, and does not branch off earlier.
	from        *Context
	continues   bool
	depthTokens int
	// The context was read at readS, and matched at atS.
	readS, atS float64
	// refreshed is set if a later prompt had used most of those tokens again, so that a hit says nothing of the cache's reach.
	refreshed bool
}

// Returned records that the context which the prompt continues has had its next turn, here or elsewhere, and so is not expected again.
func (m *Match) Returned() {
	if m.from != nil && m.continues {
		m.from.kept = false
	}
}

// FoundByChance records that the prompt was placed with no regard to any cache. What it shares here with
// a prompt that it does not continue, it would then be as likely to share on any other engine.
func (m *Match) FoundByChance() {
	if !m.continues {
		m.CommonTokens = m.SafeTokens
	}
}

// NewCache returns the cache of an engine that has read nothing.
func NewCache(kvTokens int) Cache {
	return Cache{reachTokens: float64(kvTokens), kvTokens: float64(kvTokens), keptAtS: math.Inf(-1)}
}

// Match looks a prompt up. busyTokens is the KV memory that requests are likely to hold, and doubtedTokens how much more they may.
func (c *Cache) Match(nowS float64, chain Chain, busyTokens, doubtedTokens int) Match {
	context, blocks := best(chain, func(mark uint64) (*Context, bool) {
		if !c.sieve.mayHave(mark) {
			return nil, false
		}
		context, ok := c.byMark[mark]
		return context, ok
	})
	if blocks == 0 {
		return Match{}
	}
	m := Match{EstimatedTokens: Tokens(blocks), Counted: context.counted, from: context, continues: context.continuedBy(blocks)}
	m.Tokens = context.promptTokens * min(m.EstimatedTokens, context.estimatedTokens) / context.estimatedTokens
	if context.idle {
		m.depthTokens = busyTokens
		for at := len(c.idle) - 1; c.idle[at] != context; at-- {
			m.depthTokens += c.idle[at].ownTokens()
		}
	}
	m.depthTokens = max(max(m.depthTokens, context.deepestTokens)-context.sharedTokens, 0)
	heldTokens := min(max(int(c.reachTokens)-m.depthTokens, 0), context.tokens)
	m.WarmTokens = max(min(heldTokens, m.Tokens)-roundingTokens, 0)
	if m.continues {
		m.AnswerTokens = max(heldTokens-m.Tokens, 0)
	}
	m.Held = 2*heldTokens > m.Tokens
	safeTokens := int(safeShare*min(c.reachTokens, c.kvTokens)) - m.depthTokens
	if context.idle {
		safeTokens -= doubtedTokens
	}
	if m.readS, m.atS = context.readS, nowS; m.readS >= c.trustedFromS {
		m.SafeTokens = max(min(safeTokens, m.WarmTokens), 0)
	}
	m.CommonTokens = min(context.commonTokens, m.WarmTokens)
	m.Sure = nowS >= c.doubtedUntilS
	return m
}

// Prompt describes a request to a Cache.
type Prompt struct {
	Chain Chain
	// EstimatedTokens is the router's figure, and Tokens the best that the gate has.
	EstimatedTokens, Tokens int
	Kept                    bool
}

// Read records that the engine has read a prompt.
func (c *Cache) Read(nowS float64, prompt Prompt, match *Match) *Context {
	context := &Context{
		filed: filed{len(prompt.Chain), nowS}, marks: slices.Collect(prompt.Chain.marks()), kept: prompt.Kept, readS: nowS,
		estimatedTokens: max(prompt.EstimatedTokens, 1), promptTokens: prompt.Tokens, tokens: prompt.Tokens, commonTokens: match.CommonTokens,
	}
	if match.from != nil && !match.from.gone {
		match.refreshed = 2*match.from.sharedTokens > match.Tokens
		c.share(match.from, context, match.Tokens)
		match.Returned()
	}
	match.from = nil
	c.shareOpening(context, prompt.Chain)
	if c.byMark == nil {
		c.byMark = map[uint64]*Context{}
	}
	for _, mark := range context.marks {
		if c.byMark[mark] = context; !c.sieve.add(mark) {
			c.sieve.remake(maps.Keys(c.byMark), len(c.byMark))
		}
	}
	return context
}

// share leaves an earlier context with only what a later one has not used.
func (c *Cache) share(earlier, later *Context, tokens int) {
	if tokens < earlier.sharedTokens {
		return
	}
	before := earlier.ownTokens()
	earlier.sharedTokens, earlier.sharer = tokens, later
	if earlier.idle {
		c.idleTokens += earlier.ownTokens() - before
	}
	if earlier.safe {
		c.safeTokens += earlier.ownTokens() - before
	}
}

// takeBack makes a context that is ending the last user of its start, if the one that used it since has ended first.
func (c *Cache) takeBack(context *Context) {
	last, tokens := context, context.sharedTokens
	for last.sharer != nil {
		last, tokens = last.sharer, min(tokens, last.sharedTokens)
	}
	if last.idle || last.gone {
		context.sharedTokens, context.sharer = 0, nil
		c.share(last, context, tokens)
	}
}

// Count gives a running context the engine's count of its prompt.
func (x *Context) Count(promptTokens int) {
	x.promptTokens, x.tokens, x.counted = promptTokens, promptTokens, true
}

// Release records that a context's request has ended, with an answer of so many tokens. busyTokens still counts it.
func (c *Cache) Release(nowS float64, context *Context, answerTokens, busyTokens int) {
	if context.gone || context.idle {
		return
	}
	if c.releasedTokens += context.promptTokens; float64(c.releasedTokens) > (1-safeShare)/4*c.reachTokens {
		c.recordDepths(busyTokens)
	}
	c.takeBack(context)
	context.tokens, context.atS = context.promptTokens+answerTokens, nowS
	c.idleTokens += context.ownTokens()
	if context.kept {
		c.keptAtS = nowS
	}
	if last := len(c.idle) - 1; last >= 0 && len(context.marks) == 0 && len(c.idle[last].marks) == 0 {
		both, safe := c.idle[last], c.idle[last].safe // neither can be found again, so one stands for both
		c.setSafe(both, false)
		both.tokens += context.tokens
		c.setSafe(both, safe)
	} else {
		context.idle, c.idle = true, append(c.idle, context)
		c.setSafe(context, true)
	}
	for {
		oldest := c.idle[0]
		if len(c.idle) <= mostContexts && float64(c.idleTokens-oldest.ownTokens()) <= rememberedShare*max(c.reachTokens, c.kvTokens) {
			return
		}
		c.forget(oldest)
		c.idle[0], c.idle = nil, c.idle[1:]
		c.idleTokens -= oldest.ownTokens()
	}
}

// recordDepths notes how much is ahead of each idle context. Running requests may each hold a copy of their common start,
// so less is ahead once they end. But what they pushed out does not come back.
func (c *Cache) recordDepths(busyTokens int) {
	c.releasedTokens = 0
	for _, older := range slices.Backward(c.idle) {
		older.deepestTokens = max(older.deepestTokens, busyTokens)
		busyTokens += older.ownTokens()
	}
}

func (c *Cache) forget(context *Context) {
	for _, mark := range context.marks {
		if c.byMark[mark] == context {
			delete(c.byMark, mark)
		}
	}
	c.forgetOpening(context)
	c.setSafe(context, false)
	context.idle, context.gone = false, true
}

// Clear forgets everything, as an engine does when it restarts.
func (c *Cache) Clear() {
	for _, context := range slices.Concat(c.idle, slices.Collect(maps.Values(c.byMark))) {
		c.forget(context)
	}
	c.idle, c.idleTokens = nil, 0
}

// Distrust stops counting on what was read before a miss, until a later hit shows that it is still there.
func (c *Cache) Distrust(missedS float64) {
	if missedS > c.missedS {
		c.trustedFromS, c.missedS = missedS, missedS
	}
}

// MissedS is the time of the latest miss that was not foreseen, or 0.
func (c *Cache) MissedS() float64 { return c.missedS }

// Learn corrects the cache by how much of a matched prompt the engine says that it had.
func (c *Cache) Learn(nowS float64, match *Match, cachedTokens int) {
	cachedTokens = min(cachedTokens, match.Tokens)
	shownTokens := float64(match.depthTokens + cachedTokens)
	if float64(match.SafeTokens-cachedTokens) > max(surpriseShare*float64(match.SafeTokens), surpriseTokens) {
		c.doubtedUntilS = nowS + doubtS
		c.Distrust(match.atS)
	} else if match.atS > c.missedS && match.continues && cachedTokens >= match.Tokens-roundingTokens {
		c.trustedFromS = min(c.trustedFromS, match.readS)
	}
	switch {
	case match.WarmTokens-cachedTokens > surpriseTokens:
		c.reachTokens += learnShare * min(shownTokens-c.reachTokens, 0)
	case 2*cachedTokens > match.Tokens && shownTokens > c.reachTokens && !match.refreshed:
		c.reachTokens += learnShare * (shownTokens - c.reachTokens)
	case nowS >= c.doubtedUntilS && c.reachTokens < c.kvTokens:
		// A turn is not sent to where it seems to be gone, so a reach that is too short would never be shown wrong.
		c.reachTokens += learnShare * learnShare * (c.kvTokens - c.reachTokens)
	}
}
