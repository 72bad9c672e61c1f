package place

import "math/bits"

// A whole search may ask a large part of its pool, and in an overload most searches end in a refusal. So a router makes only a few
// whole searches a second that find nothing. Past that the pool is full, and a new request makes a fixed number of proposals:
// to its home, its lanes and the emptiest instances. No instance is then idle, so the order of overflow would save no power.

const (
	// Each search that finds nothing adds fruitlessS to a time that runs down. The pool is full while over fullS is left, of at most twice that.
	fruitlessS, fullS = 0.4, 1.0
	// In a full pool a search makes fullLastResorts, which it draws from fullScanned instances at a time, the emptiest first.
	fullLastResorts, fullScanned = 24, 96
	// Prompts under shortestTokens are the first of lengthClasses.
	shortestTokens, lengthClasses = 256, 10
)

// fullness counts a router's recent searches of one pool that found no room. It has a time for each doubling of a prompt's length,
// since a pool that is full for long prompts may still have room for short ones.
type fullness struct{ untilS [lengthClasses]float64 }

func lengthClass(promptTokens int) int {
	return min(bits.Len(uint(promptTokens/shortestTokens)), lengthClasses-1)
}

// add counts against prompts of that length and all longer ones.
func (f *fullness) add(nowS float64, promptTokens int) {
	for class := lengthClass(promptTokens); class < lengthClasses; class++ {
		f.untilS[class] = min(max(f.untilS[class], nowS)+fruitlessS, nowS+2*fullS)
	}
}

func (f *fullness) full(nowS float64, promptTokens int) bool {
	return f.untilS[lengthClass(promptTokens)] > nowS+fullS
}

// shortened reports whether the search is held to its fixed number of proposals. A moved answer cannot be refused, so its search never is.
func (s *Search) shortened(nowS float64) bool {
	return s.request.Recovery == nil && s.pool.fullness.full(nowS, s.request.PromptTokens)
}

// noteFruitless is called when a search leaves a pool. A guest, or a request that can wait, has passed over instances with room, and so shows nothing.
func (s *Search) noteFruitless(nowS float64) {
	choosy := s.guestIn > 0 && s.pool != s.first || s.request.takesSpareRoom()
	if s.next == len(sources) && s.refusal.Overload() && s.request.Recovery == nil && !choosy {
		s.pool.fullness.add(nowS, s.request.PromptTokens)
	}
}
