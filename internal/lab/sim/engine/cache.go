package engine

import (
	"container/list"
	"slices"
)

// prefixCache follows vLLM's: blocks that no request uses stay in whatever KV
// memory is free, and the least recently used go first. Unlike vLLM, running
// requests that share a prefix are each charged for it.
//
// Tokens that no name covers can never be found again, but they push others out
// all the same. One nameless block stands for all those of a request.
type prefixCache struct {
	blocks     map[uint64]*block
	idle       list.List // of *block, next to go at the front
	idleTokens int
}

type block struct {
	name          uint64
	nameless      bool
	tokens, users int
	idle          *list.Element
}

// lookUp pins the leading blocks that are cached, and returns their tokens.
func (c *prefixCache) lookUp(r *Request, tokens int) int {
	for _, name := range r.wholeBlocks(tokens) {
		b := c.blocks[name]
		if b == nil {
			break
		}
		c.pin(r, b)
	}
	return len(r.pinned) * r.BlockTokens
}

// store adds and pins the blocks of the request's first tokens.
func (c *prefixCache) store(r *Request, tokens int) {
	for _, name := range r.wholeBlocks(tokens)[len(r.pinned):] {
		b := c.blocks[name]
		if b == nil {
			if c.blocks == nil {
				c.blocks = map[uint64]*block{}
			}
			b = &block{name: name, tokens: r.BlockTokens}
			c.blocks[name] = b
		}
		c.pin(r, b)
	}
}

func (c *prefixCache) pin(r *Request, b *block) {
	c.leaveIdle(b)
	b.users++
	r.pinned = append(r.pinned, b)
}

// release leaves the tokens that a request has computed in the cache. It unpins from the end, so that a prefix outlives what follows it.
func (c *prefixCache) release(r *Request, computedTokens int) {
	rest := computedTokens - len(r.pinned)*r.BlockTokens
	if r.BlockTokens > 0 && rest >= r.BlockTokens {
		c.enterIdle(&block{nameless: true, tokens: rest - rest%r.BlockTokens})
	}
	for _, b := range slices.Backward(r.pinned) {
		b.users--
		if b.users == 0 {
			c.enterIdle(b)
		}
	}
	r.pinned = nil
}

func (c *prefixCache) shrinkTo(freeTokens int) {
	for c.idleTokens > max(freeTokens, 0) {
		b, _ := c.idle.Front().Value.(*block)
		over := c.idleTokens - max(freeTokens, 0)
		if b.nameless && over < b.tokens {
			b.tokens -= over
			c.idleTokens -= over
			return
		}
		c.leaveIdle(b)
		if !b.nameless {
			delete(c.blocks, b.name)
		}
	}
}

func (c *prefixCache) enterIdle(b *block) {
	b.idle = c.idle.PushBack(b)
	c.idleTokens += b.tokens
}

func (c *prefixCache) leaveIdle(b *block) {
	if b.idle != nil {
		c.idle.Remove(b.idle)
		c.idleTokens -= b.tokens
		b.idle = nil
	}
}

func (r *Request) wholeBlocks(tokens int) []uint64 {
	if r.BlockTokens <= 0 {
		return nil
	}
	return r.Blocks[:min(len(r.Blocks), tokens/r.BlockTokens)]
}
