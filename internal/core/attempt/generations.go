package attempt

import (
	"cmp"
	"iter"
)

// generationKeys bounds one generation.
const generationKeys = 250_000

// Generations keeps a value for each key, and forgets them a generation at a time. Each
// lasts at least RememberS from its last Put, unless a generation fills up sooner. The zero value is empty.
type Generations[V any] struct {
	young, old map[Key]*V
	bornS      float64
}

// Get returns a key's value, or nil.
func (g *Generations[V]) Get(key Key) *V { return cmp.Or(g.young[key], g.old[key]) }

// Put stores a value, or prolongs its life.
func (g *Generations[V]) Put(nowS float64, key Key, value *V) {
	g.Age(nowS)
	delete(g.old, key)
	g.young[key] = value
}

// Age forgets what is due.
func (g *Generations[V]) Age(nowS float64) {
	ageS := nowS - g.bornS
	if ageS > RememberS || len(g.young) >= generationKeys || g.young == nil {
		g.young, g.old, g.bornS = map[Key]*V{}, g.young, nowS
	}
	if ageS > 2*RememberS {
		g.old = nil
	}
}

// All gives every key once, with its value.
func (g *Generations[V]) All() iter.Seq2[Key, *V] {
	return func(yield func(Key, *V) bool) {
		for _, generation := range []map[Key]*V{g.young, g.old} {
			for key, value := range generation {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}
