package gate

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// An ended answer with a key is kept for wire.KeepS after it was last read, within maxKeptBytes and a quarter of the gate's memory.
// The whole answer of a caller's key is promised: it cannot be made again. So it is never dropped early, and the gate
// refuses new ones before it is full. One that still finds no room overflows: it is charged as it was while it ran, until it expires.
// Of the other answers, the tenant that holds the most loses its oldest.
const (
	maxKeptBytes = 256 << 20
	// runBytes is about what a kept run costs beyond its output.
	runBytes = 4 << 10
	// A tenant may be promised shareRatio times the room that is still free. The rest is for other tenants, and for running answers.
	shareRatio = 3
	// One part in overflowParts of the overflow's limit stays open to other accounts, however much one holds.
	overflowParts = 4
)

// answers finds the runs that a repeat may attach to. Its mutex is taken after a run's, never before.
type answers struct {
	mu                    sync.Mutex
	byID                  map[wire.RunID]*run
	kept                  map[shelf]*keptRuns
	keptBytes, limitBytes int
	// promisedBytes is part of keptBytes, and inheritedBytes the part of that which other gates have passed on.
	// Those may take as much again as the limit, since the gate that stops may be as full as this one.
	promisedBytes, inheritedBytes int
	// overflow is charged for the promised answers that are not in keptBytes. mayOverflow holds it near maxOverflowBytes.
	overflow         budget.Share
	maxOverflowBytes int
	// overflowBy has each account's part of that charge, and no zeros.
	overflowBy map[uint32]int
	// stoodS is how long the key table's time may have stood still in all, as of tickedS. That of promised answers stands still with it.
	stoodS, tickedS float64
	// closed is set once a gate that stops, or has left the roster, has begun to pass its answers on.
	closed bool
	// This process numbers its runs from firstID, which is random. made counts them.
	firstID wire.RunID
	made    atomic.Uint64
	// startedS is when this process began.
	startedS float64
}

// keeping is how a run that has ended is kept. The mutex of answers guards it.
type keeping struct {
	// among is nil unless the run is kept. untilS is by the time of its shelf.
	among  *keptRuns
	untilS float64
	bytes  int
	// copies counts the times that a stopping gate has passed the answer on.
	copies               uint8
	inherited, overflows bool
	// account is charged for its overflow.
	account uint32
	// readers counts the streams that carry it. endedS does not change once the run has ended.
	readers int
	endedS  float64
}

// shelf names a tenant's promised answers, or its others.
type shelf struct {
	tenant   uint32
	promised bool
}

// shelf is for a run that has ended. A peer keeps its own callers' answers, unless they are too large to copy.
func (r *run) shelf() shelf {
	onlyHere := r.key.Shared() || r.key.OfPeersCallers() && (r.keptBytes > gatelink.MaxCopyBytes || r.kept.copies > 0)
	return shelf{r.key.Tenant(), onlyHere && r.failure == nil}
}

// finishedRun is a whole answer that is to be passed on.
type finishedRun struct {
	keeping
	run *run
}

// keptRuns are those of one shelf, in the order in which they expire.
type keptRuns struct {
	shelf
	runs  []*run
	bytes int
}

func newAnswers(nowS float64, owed *budget.Budget) *answers {
	return &answers{
		byID: map[wire.RunID]*run{}, kept: map[shelf]*keptRuns{}, overflowBy: map[uint32]int{},
		overflow: owed.Share("kept"), maxOverflowBytes: owed.Limit(),
		limitBytes: min(maxKeptBytes, budget.MemoryBytes()/4), firstID: wire.RunID(rand.Uint64()), startedS: nowS, tickedS: nowS,
	}
}

func (a *answers) newID() wire.RunID { return a.firstID + wire.RunID(a.made.Add(1)) }

