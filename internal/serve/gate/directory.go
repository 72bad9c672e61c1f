package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// Pointers are forgotten a generation at a time, so each lasts at least
// generationS from its last claim, unless a generation fills up sooner.
const (
	generationS        = attempt.RememberS
	generationPointers = 250_000
)

// directory holds the pointers of the idempotency keys that hash to this gate.
type directory struct {
	mu         sync.Mutex
	young, old map[attempt.Key]*attempt.Pointer
	bornS      float64
}

func newDirectory() *directory { return &directory{young: map[attempt.Key]*attempt.Pointer{}} }

// claim applies a Claim, and returns the key's pointer afterwards.
func (d *directory) claim(nowS float64, claim *attempt.Claim) *attempt.Pointer {
	d.mu.Lock()
	defer d.mu.Unlock()
	if ageS := nowS - d.bornS; ageS > generationS || len(d.young) >= generationPointers {
		d.young, d.old, d.bornS = map[attempt.Key]*attempt.Pointer{}, d.young, nowS
		if ageS > 2*generationS {
			d.old = nil
		}
	}
	current := d.young[claim.Key]
	if current == nil {
		current = d.old[claim.Key]
	}
	if !claim.Wins(current) {
		return current
	}
	d.young[claim.Key] = claim.Pointer
	return claim.Pointer
}

// vote answers a claim as one of its key's homes or, in a census, from the gate's own runs.
func (g *Gate) vote(claim *attempt.Claim) *attempt.Claimed {
	nowS := g.Clock.NowS()
	if claim.Census {
		return g.answers.census(nowS, claim.Key)
	}
	return attempt.Vote(g.directory.claim(nowS, claim), nowS-g.startedS)
}

// leases counts the open requests of the capped API keys that hash to this gate.
// A place is held by a stream, so a dead router's places free themselves.
type leases struct {
	mu    sync.Mutex
	taken map[string]int
}

func (l *leases) serve(stream *gatelink.Stream, lease *gatelink.Lease) {
	granted := l.add(lease.Name, 1, lease.Limit)
	_ = stream.Send(&gatelink.Leased{OK: granted}) // Wait notices a dead stream
	if granted {
		stream.Wait()
		l.add(lease.Name, -1, 0)
	}
}

func (l *leases) add(name string, places, limit int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if limit > 0 && l.taken[name] >= limit {
		return false
	}
	if l.taken == nil {
		l.taken = map[string]int{}
	}
	if l.taken[name] += places; l.taken[name] == 0 {
		delete(l.taken, name)
	}
	return true
}
