package strain

import "sync"

// mixRequests is about how many of the latest requests make up the mix of priorities.
const mixRequests = 256

// Triage chooses which requests make up the share that is refused: all of the lowest priority before any of the next.
// The zero value is ready, and safe for concurrent use.
type Triage struct {
	mu sync.Mutex
	// costs has a fading sum of what the requests of each rank would cost. Rank 0 is the highest.
	costs []float64
}

// Refuses decides one request, given the share of all cost to refuse and a random draw from [0, 1).
// It lines the recent cost up from the lowest priority to the highest, and the draw places the request within its own.
func (t *Triage) Refuses(share float64, rank int, cost, draw float64) bool {
	if share <= 0 {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.costs) <= rank {
		t.costs = append(t.costs, 0)
	}
	t.costs[rank] += cost
	var all, lower float64
	for other := range t.costs {
		t.costs[other] *= 1 - 1.0/mixRequests
		all += t.costs[other]
		if other > rank {
			lower += t.costs[other]
		}
	}
	return lower+draw*t.costs[rank] < share*all
}