// fateOfUnknown tells a run that this process has dropped from one that an earlier process may have taken with it.
func (a *answers) fateOfUnknown(nowS float64, id wire.RunID) wire.Fate {
	if uint64(id-a.firstID) <= a.made.Load() || nowS > a.startedS+wire.KeepS {
		return wire.Void
	}
	return wire.Lost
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

// timeOf is a moment by the time of a shelf. The caller holds mu.
func (a *answers) timeOf(of shelf, atS float64) float64 {
	if of.promised {
		return atS - a.stoodS
	}
	return atS
}

// followTable says whether the key table's time may have stood still since the last call.
func (a *answers) followTable(nowS float64, stood bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if stood {
		a.stoodS += nowS - a.tickedS
	}
	a.tickedS = nowS
}

// countReaders adds to a run's readers. One that has any does not expire.
func (a *answers) countReaders(r *run, added int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r.kept.readers += added
}

// prolong keeps an answer for wire.KeepS after a reader has left, since its key's record may last from then.
func (a *answers) prolong(nowS float64, r *run) {
	const leastS = 1.0 // most readers leave as the run ends, and should cost no search
	a.mu.Lock()
	defer a.mu.Unlock()
	if own := r.kept.among; own != nil {
		if untilS := a.timeOf(own.shelf, nowS) + wire.KeepS; untilS >= r.kept.untilS+leastS {
			own.prolong(r, untilS)
		}
	}
}

func (k *keptRuns) prolong(r *run, untilS float64) {
	at := slices.Index(k.runs, r)
	k.runs, r.kept.untilS = slices.Delete(k.runs, at, at+1), untilS
	k.insert(r)
}

func (k *keptRuns) insert(r *run) {
	at := len(k.runs)
	for at > 0 && k.runs[at-1].kept.untilS > r.kept.untilS { // an answer from another gate is older than the latest
		at--
	}
	k.runs = slices.Insert(k.runs, at, r)
}

// close refuses other gates' answers, and returns the whole ones of callers' keys. Any of a key's runs may be the one in its record.
// It adds those of private keys for a gate that rests, since only then do routers look for them elsewhere.
func (a *answers) close(rests bool) (finished []finishedRun) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	for _, own := range a.kept {
		for _, r := range own.runs {
			if own.promised || rests && r.failure == nil && r.answer != nil && !r.key.OfPeersCallers() {
				finished = append(finished, finishedRun{r.kept, r})
			}
		}
	}
	return finished
}

// leftS is how much longer an answer that is being passed on must be kept.
func (a *answers) leftS(nowS float64, of *finishedRun) float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if of.run.kept.readers > 0 {
		return wire.KeepS
	}
	return of.run.kept.untilS - a.timeOf(of.among.shelf, nowS)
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
	case known == nil && !a.fitsInherited(r) && a.overflow.Bytes()+runCopies*(runBytes+r.keptBytes) > a.maxOverflowBytes/2:
		return false
	case known == nil:
		a.byID[r.id], r.kept.copies, r.kept.inherited = r, copies, true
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
func (a *answers) find(id wire.RunID, key wire.Key) *run {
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
	r.kept.endedS = nowS
	a.keepUntil(r, nowS+wire.KeepS)
}

func (a *answers) keepUntil(r *run, untilS float64) {
	on := r.shelf()
	r.kept.account = cmp.Or(r.kept.account, on.tenant)
	r.kept.untilS, r.kept.bytes = a.timeOf(on, untilS), runBytes+r.keptBytes
	switch {
	case on.promised && r.kept.inherited:
		r.kept.overflows = !a.fitsInherited(r)
	case on.promised:
		r.kept.overflows = !a.hasShare(on.tenant) || 2*r.kept.bytes > a.limitBytes-a.promisedBytes
	case r.kept.bytes > a.limitBytes: // it would push out all of its tenant's others, and then itself
		a.remove(r)
		return
	}
	if a.kept[on] == nil {
		a.kept[on] = &keptRuns{shelf: on}
	}
	r.kept.among = a.kept[on]
	r.kept.among.insert(r)
	a.charge(&r.kept, r.kept.bytes)
	a.trim(a.limitBytes)
}

func (a *answers) fitsInherited(r *run) bool {
	return runBytes+r.keptBytes <= min(a.limitBytes, 2*a.limitBytes-a.promisedBytes)
}

// hasShare reports whether a tenant may be promised more.
func (a *answers) hasShare(tenant uint32) bool {
	own := a.kept[shelf{tenant, true}]
	return own == nil || own.bytes <= shareRatio*(a.limitBytes-max(a.promisedBytes, own.bytes))
}

