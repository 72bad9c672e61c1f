package tier

import (
	"container/heap"
	"slices"
)

// hop is the part of a load that is queued or under way.
type hop struct {
	// from is the machine that gives the context's blocks, up to the number blocks.
	from, blocks int
	// seconds is its length at full speed.
	seconds float64
	// lanes must all be free for it to begin.
	lanes []*lane

	moving        bool
	endS, stretch float64
	heapIndex     int
}

// lane carries one hop at a time. When it comes free, it takes the first waiting hop whose other lane is free too, so no lane idles for another's sake.
type lane struct {
	carrying *Load
	waiting  []*Load
}

func (l *lane) hops() int {
	if l.carrying == nil {
		return len(l.waiting)
	}
	return len(l.waiting) + 1
}

func (l *lane) loads() []*Load {
	if l.carrying == nil {
		return slices.Clone(l.waiting)
	}
	return append([]*Load{l.carrying}, l.waiting...)
}

// hops is the store's time, and all that is due in it.
type hops struct {
	nowS    float64
	ending  endHeap
	notices []notice
}

type notice struct {
	atS      float64
	load     *Load
	progress Progress
}

func (s *Store) tell(l *Load, p Progress) { s.notices = append(s.notices, notice{s.nowS, l, p}) }

// enter queues a load's hop on its lanes.
func (s *Store) enter(l *Load) {
	for _, on := range l.lanes {
		on.waiting = append(on.waiting, l)
	}
	s.tryToMove(l)
}

func (s *Store) tryToMove(l *Load) bool {
	if slices.ContainsFunc(l.lanes, func(on *lane) bool { return on.carrying != nil }) {
		return false
	}
	for _, on := range l.lanes {
		on.carrying, on.waiting = l, slices.DeleteFunc(on.waiting, func(other *Load) bool { return other == l })
	}
	l.moving, l.stretch = true, s.slowdown(l)
	l.endS = s.nowS + l.seconds*l.stretch
	heap.Push(&s.ending, l)
	s.tell(l, Progress{Moving: true})
	return true
}

// leave takes loads' hops off their lanes, and then lets other hops have those.
func (s *Store) leave(loads ...*Load) {
	var freed []*lane
	for _, l := range loads {
		for _, on := range l.lanes {
			if on.carrying == l {
				on.carrying, freed = nil, append(freed, on)
			}
			on.waiting = slices.DeleteFunc(on.waiting, func(other *Load) bool { return other == l })
		}
		if l.moving {
			heap.Remove(&s.ending, l.heapIndex)
			s.tell(l, Progress{})
		}
		l.moving, l.lanes = false, nil
	}
	for _, on := range freed {
		for i := 0; i < len(on.waiting) && !s.tryToMove(on.waiting[i]); {
			i++
		}
	}
}

// retime gives the rest of a moving hop another speed.
func (s *Store) retime(l *Load, stretch float64) {
	l.endS, l.stretch = s.nowS+max(l.endS-s.nowS, 0)*stretch/l.stretch, stretch
	heap.Fix(&s.ending, l.heapIndex)
}

// endHeap orders the moving hops by their ends, for container/heap.
type endHeap []*Load

func (h endHeap) Len() int           { return len(h) }
func (h endHeap) Less(i, j int) bool { return h[i].endS < h[j].endS }

func (h endHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *endHeap) Push(x any) {
	l, _ := x.(*Load)
	l.heapIndex = len(*h)
	*h = append(*h, l)
}

func (h *endHeap) Pop() any {
	last := len(*h) - 1
	l := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return l
}
