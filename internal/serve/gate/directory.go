package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// directory holds the memos of the idempotency keys that this gate has been told of.
type directory struct {
	mu        sync.Mutex
	registrar attempt.Registrar
	// Those of private keys are apart, since no list has them, and their number must not push out a seal.
	memos, private attempt.Generations[attempt.Memo]
	// closed is set once a stopping gate has begun to pass its memos on.
	closed bool
}

// update brings a change to a key's memo. The caller holds mu.
func (d *directory) update(nowS float64, key attempt.Key, prolongs bool, change func(*attempt.Memo)) {
	memos := &d.memos
	if key.Private() {
		memos = &d.private
	}
	memos.Age(nowS)
	memo := memos.Get(key)
	if memo == nil {
		memo, prolongs = new(attempt.Memo), true
	}
	change(memo)
	if prolongs && !memo.Empty() {
		memos.Put(nowS, key, memo)
	}
}

// claim applies a Claim, and returns the gate's vote. That is nil if the gate would take the claim with it.
func (d *directory) claim(nowS float64, claim *attempt.Claim) (vote *attempt.Claimed) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed && claim.Verb != attempt.Count {
		return nil
	}
	d.update(nowS, claim.Key, claim.Pointer != nil, func(memo *attempt.Memo) { vote = d.registrar.Vote(nowS, memo, claim) })
	return vote
}

// sealed lists the keys that have their answer.
func (d *directory) sealed(nowS float64) (marks []attempt.Mark) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, memo := range d.memos.All() {
		if memo.Sealed(nowS) {
			marks = append(marks, key.Mark())
		}
	}
	return marks
}

// close returns what is worth passing on.
func (d *directory) close(nowS float64) (legacies []*attempt.Legacy) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	for key, memo := range d.memos.All() {
		if legacy := memo.Legacy(nowS, key); legacy != nil {
			legacies = append(legacies, legacy)
		}
	}
	return legacies
}

func (d *directory) inherit(nowS float64, legacy *attempt.Legacy) (taken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.closed {
		d.update(nowS, legacy.Key, true, func(memo *attempt.Memo) { memo.Inherit(nowS, legacy) })
	}
	return !d.closed
}

// serveClaim answers from the gate's memos and from its own runs.
func (g *Gate) serveClaim(stream *gatelink.Stream, claim *attempt.Claim) {
	nowS := g.Clock.NowS()
	vote := g.directory.claim(nowS, claim)
	if vote == nil || claim.Verb == attempt.Note || claim.Verb == attempt.Uphold {
		return
	}
	vote.Own = g.answers.latestOf(claim.Key)
	if claim.Verb == attempt.Count {
		keys := append(g.directory.sealed(nowS), g.answers.finished()...)
		if len(keys) <= attempt.MostListedKeys {
			vote.Listed, vote.Keys = true, keys
		}
	}
	_ = stream.Send(vote) // the router does without it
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
