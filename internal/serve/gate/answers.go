package gate

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// An ended answer with a key is kept for attempt.KeepS, or until newer ones fill maxKeptBytes or a quarter of the gate's memory.
// The tenant that holds the most then loses its oldest.
const (
	maxKeptBytes = 256 << 20
	// runBytes is about what a kept run costs beyond its output.
	runBytes = 4 << 10
)

// answers finds the runs that a repeat may attach to. Its mutex is taken after a run's, never before.
type answers struct {
	mu                    sync.Mutex
	byID                  map[attempt.RunID]*run
	latest                map[attempt.Key]*run
	kept                  map[gatelink.Tenant]*keptRuns
	keptBytes, limitBytes int
	// closed is set once a gate that stops, or has left the roster, has begun to pass its answers on.
	closed bool
	// This process numbers its runs from firstID, which is random. made counts them.
	firstID attempt.RunID
	made    atomic.Uint64
}

// begunRun describes a run that has been committed. whole is set once it has the whole answer. The mutex of answers guards it.
type begunRun struct {
	pointer attempt.Pointer
	whole   bool
}

// finishedRun is a whole answer that is kept.
type finishedRun struct {
	run     *run
	pointer attempt.Pointer
	untilS  float64
	bytes   int
}

// keptRuns are one tenant's, oldest first.
type keptRuns struct {
	runs  []keptRun
	bytes int
}

type keptRun struct {
	id     attempt.RunID
	untilS float64
	bytes  int
}

func newAnswers() *answers {
	return &answers{
		byID: map[attempt.RunID]*run{}, latest: map[attempt.Key]*run{}, kept: map[gatelink.Tenant]*keptRuns{},
		limitBytes: min(maxKeptBytes, budget.MemoryBytes()/4), firstID: attempt.RunID(rand.Uint64()),
	}
}

func (a *answers) newID() attempt.RunID { return a.firstID + attempt.RunID(a.made.Add(1)) }

// fateOfUnknown tells a run that this process has dropped from one that an earlier process took with it.
func (a *answers) fateOfUnknown(id attempt.RunID) attempt.Fate {
	if uint64(id-a.firstID) <= a.made.Load() {
		return attempt.Void
	}
	return attempt.Lost
}

func (a *answers) add(r *run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.byID[r.id] = r
}

// begin makes a committed run its key's latest.
func (a *answers) begin(r *run, turn int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.latest[r.key], r.record = r, &begunRun{pointer: attempt.Pointer{Run: r.id, Model: r.model, Digest: r.digest, Turn: turn}}
}

// RunOf implements registrar.Runs.
func (a *answers) RunOf(key attempt.Key, sought attempt.RunID) *attempt.Pointer {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.byID[sought]; r != nil && r.key == key && r.record != nil {
		return new(r.record.pointer)
	}
	if r, found := a.latest[key]; found {
		return new(r.record.pointer)
	}
	return nil
}

// Keys implements registrar.Runs.
func (a *answers) Keys() (finished, running []attempt.Mark) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for key, r := range a.latest {
		switch {
		case key.Private():
		case r.record.whole:
			finished = append(finished, key.Mark())
		default:
			running = append(running, key.Mark())
		}
	}
	return finished, running
}

// Prolong implements registrar.Runs.
func (a *answers) Prolong(key attempt.Key, id attempt.RunID, untilS float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r, own := a.byID[id], a.kept[gatelink.TenantOf(key)]
	if r == nil || r.key != key || own == nil {
		return
	}
	for at, kept := range slices.Backward(own.runs) {
		if kept.id == id {
			if kept.untilS < untilS {
				own.runs = slices.Delete(own.runs, at, at+1)
				kept.untilS = untilS
				own.insert(kept)
			}
			return
		}
	}
}

func (k *keptRuns) insert(entry keptRun) {
	at := len(k.runs)
	for at > 0 && k.runs[at-1].untilS > entry.untilS { // an inherited answer is older than the latest
		at--
	}
	k.runs = slices.Insert(k.runs, at, entry)
}

