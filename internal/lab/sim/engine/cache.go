package engine

import "slices"

// prefixCache follows vLLM's: blocks that no request uses stay in whatever KV
// memory is free, and the least recently used go first. Unlike vLLM, running
// requests that share a prefix are each charged for it.
//
// Tokens that no name covers can never be found again, but they push others out
// all the same. One nameless block stands for all those of a request.
//
// A fleet's caches hold millions of blocks, so these refer to each other by position, and the collector need not read them.
// blocks[0] is no block. It closes the ring of idle ones, in which the next to go comes first.
type prefixCache struct {
	named      map[uint64]blockID
	blocks     []block
	idleTokens int
	// spare heads the list, by next, of the positions that hold no block.
	spare blockID
}

type blockID int32

// block is in the ring exactly while it has no users.
type block struct {
	name           uint64
	tokens         int32
	previous, next blockID
	users          int16
	nameless       bool
}

// lookUp pins the leading blocks that are cached, and returns their tokens.
func (c *prefixCache) lookUp(r *Request, tokens int) int {
	for _, name := range r.wholeBlocks(tokens)[len(r.pinned):] {
		id, cached := c.named[name]
		if !cached {
			break
		}
		c.pin(r, id)
	}
	return len(r.pinned) * r.BlockTokens
}

// holds reports whether the request's first tokens are cached. A block outlives those that follow it, so the last one tells.
func (c *prefixCache) holds(r *Request, tokens int) bool {
	names := r.wholeBlocks(tokens)
	if len(names) == 0 {
		return true
	}
	_, cached := c.named[names[len(names)-1]]
	return cached
}

// store adds and pins the blocks of the request's first tokens.
func (c *prefixCache) store(r *Request, tokens int) {
	for _, name := range r.wholeBlocks(tokens)[len(r.pinned):] {
		id, cached := c.named[name]
		if !cached {
			id = c.addIdle(block{name: name, tokens: int32(r.BlockTokens)})
			c.named[name] = id
		}
		c.pin(r, id)
	}
}

func (c *prefixCache) addIdle(b block) blockID {
	if c.named == nil {
		c.named, c.blocks = map[uint64]blockID{}, make([]block, 1)
	}
	id := c.spare
	if id == 0 {
		id, c.blocks = blockID(len(c.blocks)), append(c.blocks, b)
	} else {
		c.spare, c.blocks[id] = c.blocks[id].next, b
	}
	c.enterIdle(id)
	return id
}

func (c *prefixCache) pin(r *Request, id blockID) {
	if c.blocks[id].users == 0 {
		c.leaveIdle(id)
	}
	c.blocks[id].users++
	r.pinned = append(r.pinned, id)
}

// release leaves the tokens that a request has computed in the cache. It unpins from the end, so that a prefix outlives what follows it.
func (c *prefixCache) release(r *Request, computedTokens int) {
	rest := computedTokens - len(r.pinned)*r.BlockTokens
	if r.BlockTokens > 0 && rest >= r.BlockTokens {
		c.addNameless(int32(rest - rest%r.BlockTokens))
	}
	for _, id := range slices.Backward(r.pinned) {
		c.blocks[id].users--
		if c.blocks[id].users == 0 {
			c.enterIdle(id)
		}
	}
	r.pinned = nil
}

// addNameless joins the tokens to the newest idle block, if that is nameless too, since nothing could tell the two apart.
func (c *prefixCache) addNameless(tokens int32) {
	if c.idleTokens > 0 {
		if newest := &c.blocks[c.blocks[0].previous]; newest.nameless {
			newest.tokens += tokens
			c.idleTokens += int(tokens)
			return
		}
	}
	c.addIdle(block{nameless: true, tokens: tokens})
}

func (c *prefixCache) shrinkTo(freeTokens int) {
	for c.idleTokens > max(freeTokens, 0) {
		id, over := c.blocks[0].next, c.idleTokens-max(freeTokens, 0)
		b := &c.blocks[id]
		if b.nameless && over < int(b.tokens) {
			b.tokens -= int32(over)
			c.idleTokens -= over
			return
		}
		c.leaveIdle(id)
		if !b.nameless {
			delete(c.named, b.name)
		}
		b.next, c.spare = c.spare, id
	}
}

func (c *prefixCache) enterIdle(id blockID) {
	b, newest := &c.blocks[id], c.blocks[0].previous
	b.previous, b.next = newest, 0
	c.blocks[newest].next, c.blocks[0].previous = id, id
	c.idleTokens += int(b.tokens)
}

func (c *prefixCache) leaveIdle(id blockID) {
	b := &c.blocks[id]
	c.blocks[b.previous].next, c.blocks[b.next].previous = b.next, b.previous
	c.idleTokens -= int(b.tokens)
}

func (r *Request) wholeBlocks(tokens int) []uint64 {
	if r.BlockTokens <= 0 {
		return nil
	}
	return r.Blocks[:min(len(r.Blocks), tokens/r.BlockTokens)]
}
