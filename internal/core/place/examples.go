package place

import "slices"

// A conversation is known by its messages up to its user's first. But a prompt may open with worked examples, which look like
// earlier turns and are the same for all of an application's conversations. Those would all be drawn for one revision.

const (
	// exampleSequels are more next turns than one user's edits are likely to make.
	exampleSequels = 5
	// mostOpenings bounds each generation of what is remembered.
	mostOpenings = 1 << 14
)

// opening is what has been seen of the prompts that share their messages up to one of the user's turns.
type opening struct {
	// asked is set once a prompt has ended there, as no example does.
	asked   bool
	sequels []uint64
}

// examples learns which openings are examples. It forgets those that go unused.
type examples struct{ young, old map[uint64]opening }

// firstOwnTurn notes a request's Turns, and returns the one after the last example. Only that example has many sequels.
func (e *examples) firstOwnTurn(turns []uint64) uint64 {
	if e.young == nil || len(e.young) >= mostOpenings {
		e.young, e.old = map[uint64]opening{}, e.young
	}
	own := turns[0]
	for at, turn := range turns {
		seen, known := e.young[turn]
		if !known {
			seen = e.old[turn]
		}
		ends := at == len(turns)-1
		switch {
		case len(seen.sequels) == exampleSequels || seen.asked: // a verdict stands, so that conversations stay where they are
		case ends:
			seen.asked = true
		case !slices.Contains(seen.sequels, turns[at+1]):
			seen.sequels = append(seen.sequels, turns[at+1])
		}
		if e.young[turn] = seen; ends || seen.asked {
			break
		}
		if len(seen.sequels) == exampleSequels {
			own = turns[at+1]
		}
	}
	return own
}
