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

// longest finds the longest prefix that is filed, and returns its blocks, or 0.
func longest[V any](c Chain, filed func(mark uint64) (V, bool)) (value V, blocks int) {
	for at, mark := range slices.Backward(c[:min(len(c), MostBlocks)]) {
		found, ok := filed(mark)
		if ok {
			return found, at + 1
		}
	}
	return value, 0
}
