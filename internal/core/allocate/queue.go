package allocate

import "cmp"

// candidate is an instance that may be given a lane. at is its position among those that have none, and breaks ties.
type candidate struct {
	cost float64
	at   int
}

func (c candidate) before(other candidate) bool {
	if c.cost != other.cost {
		return cmp.Less(c.cost, other.cost)
	}
	return c.at < other.at
}

// queue is a heap with the cheapest first. A plan takes a few of many thousands, so sorting them all would be most of its time.
// It is written out because container/heap calls through an interface at every comparison.
type queue []candidate

// order makes a heap of any list.
func (q queue) order() {
	for at := len(q)/2 - 1; at >= 0; at-- {
		q.sink(at)
	}
}

func (q *queue) pop() candidate {
	first, last := (*q)[0], len(*q)-1
	(*q)[0] = (*q)[last]
	*q = (*q)[:last]
	q.sink(0)
	return first
}

func (q queue) sink(at int) {
	for child := 2*at + 1; child < len(q); child = 2*at + 1 {
		if child+1 < len(q) && q[child+1].before(q[child]) {
			child++
		}
		if !q[child].before(q[at]) {
			return
		}
		q[at], q[child], at = q[child], q[at], child
	}
}
