package gate

import (
	"cmp"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// Memos are forgotten a generation at a time, so each lasts at least
// generationS from its last claim, unless a generation fills up sooner.
const (
	generationS     = attempt.RememberS
	generationMemos = 250_000
)

// directory holds the memos of the idempotency keys that this gate has been told of.
type directory struct {
	mu         sync.Mutex
	registrar  attempt.Registrar
	young, old map[attempt.Key]*attempt.Memo
	bornS      float64
}

func newDirectory(now core.Now) *directory {
	return &directory{registrar: attempt.NewRegistrar(now.S, now.AwakeS), young: map[attempt.Key]*attempt.Memo{}}
}

// notice looks for a pause of the gate.
func (d *directory) notice(now core.Now) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.registrar.Notice(now.S, now.AwakeS)
}

// claim applies a Claim, and returns the gate's vote.
func (d *directory) claim(nowS float64, claim *attempt.Claim) *attempt.Claimed {
	d.mu.Lock()
	defer d.mu.Unlock()
	ageS := nowS - d.bornS
	if ageS > generationS || len(d.young) >= generationMemos {
		d.young, d.old, d.bornS = map[attempt.Key]*attempt.Memo{}, d.young, nowS
		if ageS > 2*generationS {
			d.old = nil
		}
	}
	memo := cmp.Or(d.young[claim.Key], d.old[claim.Key])
	if memo == nil {
		memo = new(attempt.Memo)
	}
	vote := d.registrar.Vote(nowS, memo, claim)
	if claim.Pointer != nil || memo != d.old[claim.Key] && !memo.Empty() { // a look-up does not prolong its life
		d.young[claim.Key] = memo
	}
	return vote
}

// serveClaim answers as one of the key's registrars or, in a census, from the gate's own runs.
func (g *Gate) serveClaim(stream *gatelink.Stream, claim *attempt.Claim) {
	now := g.now()
	if claim.Census {
		_ = stream.Send(g.answers.census(now.S, claim.Key))
		return
	}
	g.directory.notice(now)
	vote := g.directory.claim(now.S, claim)
	if !claim.Reader.Gone {
		_ = stream.Send(vote) // the router asks others in its place
	}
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
	l.taken[name] += places
	if l.taken[name] == 0 {
		delete(l.taken, name)
	}
	return true
}
