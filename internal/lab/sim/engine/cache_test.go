package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// singleBlocks is the cache that prefixCache must pass for: a list of blocks in order of use.
type singleBlocks struct {
	users map[uint64]int
	idle  []uint64
}

func (c *singleBlocks) cached(names []uint64) (blocks int) {
	for _, name := range names {
		if _, cached := c.users[name]; !cached {
			break
		}
		blocks++
	}
	return blocks
}

func (c *singleBlocks) pin(names []uint64) {
	for _, name := range names {
		c.users[name]++
	}
	c.idle = slices.DeleteFunc(c.idle, func(name uint64) bool { return c.users[name] > 0 })
}

func (c *singleBlocks) release(names []uint64) {
	for _, name := range slices.Backward(names) {
		if c.users[name]--; c.users[name] == 0 {
			c.idle = append(c.idle, name)
		}
	}
}

func (c *singleBlocks) shrinkTo(blocks int) {
	for ; len(c.idle) > blocks; c.idle = c.idle[1:] {
		delete(c.users, c.idle[0])
	}
}

func TestACacheOfPiecesHoldsWhatOneOfSingleBlocksWould(t *testing.T) {
	const blockTokens = 16
	random := rand.New(rand.NewPCG(1, 1))
	// A text branches off a common one at any block. Some branches' names count up, and others' do not.
	text := func() (names []uint64) {
		branchesAt, branch := random.IntN(12), uint64(1+random.IntN(3))
		for at := range 1 + random.IntN(40) {
			if at < branchesAt {
				names = append(names, uint64(at))
			} else {
				names = append(names, branch<<32+uint64(branchesAt)<<16+uint64(at)*(1+branch%2))
			}
		}
		return names
	}
	var cache prefixCache
	var running []*Request
	single := singleBlocks{users: map[uint64]int{}}
	for range 20_000 {
		if len(running) < 1+random.IntN(4) {
			r := &Request{Blocks: text(), BlockTokens: blockTokens}
			found := single.cached(r.Blocks)
			require.Equal(t, found == len(r.Blocks), cache.holds(r, len(r.Blocks)*blockTokens))
			require.Equal(t, found*blockTokens, cache.lookUp(r, len(r.Blocks)*blockTokens))
			cache.store(r, (found+random.IntN(len(r.Blocks)-found+1))*blockTokens)
			single.pin(r.Blocks[:r.pinned.blocks])
			running = append(running, r)
			continue
		}
		at, freeTokens := random.IntN(len(running)), random.IntN(300*blockTokens)
		r := running[at]
		running = slices.Delete(running, at, at+1)
		single.pin(r.Blocks[r.pinned.blocks:])
		cache.store(r, len(r.Blocks)*blockTokens)
		single.release(r.Blocks)
		cache.release(r, 0)
		single.shrinkTo(freeTokens / blockTokens)
		cache.shrinkTo(freeTokens)
		require.Equal(t, len(single.idle)*blockTokens, cache.idleTokens)
	}
}

func TestAConversationOfManyTurnsIsOnePiece(t *testing.T) {
	var cache prefixCache
	var names []uint64
	for turn := range uint64(50) {
		names = append(names, 2*turn, 2*turn+1)
		r := &Request{Blocks: names, BlockTokens: 1}
		cache.store(r, len(names))
		cache.release(r, 0)
	}
	require.Len(t, cache.named, 1)
}
