package virtual

import (
	"runtime"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/campus"
)

// Much of a drill is the same work for many gates at one moment: reports, ticks and notices. Each gate's part is
// prepared by itself, on any core, and then taken into the world in the gates' order. So the records never depend on the cores.

const (
	// chunkItems is how many nodes' state fits a core's cache with room to spare.
	chunkItems = 32
	// A core is woken only for chunksEach chunks or more, which take far longer than the waking.
	chunksEach = 3
)

// sharesCores reports whether the site is large enough. A smaller one's gates stay in one core's cache, and moving them costs what it gains.
func (w *world) sharesCores() bool {
	return w.policy.shipsGates && len(w.machines) > campus.WindowGates
}

// sideBySide is one kind of such work. Its memory is used again each time.
type sideBySide[Item, Result any] struct {
	// prefetch, if set, reads what prepare is about to. Its result has no meaning.
	prefetch func([]Item) float64
	// tangled, if set, reports whether prepare would reach beyond its item. Such items are done last, one at a time.
	tangled func(Item) bool
	// prepare may read the world's time and network, and change only its own item. What else it needs done goes into the errands.
	// The result is an earlier item's, to be overwritten.
	prepare func(Item, *Result, *errands)
	// take, if set, follows the errands. It may change anything that no other item's prepare reads.
	take func(Item, *Result)

	chunks []*chunk[Result]
}

// errands are changes to the world that wait for their turn.
type errands []func()

type chunk[Result any] struct {
	outcomes   [chunkItems]outcome[Result]
	prefetched float64
	// prepared has a token once the outcomes may be taken.
	prepared chan struct{}
}

type outcome[Result any] struct {
	result  Result
	errands errands
	tangled bool
}

// do returns once every item has been taken. It uses other cores only if shared is set.
func (s *sideBySide[Item, Result]) do(items []Item, shared bool) {
	count := (len(items) + chunkItems - 1) / chunkItems
	helpers := 0
	if shared && count >= 2*chunksEach {
		helpers = min(runtime.GOMAXPROCS(0), count/chunksEach) - 1
	}
	inUse := 1
	if helpers > 0 {
		inUse = count
	}
	for len(s.chunks) < inUse {
		s.chunks = append(s.chunks, &chunk[Result]{prepared: make(chan struct{}, 1)})
	}
	chunks := s.chunks[:inUse]
	itemsOf := func(at int) []Item { return items[at*chunkItems : min((at+1)*chunkItems, len(items))] }
	var claimed atomic.Int64
	prepareNext := func() bool {
		at := int(claimed.Add(1)) - 1
		if at < count {
			s.prepareChunk(itemsOf(at), chunks[at%inUse])
		}
		return at < count
	}
	for range helpers { // one that starts late finds nothing left, so nobody waits for a busy core
		go func() {
			for more := true; more; {
				more = prepareNext()
			}
		}()
	}
	var tangled []Item
	for at := range count {
		c := chunks[at%inUse]
		for more := true; more && len(c.prepared) == 0; {
			more = prepareNext()
		}
		<-c.prepared
		for i, item := range itemsOf(at) {
			if c.outcomes[i].tangled {
				tangled = append(tangled, item)
			} else {
				s.takeOutcome(item, &c.outcomes[i])
			}
		}
	}
	for _, item := range tangled {
		o := &chunks[0].outcomes[0]
		s.prepare(item, &o.result, &o.errands)
		s.takeOutcome(item, o)
	}
}

func (s *sideBySide[Item, Result]) prepareChunk(items []Item, c *chunk[Result]) {
	if s.prefetch != nil {
		c.prefetched = s.prefetch(items)
	}
	for i, item := range items {
		o := &c.outcomes[i]
		if o.tangled = s.tangled != nil && s.tangled(item); !o.tangled {
			s.prepare(item, &o.result, &o.errands)
		}
	}
	c.prepared <- struct{}{}
}

func (s *sideBySide[Item, Result]) takeOutcome(item Item, o *outcome[Result]) {
	for _, errand := range o.errands {
		errand()
	}
	o.errands = o.errands[:0]
	if s.take != nil {
		s.take(item, &o.result)
	}
}

// overdue reports whether moving the instance to the present would call back, as it can when its wake is due at this very moment.
func (in *instance) overdue() bool { return in.engine.NextChangeS() <= in.world.nowS }

// onWorld makes a change beyond the instance: at once, or as an errand while the instance is being prepared.
func (in *instance) onWorld(change func()) {
	if in.errands == nil {
		change()
	} else {
		*in.errands = append(*in.errands, change)
	}
}