// accountOf stands for a proposal's API key. All of a gateway's tenants have its one account, since it can make up any number.
func accountOf(proposal *wire.Proposal) uint32 {
	return cmp.Or(proposal.Gateway, proposal.Key.Tenant())
}

// mayOverflow reports whether there is memory for a proposal's answer, should that find no room.
// Past the limit, the account with the most overflow is refused, and the others once they have used their part.
// An answer that moves has one more part, unless its own tenant keeps as much as that.
func (a *answers) mayOverflow(proposal *wire.Proposal) bool {
	overBytes, partBytes := a.overflow.Bytes()-a.maxOverflowBytes, a.maxOverflowBytes/overflowParts
	own := a.kept[shelf{proposal.Key.Tenant(), true}]
	if overBytes <= 0 || proposal.Recovery && overBytes <= 2*partBytes && (own == nil || runCopies*own.bytes <= partBytes) {
		return true
	}
	largestBytes := 0
	for _, bytes := range a.overflowBy {
		largestBytes = max(largestBytes, bytes)
	}
	return a.overflowBy[accountOf(proposal)] < largestBytes && a.overflow.Bytes()-largestBytes <= partBytes
}

func (a *answers) charge(of *keeping, bytes int) {
	of.among.bytes += bytes
	if of.overflows {
		if a.overflowBy[of.account] += runCopies * bytes; a.overflowBy[of.account] == 0 {
			delete(a.overflowBy, of.account)
		}
		a.overflow.Set(a.overflow.Bytes() + runCopies*bytes)
		return
	}
	a.keptBytes += bytes
	if of.among.promised {
		a.promisedBytes += bytes
	}
	if of.inherited {
		a.inheritedBytes += bytes
	}
}

// admits reports whether a run has room beside the promised answers, as far as that can be foreseen. It would leave them roomBytes.
func (a *answers) admits(proposal *wire.Proposal, roomBytes int) bool {
	ofCaller := (proposal.Key.Shared() || proposal.Key.OfPeersCallers()) && !proposal.Prefill
	isLarge := proposal.FirmBytes > smallBytes
	if !ofCaller && !isLarge {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if ofCaller && (!a.mayOverflow(proposal) || !proposal.Recovery && !a.hasShare(proposal.Key.Tenant())) {
		return false
	}
	return !isLarge || a.promisedBytes <= max(roomBytes, a.limitBytes/4)
}

// makeRoom drops answers that are not promised until all fit roomBytes, or a quarter of their limit if that is more.
func (a *answers) makeRoom(roomBytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.trim(max(roomBytes, a.limitBytes/4))
}

func (a *answers) trim(limitBytes int) {
	for limitBytes += min(a.inheritedBytes, a.limitBytes); a.keptBytes > max(limitBytes, a.promisedBytes); {
		largest := &keptRuns{}
		for _, other := range a.kept {
			if other.bytes > largest.bytes && !other.promised {
				largest = other
			}
		}
		a.dropOldest(largest)
	}
}

func (a *answers) dropOldest(from *keptRuns) {
	oldest := from.runs[0]
	a.remove(oldest)
	a.charge(&oldest.kept, -oldest.kept.bytes)
	from.runs[0], oldest.kept.among = nil, nil
	from.runs = from.runs[1:]
}

func (a *answers) expire(nowS float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for on, own := range a.kept {
		for atS := a.timeOf(on, nowS); len(own.runs) > 0 && own.runs[0].kept.untilS < atS; {
			if oldest := own.runs[0]; oldest.kept.readers > 0 {
				own.prolong(oldest, atS+wire.KeepS)
			} else {
				a.dropOldest(own)
			}
		}
		if len(own.runs) == 0 {
			delete(a.kept, on)
		}
	}
}

func (a *answers) bytes() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.keptBytes + a.overflow.Bytes()/runCopies
}

// handle is set only for a private key. The table says where the run of a caller's key is.
func (r *run) handle() (handle chat.Handle) {
	if r.key.Private() {
		handle = chat.Handle(wire.NewHandle(r.in.gate.Identity.Name, r.id))
	}
	return handle
}
