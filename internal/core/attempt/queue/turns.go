package queue

import (
	"container/heap"
	"maps"
	"slices"
)

// turns shares out a queue's starts among API keys, by fair queueing within each rank.
//
// Invariant: lines has exactly those of byKey that are not empty.
type turns struct {
	lines []*line
	// byKey keeps a line that has emptied for as long as it is ahead, so that a key gains nothing by sending one request at a time.
	byKey map[lineKey]*line
	// due is, for each rank, the work that a key would have been served had it always been waiting. A new line starts from there.
	due map[uint8]float64
}

func newTurns() turns { return turns{byKey: map[lineKey]*line{}, due: map[uint8]float64{}} }

// lineKey has a rank, since a gateway gives each of a tenant's requests its own.
type lineKey struct {
	key  string
	rank uint8
}

// line is one API key's requests of one rank. It is a heap.
type line struct {
	rank    uint8
	served  float64
	tickets []*Ticket
}

func (l *line) Len() int           { return len(l.tickets) }
func (l *line) Less(a, b int) bool { return l.tickets[a].expiresS < l.tickets[b].expiresS }

func (l *line) Swap(a, b int) {
	l.tickets[a], l.tickets[b] = l.tickets[b], l.tickets[a]
	l.tickets[a].linePlace, l.tickets[b].linePlace = a, b
}

func (l *line) Push(request any) {
	ticket := request.(*Ticket)
	ticket.line, ticket.linePlace, l.tickets = l, len(l.tickets), append(l.tickets, ticket)
}

func (l *line) Pop() any {
	last := len(l.tickets) - 1
	ticket := l.tickets[last]
	ticket.line, l.tickets[last], l.tickets = nil, nil, l.tickets[:last]
	return ticket
}

// warnExpiring is for the tickets, from one place in the heap down, whose wait runs out by some time.
func (l *line) warnExpiring(place int, byS float64) {
	if place < len(l.tickets) && l.tickets[place].expiresS <= byS {
		l.tickets[place].expiring()
		l.warnExpiring(2*place+1, byS)
		l.warnExpiring(2*place+2, byS)
	}
}

// hasLine reports whether any of a request's own key wait that would go before it.
func (t *turns) hasLine(ticket *Ticket) bool {
	for rank := range int(ticket.job.Tenant.Rank) + 1 {
		if l := t.byKey[lineKey{ticket.job.Traits.Key, uint8(rank)}]; l != nil && l.Len() > 0 {
			return true
		}
	}
	return false
}

func (t *turns) lineUp(ticket *Ticket) {
	rank := ticket.job.Tenant.Rank
	l := t.byKey[lineKey{ticket.job.Traits.Key, rank}]
	if l == nil {
		l = &line{rank: rank}
		t.byKey[lineKey{ticket.job.Traits.Key, rank}] = l
	}
	if l.Len() == 0 {
		l.served, t.lines = max(l.served, t.due[rank]), append(t.lines, l)
	}
	ticket.place = inLine
	heap.Push(l, ticket)
}

func (t *turns) leaveLine(ticket *Ticket) {
	l := ticket.line
	if heap.Remove(l, ticket.linePlace); l.Len() == 0 {
		t.lines = slices.DeleteFunc(t.lines, func(other *line) bool { return other == l })
	}
}

// ranks lists those that have a line, the highest priority first.
func (t *turns) ranks() (ranks []uint8) {
	for _, l := range t.lines {
		if at, found := slices.BinarySearch(ranks, l.rank); !found {
			ranks = slices.Insert(ranks, at, l.rank)
		}
	}
	return ranks
}

func (t *turns) hasRank(rank uint8) bool {
	return slices.ContainsFunc(t.lines, func(l *line) bool { return l.rank == rank })
}

// next returns the request of a rank whose turn it is, and counts its work against its key. That stands even if it then finds no room,
// or a key whose requests fit nowhere would have every turn.
func (t *turns) next(rank uint8) *Ticket {
	var l *line
	equals := 0.0
	for _, other := range t.lines {
		if other.rank != rank {
			continue
		}
		equals++
		if l == nil || other.served < l.served {
			l = other
		}
	}
	cost := l.tickets[0].size.Cost()
	t.due[l.rank] = max(t.due[l.rank], l.served) + cost/equals
	l.served += cost
	return l.tickets[0]
}

// forgetIdleKeys drops the empty lines that are no longer ahead, or all of them.
func (t *turns) forgetIdleKeys(all bool) {
	maps.DeleteFunc(t.byKey, func(_ lineKey, l *line) bool { return l.Len() == 0 && (all || l.served <= t.due[l.rank]) })
}
