package gate

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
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
	kept                  map[uint32]*keptRuns
	keptBytes, limitBytes int
	// closed is set once a gate that stops, or has left the roster, has begun to pass its answers on.
	closed bool
	// This process numbers its runs from firstID, which is random. made counts them.
	firstID attempt.RunID
	made    atomic.Uint64
	// startedS is when this process began.
	startedS float64
}

// keeping is how a run that has ended is kept. The mutex of answers guards it.
type keeping struct {
	untilS float64
	bytes  int
	// copies counts the times that a stopping gate has passed the answer on.
	copies uint8
}

// finishedRun is a whole answer that is to be passed on.
type finishedRun struct {
	keeping
	run *run
}

// keptRuns are one tenant's, in the order in which they expire.
type keptRuns struct {
	runs  []*run
	bytes int
}

func newAnswers(nowS float64) *answers {
	return &answers{
		byID: map[attempt.RunID]*run{}, kept: map[uint32]*keptRuns{},
		limitBytes: min(maxKeptBytes, budget.MemoryBytes()/4), firstID: attempt.RunID(rand.Uint64()), startedS: nowS,
	}
}

func (a *answers) newID() attempt.RunID { return a.firstID + attempt.RunID(a.made.Add(1)) }

// fateOfUnknown tells a run that this process has dropped from one that an earlier process may have taken with it.
func (a *answers) fateOfUnknown(nowS float64, id attempt.RunID) attempt.Fate {
	if uint64(id-a.firstID) <= a.made.Load() || nowS > a.startedS+attempt.KeepS {
		return attempt.Void
	}
	return attempt.Lost
}

func (a *answers) add(r *run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if known := a.byID[r.id]; known == nil || known.key == r.key { // a peer chooses its ids, and must not hide another's run
		a.byID[r.id] = r
	}
}

// remove leaves a later reservation that has the same id. The caller holds mu.
func (a *answers) remove(r *run) {
	if a.byID[r.id] == r {
		delete(a.byID, r.id)
	}
}

// prolong keeps an answer for attempt.KeepS after a reader has left, since its key's record may last from then.
func (a *answers) prolong(nowS float64, r *run) {
	const leastS = 1.0 // most readers leave as the run ends, and should cost no search
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.kept[r.key.Tenant()]
	if own == nil || nowS+attempt.KeepS < r.kept.untilS+leastS {
		return
	}
	if at := slices.Index(own.runs, r); at >= 0 {
		own.runs, r.kept.untilS = slices.Delete(own.runs, at, at+1), nowS+attempt.KeepS
		own.insert(r)
	}
}

func (k *keptRuns) insert(r *run) {
	at := len(k.runs)
	for at > 0 && k.runs[at-1].kept.untilS > r.kept.untilS { // an answer from another gate is older than the latest
		at--
	}
	k.runs = slices.Insert(k.runs, at, r)
}

// close refuses other gates' answers, and returns the whole ones of callers' keys. Any of a key's runs may be the one in its record.
func (a *answers) close() (finished []finishedRun) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	for _, own := range a.kept {
		for _, r := range own.runs {
			if r.key.Shared() && r.failure == nil { // which no longer changes
				finished = append(finished, finishedRun{r.kept, r})
			}
		}
	}
	return finished
}

// shared returns the runs and reservations of callers' keys.
func (a *answers) shared() (runs []*run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.byID {
		if r.key.Shared() {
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

// takeOver keeps another gate's whole answer until untilS, and reports whether it is kept.
func (a *answers) takeOver(r *run, copies uint8, untilS float64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch known := a.byID[r.id]; {
	case a.closed:
		return false
	case known == nil:
		a.byID[r.id], r.kept.copies = r, copies
		a.keepUntil(r, untilS)
	default: // it has come back, and the table heeds only a later copy than those that it knows
		known.kept.copies = max(known.kept.copies, copies)
	}
	return a.byID[r.id] != nil
}

func (a *answers) forget(r *run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.remove(r)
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
	a.keepUntil(r, nowS+attempt.KeepS)
}

func (a *answers) keepUntil(r *run, untilS float64) {
	r.kept.untilS, r.kept.bytes = untilS, runBytes+r.keptBytes
	if r.kept.bytes > a.limitBytes { // it would push out all of its tenant's others, and then itself
		a.remove(r)
		return
	}
	tenant := r.key.Tenant()
	if a.kept[tenant] == nil {
		a.kept[tenant] = &keptRuns{}
	}
	own := a.kept[tenant]
	own.insert(r)
	own.bytes += r.kept.bytes
	a.keptBytes += r.kept.bytes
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

func (a *answers) dropOldest(from *keptRuns) {
	oldest := from.runs[0]
	a.remove(oldest)
	from.runs[0] = nil
	from.runs, from.bytes, a.keptBytes = from.runs[1:], from.bytes-oldest.kept.bytes, a.keptBytes-oldest.kept.bytes
}

func (a *answers) expire(nowS float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for tenant, own := range a.kept {
		for len(own.runs) > 0 && own.runs[0].kept.untilS < nowS {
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

// handle is set only for a private key. The table says where the run of a caller's key is.
func (r *run) handle() (handle chat.Handle) {
	if r.key.Private() {
		handle = chat.Handle(attempt.NewHandle(r.in.gate.Identity.Name, r.id))
	}
	return handle
}
