package prefix

import (
	"iter"
	"math/bits"
)

// sieve is a Bloom filter of marks with one hash. Nearly all of a prompt's 200 or so are in no cache, and a map would wait for memory at each.
type sieve struct {
	// words are a power of two in number.
	words []uint64
	// room is how many more marks it takes before it is remade, which also drops those that have been forgotten.
	room int
}

// bitsEach is for a sieve with no room left. It then lets one absent mark in eight through.
const bitsEach = 8

func (s *sieve) word(mark uint64) *uint64 { return &s.words[mark/64&uint64(len(s.words)-1)] }

func (s *sieve) mayHave(mark uint64) bool { return len(s.words) > 0 && *s.word(mark)>>(mark%64)&1 != 0 }

// add returns false if the sieve must be remade first.
func (s *sieve) add(mark uint64) bool {
	if s.room == 0 {
		return false
	}
	*s.word(mark) |= 1 << (mark % 64)
	s.room--
	return true
}

// remake leaves it with count marks, and room for at least half as many again.
func (s *sieve) remake(marks iter.Seq[uint64], count int) {
	s.words = make([]uint64, 1<<bits.Len(uint(3*count/2*bitsEach/64)))
	s.room = len(s.words) * 64 / bitsEach
	for mark := range marks {
		s.add(mark)
	}
}
