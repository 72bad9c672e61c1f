package gate

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// An ended answer with a key is kept for keepS, or until newer ones fill maxKeptBytes or a quarter of the gate's memory.
// The tenant that holds the most then loses its oldest.
const (
	keepS        = 120.0
	maxKeptBytes = 256 << 20
	// runBytes is about what a kept run costs beyond its request and its output.
	runBytes = 4 << 10
)

// answers finds the runs that a repeat may attach to. Its mutex is taken after a run's, never before.
type answers struct {
	mu                    sync.Mutex
	byID                  map[attempt.RunID]*run
	latest                map[attempt.Key]begunRun
	kept                  map[gatelink.Tenant]*keptRuns
	keptBytes, limitBytes int
	// This process numbers its runs from firstID, which is random. made counts them.
	firstID attempt.RunID
	made    atomic.Uint64
}

// begunRun is a run that was committed at atS.
type begunRun struct {
	run *run
	atS float64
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
		byID: map[attempt.RunID]*run{}, latest: map[attempt.Key]begunRun{}, kept: map[gatelink.Tenant]*keptRuns{},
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
func (a *answers) begin(nowS float64, r *run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.latest[r.key] = begunRun{r, nowS}
}

// census gives the key's latest run, if there is one, and lists every key that has one.
func (a *answers) census(nowS float64, key attempt.Key) *attempt.Claimed {
	a.mu.Lock()
	defer a.mu.Unlock()
	reply := &attempt.Claimed{Listed: len(a.latest) <= attempt.MostListedKeys}
	if begun, found := a.latest[key]; found {
		reply.Pointer = &attempt.Pointer{Run: begun.run.id, Model: begun.run.model, Digest: begun.run.digest}
		reply.RunAgeS = nowS - begun.atS
	}
	if reply.Listed {
		for known := range a.latest {
			reply.Keys = append(reply.Keys, known.Mark())
		}
	}
	return reply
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

// keep holds a run that has ended for keepS, so that a repeat can still read it.
func (a *answers) keep(nowS float64, r *run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entry := keptRun{id: r.id, untilS: nowS + keepS, bytes: runBytes + r.keptBytes}
	tenant := gatelink.TenantOf(r.key)
	if a.kept[tenant] == nil {
		a.kept[tenant] = &keptRuns{}
	}
	own := a.kept[tenant]
	own.runs, own.bytes = append(own.runs, entry), own.bytes+entry.bytes
	for a.keptBytes += entry.bytes; a.keptBytes > a.limitBytes; {
		largest := own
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
	if r := a.byID[oldest.id]; r != nil && a.latest[r.key].run == r {
		delete(a.latest, r.key)
	}
	delete(a.byID, oldest.id)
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
