// Package registrar keeps the memos of idempotency keys, for a gate or for a controller that arbitrates, and votes on routers' claims.
// Package attempt has the rules.
package registrar

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// Options are a registrar's settings.
type Options struct {
	// Dir, if set, is the node's data directory.
	Dir string
	// Address is where routers reach a gate.
	Address string
	// Boot names a gate's process.
	Boot     uint64
	Identity *pki.Identity
	Clock    clock.Clock
	Log      *slog.Logger
}

// Runs are a gate's own.
type Runs interface {
	// RunOf returns the key's run that is sought if that is here, or else its latest, or nil.
	RunOf(key attempt.Key, sought attempt.RunID) *attempt.Pointer
	// Keys lists those whose latest run here has the whole answer, and the others, but for private ones.
	Keys() (finished, running []attempt.Mark)
	// Prolong keeps a finished run at least until untilS.
	Prolong(key attempt.Key, id attempt.RunID, untilS float64)
}

// entry is a memo, and the number of the diary's last line on it.
type entry struct {
	attempt.Memo
	line uint64
}

// Registrar is safe for concurrent use.
type Registrar struct {
	clock clock.Clock
	diary *diary
	// vacated is the Address of the process whose diary it has taken over.
	vacated string

	mu   sync.Mutex
	core attempt.Registrar
	// Those of private keys are apart, since no list or diary has them, and their number must not push out a seal.
	memos, private attempt.Generations[entry]
	// fence is the diary's line for the latest Standing.
	fence uint64
	// edition is the latest roster that the next process would know of.
	edition plan.Edition
	// resigned is set once a stopping gate has begun to pass its memos on.
	resigned bool
}

// Open returns a registrar that knows what the node's earlier processes have left in its directory.
func Open(options Options) *Registrar {
	nowS := options.Clock.NowS()
	r := &Registrar{clock: options.Clock, core: attempt.NewRegistrar(nowS)}
	var past past
	r.diary, past = openDiary(options)
	for key, line := range past.memos {
		memo := new(entry)
		memo.Inherit(line.atS, line.Legacy)
		if !memo.Empty() {
			r.memos.Put(nowS, key, memo)
		}
	}
	r.vacated, r.core.Memory = past.vacated, past.memory
	r.core.Succeed(min(past.sinceS, nowS), past.standing)
	return r
}

// About adds what the leader needs to know before it takes an earlier roster to be out of use.
func (r *Registrar) About(about report.About) report.About {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.diary.stored.Load() >= r.fence {
		r.edition = r.core.Edition()
	}
	about.Roster, about.Vacated, about.Began = r.edition, r.vacated, r.core.YoungMemory(r.clock.NowS())
	if about.Began == "" {
		about.Whole = r.core.Memory
	}
	if r.diary.stuck.Load() || r.diary.slow() {
		about.Problems = append(slices.Clip(about.Problems), "its data directory is slow or cannot be written, so it gives new idempotency keys no vote")
	}
	return about
}

// Close lets the next process take over.
func (r *Registrar) Close() {
	r.Resign()
	r.diary.close()
}

// update brings a change to a key's memo, and returns its line. The caller holds mu.
func (r *Registrar) update(nowS float64, key attempt.Key, prolongs bool, change func(*attempt.Memo)) uint64 {
	memos := &r.memos
	if key.Private() {
		memos = &r.private
	}
	memos.Age(nowS)
	memo := memos.Get(key)
	if memo == nil {
		memo, prolongs = new(entry), true
	}
	before := memo.Memo
	change(&memo.Memo)
	if prolongs && !memo.Empty() {
		memos.Put(nowS, key, memo)
	}
	if !key.Private() && memo.Differs(&before) {
		legacy := memo.Legacy(nowS, key)
		if legacy == nil {
			legacy = &attempt.Legacy{Key: key}
		}
		memo.line = r.diary.add(line{atS: nowS, Legacy: legacy})
	}
	return memo.line
}

// Vote applies a claim. It returns nil if the node could forget it, and so must not vote.
func (r *Registrar) Vote(claim *attempt.Claim) *attempt.Claimed {
	begins := claim.Verb == attempt.Ask && claim.Pointer != nil && claim.Pointer.Turn == 1
	if begins && !claim.Key.Private() && r.diary.slow() { // so that a key which could not be sealed starts no work, and adds no line
		return nil
	}
	vote, promised := r.apply(claim)
	if r.diary.stuck.Load() && !claim.Key.Private() { // it is applied, so that the disk is tried again
		return nil
	}
	// Only these two make promises that a key's one answer rests on, so no other waits for the disk.
	if (claim.Verb == attempt.Close || claim.Verb == attempt.Count) && !r.diary.flush(promised) {
		return nil
	}
	return vote
}

