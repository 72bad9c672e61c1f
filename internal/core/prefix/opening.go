package prefix

// Many conversations open with the same system prompt, which an engine holds once. A turn matches only its own last turn, so each
// conversation would count that prompt again, and the cache would seem to reach much less far than it does.

// Prompts have the same opening if their first keyBlocks are the same, which is 256 tokens. Up to openingBlocks of it, or about 8,000 tokens, are compared.
const keyBlocks, openingBlocks = 5, 64

// Opening is a hash of the prompt's first 512 tokens, or 0 if it has fewer. Less would not be worth placing a request by.
func (c Chain) Opening() uint64 {
	if blocks := Blocks(512); blocks <= len(c) {
		return c[blocks-1]
	}
	return 0
}

// opening is the start of the latest prompt that began in one way.
type opening struct {
	context *Context
	chain   Chain
}

// shareOpening leaves the last context that opened as this one does with only what the two do not have in common.
func (c *Cache) shareOpening(context *Context, chain Chain) {
	if len(chain) < keyBlocks {
		return
	}
	chain, context.openingKey = chain[:min(len(chain), openingBlocks)], chain[keyBlocks-1]
	last := c.openings[context.openingKey]
	if last == nil {
		if c.openings == nil {
			c.openings = map[uint64]*opening{}
		}
		last = &opening{}
		c.openings[context.openingKey] = last
	}
	blocks := 0
	for blocks < min(len(chain), len(last.chain)) && chain[blocks] == last.chain[blocks] {
		blocks++
	}
	if earlier := last.context; blocks > 0 {
		c.share(earlier, context, earlier.promptTokens*min(Tokens(blocks), earlier.estimatedTokens)/earlier.estimatedTokens)
	}
	last.context, last.chain = context, append(last.chain[:0], chain...)
}

func (c *Cache) forgetOpening(context *Context) {
	if last := c.openings[context.openingKey]; last != nil && last.context == context {
		delete(c.openings, context.openingKey)
	}
}
