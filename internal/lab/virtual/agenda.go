package virtual

// agenda is virtual time: a heap of things to do, in order of time and then of
// scheduling. It is written out because container/heap allocates at every push.
type agenda struct {
	nowS      float64
	heap      []appointment
	scheduled uint64
}

type appointment struct {
	atS   float64
	order uint64
	do    func()
}

func (a *appointment) before(other *appointment) bool {
	return a.atS < other.atS || a.atS == other.atS && a.order < other.order
}

func (a *agenda) at(atS float64, do func()) {
	a.scheduled++
	added := appointment{max(atS, a.nowS), a.scheduled, do}
	a.heap = append(a.heap, added)
	i := len(a.heap) - 1
	for ; i > 0 && added.before(&a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = added
}

func (a *agenda) after(delayS float64, do func()) { a.at(a.nowS+delayS, do) }

// every multiplies instead of adding, so that hours of ticks do not drift.
func (a *agenda) every(firstS, periodS float64, do func()) {
	ticks := 0.0
	var tick func()
	tick = func() {
		do()
		ticks++
		a.at(firstS+ticks*periodS, tick)
	}
	a.at(firstS, tick)
}

func (a *agenda) runUntil(untilS float64) {
	for len(a.heap) > 0 && a.heap[0].atS <= untilS {
		next := a.pop()
		a.nowS = next.atS
		next.do()
	}
	a.nowS = untilS
}

func (a *agenda) pop() appointment {
	size := len(a.heap) - 1
	first, moved := a.heap[0], a.heap[size]
	i := 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && a.heap[child+1].before(&a.heap[child]) {
			child++
		}
		if !a.heap[child].before(&moved) {
			break
		}
		a.heap[i], i = a.heap[child], child
	}
	a.heap[i] = moved
	a.heap[size] = appointment{}
	a.heap = a.heap[:size]
	return first
}