// apply also returns the last line of the diary on which the vote rests.
func (r *Registrar) apply(claim *attempt.Claim) (vote *attempt.Claimed, promised uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.resigned && claim.Verb != attempt.Count {
		if r.core.Leaving {
			return &attempt.Claimed{Leaving: true}, 0
		}
		return nil, 0
	}
	nowS, before := r.clock.NowS(), r.core.Standing
	memoLine := r.update(nowS, claim.Key, claim.Pointer != nil, func(memo *attempt.Memo) { vote = r.core.Vote(nowS, memo, claim) })
	if now := r.core.Standing; now != before {
		r.fence = r.diary.add(line{atS: nowS, Standing: &now})
	}
	if claim.Verb == attempt.Close {
		return vote, max(r.fence, memoLine)
	}
	return vote, r.fence
}

// sealed lists the keys that have their answer.
func (r *Registrar) sealed() (marks []attempt.Mark) {
	r.mu.Lock()
	defer r.mu.Unlock()
	nowS := r.clock.NowS()
	for key, memo := range r.memos.All() {
		if memo.Sealed(nowS) {
			marks = append(marks, key.Mark())
		}
	}
	return marks
}

// Leave must return before the gate says that it will leave the roster.
func (r *Registrar) Leave() { r.stand(func() { r.core.Leaving = true }) }

// StopVouching must return before a leader hears that the gate has stopped, since it may then be taken never to come back.
func (r *Registrar) StopVouching() (stored bool) { return r.stand(r.core.StopVouching) }

// stand changes the registrar's standing, and waits for the diary.
func (r *Registrar) stand(change func()) (stored bool) {
	r.mu.Lock()
	change()
	r.fence = r.diary.add(line{atS: r.clock.NowS(), Standing: new(r.core.Standing)})
	r.mu.Unlock()
	return r.diary.flush(r.diary.added.Load())
}

// Resign ends the votes, and returns what is worth passing on.
func (r *Registrar) Resign() (legacies []*attempt.Legacy) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.resigned = true
	nowS := r.clock.NowS()
	for key, memo := range r.memos.All() {
		if legacy := memo.Legacy(nowS, key); legacy != nil {
			legacies = append(legacies, legacy)
		}
	}
	return legacies
}

// Whole reports whether it has every seal that it has given, and that has not lapsed.
func (r *Registrar) Whole() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Whole(r.clock.NowS())
}

// Outdates reports whether the registrar knows of a later roster.
func (r *Registrar) Outdates(membership attempt.Membership) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Outdates(membership)
}

// Inherit takes what another node knows of a key, unless this one has resigned or knows of a later roster.
func (r *Registrar) Inherit(legacy *attempt.Legacy) (taken bool) {
	r.mu.Lock()
	nowS, memoLine := r.clock.NowS(), uint64(0)
	if taken = !r.resigned && !r.core.Outdates(legacy.Membership); taken {
		memoLine = r.update(nowS, legacy.Key, true, func(memo *attempt.Memo) { memo.Inherit(nowS, legacy) })
	}
	r.mu.Unlock()
	return taken && (legacy.Seal == nil || r.diary.flush(memoLine)) // without a pointer, a repeat still finds the heir
}

// Serve answers a claim from the memos, and from the node's own runs unless those are nil.
func (r *Registrar) Serve(stream *gatelink.Stream, claim *attempt.Claim, runs Runs) {
	vote := r.Vote(claim)
	if claim.Verb == attempt.Uphold && claim.Pointer != nil && runs != nil { // a seal may come long after its answer's end
		runs.Prolong(claim.Key, claim.Pointer.Run, r.clock.NowS()+attempt.KeepS-claim.SealAgeS)
	}
	if vote == nil || claim.Verb == attempt.Note || claim.Verb == attempt.Uphold {
		return
	}
	if runs != nil {
		vote.Own = runs.RunOf(claim.Key, claim.Seeks)
	}
	if claim.Verb == attempt.Count && !claim.NoList {
		var keys, running []attempt.Mark
		if runs != nil {
			keys, running = runs.Keys()
		}
		if keys = append(keys, r.sealed()...); len(keys)+len(running) <= attempt.MostListedKeys {
			vote.Listed, vote.Keys, vote.Running = true, keys, running
		}
	}
	_ = stream.Send(vote) // the router does without it
}