// close refuses other gates' answers, and returns the whole ones that are not private. Any of a key's may be the sealed one.
func (a *answers) close() (finished []finishedRun) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	for _, own := range a.kept {
		for _, kept := range own.runs {
			if r := a.byID[kept.id]; r != nil && !r.key.Private() && r.record != nil && r.record.whole {
				finished = append(finished, finishedRun{r, r.record.pointer, kept.untilS, kept.bytes})
			}
		}
	}
	return finished
}

// shared returns the runs and reservations whose keys are not private.
func (a *answers) shared() (runs []*run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.byID {
		if !r.key.Private() {
			runs = append(runs, r)
		}
	}
	return runs
}

func (a *answers) reopen() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = false
}

// inherit keeps another gate's whole answer until untilS, and reports whether it is kept.
func (a *answers) inherit(r *run, pointer attempt.Pointer, untilS float64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch known := a.byID[r.id]; {
	case a.closed:
		return false
	case known == nil:
		a.byID[r.id], r.record = r, &begunRun{pointer: pointer, whole: true}
		if latest := a.latest[r.key]; latest == nil || !latest.record.whole || latest.record.pointer.Turn <= pointer.Turn {
			a.latest[r.key] = r
		}
		a.keepUntil(r, untilS)
	case known.record != nil: // it has come back, and registrars heed only a move that is later than those they know
		known.record.pointer.Moves = max(known.record.pointer.Moves, pointer.Moves)
	}
	return a.byID[r.id] != nil
}

func (a *answers) forget(r *run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.byID, r.id)
}

// find returns nil unless the run is known and belongs to key.
func (a *answers) find(id attempt.RunID, key attempt.Key) *run {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.byID[id]; r != nil && r.key == key {
		return r
	}
	return nil
}

// keep holds a run that has ended, so that a repeat can still read it.
func (a *answers) keep(nowS float64, r *run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.record != nil {
		r.record.whole = r.failure == nil
	}
	a.keepUntil(r, nowS+attempt.KeepS)
}

func (a *answers) keepUntil(r *run, untilS float64) {
	entry := keptRun{id: r.id, untilS: untilS, bytes: runBytes + r.keptBytes}
	if entry.bytes > a.limitBytes { // it would push out all of its tenant's others, and then itself
		a.drop(r.id)
		return
	}
	tenant := gatelink.TenantOf(r.key)
	if a.kept[tenant] == nil {
		a.kept[tenant] = &keptRuns{}
	}
	own := a.kept[tenant]
	own.insert(entry)
	own.bytes += entry.bytes
	a.keptBytes += entry.bytes
	a.trim(a.limitBytes)
}

// makeRoom keeps the answers within roomBytes, or a quarter of their limit if that is more, so that only the largest tenants lose any.
func (a *answers) makeRoom(roomBytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.trim(max(roomBytes, a.limitBytes/4))
}

func (a *answers) trim(limitBytes int) {
	for a.keptBytes > limitBytes {
		largest := &keptRuns{}
		for _, other := range a.kept {
			if other.bytes > largest.bytes {
				largest = other
			}
		}
		a.dropOldest(largest)
	}
}

func (a *answers) drop(id attempt.RunID) {
	if r := a.byID[id]; r != nil && a.latest[r.key] == r {
		delete(a.latest, r.key)
	}
	delete(a.byID, id)
}

func (a *answers) dropOldest(from *keptRuns) {
	oldest := from.runs[0]
	a.drop(oldest.id)
	from.runs, from.bytes, a.keptBytes = from.runs[1:], from.bytes-oldest.bytes, a.keptBytes-oldest.bytes
}

func (a *answers) expire(nowS float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for tenant, own := range a.kept {
		for len(own.runs) > 0 && own.runs[0].untilS < nowS {
			a.dropOldest(own)
		}
		if len(own.runs) == 0 {
			delete(a.kept, tenant)
		}
	}
}

func (a *answers) bytes() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.keptBytes
}
