// Package prefix tracks where prompts are probably cached, by hashes of their text.
//
// A Chain names a prompt's successive prefixes. Each gate keeps a Cache for each of its engines, which says how
// much of a chain that engine still holds. A Directory, spread over the gates, tells any router which engine to ask.
// All of it may be lost or wrong at the cost of a prefill, and none of it goes to a controller.
package prefix

import (
	"iter"
	"slices"
)

const (
	// Blocks double from leastBlockTokens to blockTokens. They stay so until that is 1/growth of what precedes them, and then
	// keep that share. So a match is never much too short, and a prompt of 100,000 tokens has about 230 blocks.
	leastBlockTokens, blockTokens, growth = 16, 128, 64
	// MostBlocks reach past 8 million tokens.
	MostBlocks = 520
)

// Chain has a hash for each whole block of a prompt, of all its text up to that block's end.
// Tokens here are a router's estimate, from the text's size.
type Chain []uint64

// ends has the length of a prefix of each number of blocks.
var ends = func() (ends [MostBlocks + 1]int) {
	for blocks := range MostBlocks {
		end := ends[blocks]
		ends[blocks+1] = end + max(leastBlockTokens, min(end, blockTokens), end/growth)
	}
	return ends
}()

// Tokens is the length of so many blocks.
func Tokens(blocks int) int { return ends[min(blocks, MostBlocks)] }

// Blocks counts the whole blocks in so many tokens.
func Blocks(tokens int) int {
	after, _ := slices.BinarySearch(ends[:], max(tokens, 0)+1)
	return after - 1
}

// Salted is the chain of the same text under another cache salt.
func (c Chain) Salted(salt uint64) Chain {
	if salt == 0 {
		return c
	}
	salted := make(Chain, len(c))
	for at, mark := range c {
		salted[at] = mark ^ salt
	}
	return salted
}

// marks yields the hashes under which a prompt is filed: its last, and then ever further apart. The next
// turn nearly always shares one of the last two, and a prompt that branches off earlier finds a shorter one.
func (c Chain) marks() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for back := 0; back < len(c); back = max(2*back, 1) {
			if !yield(c[len(c)-1-back]) {
				return
			}
		}
	}
}

// filed is a prompt that is kept under its marks.
type filed struct {
	blocks int
	// atS is when it was last used.
	atS float64
}

func (f *filed) filing() *filed { return f }

// continuedBy reports whether a prompt that shares so many blocks goes on from this one's end, and does not branch off earlier.
func (f *filed) continuedBy(blocks int) bool { return blocks >= f.blocks-1 }

// best finds the filed prompt that a chain has most to gain from, and returns the blocks that they share, or 0.
// That is the longest match, unless the chain continues a later prompt that is not much shorter. So a
// conversation that was wound back follows its own turns, and not the old ones that it is repeating.
func best[V interface{ filing() *filed }](c Chain, byMark func(uint64) (V, bool)) (value V, blocks int) {
	const shareOfContinued, shareOfBranch = 0.9, 0.5
	leastTokens := 0.0
	for at, mark := range slices.Backward(c[:min(len(c), MostBlocks)]) {
		if float64(Tokens(at+1)) < leastTokens {
			break
		}
		found, ok := byMark(mark)
		if !ok {
			continue
		}
		continued := found.filing().continuedBy(at + 1)
		if blocks > 0 && (!continued || found.filing().atS <= value.filing().atS) {
			continue
		}
		value, blocks = found, at+1
		leastTokens = shareOfBranch * float64(Tokens(blocks))
		if continued {
			leastTokens = shareOfContinued * float64(Tokens(blocks))
		}
	}
	return value, blocks
}
