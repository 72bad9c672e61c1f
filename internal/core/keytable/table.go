package keytable

import "math"

const (
	// DefaultCapacity holds 25,000 keys a second from one tenant, whose answers take up to 55 s. It is also the most that
	// a controller of 0.7.0 takes.
	DefaultCapacity = 5_000_000
	// MostCapacity holds four times as many, which is all that one leader can record.
	MostCapacity = 20_000_000
	// A tenant may hold up to shareRatio times the room that is still free. One tenant alone can therefore take 8/9 of
	// the table, and however much it asks for, the rest stays free for others.
	shareRatio = 8
	// The first tick after an Op may come at once, so n whole seconds take n+1 ticks.
	keepTicks, leaseTicks = KeepS + 1, LeaseS + 1
)

// Table holds the records. Calls must not overlap.
//
// Invariants:
//   - Every record lapses after now, and at most leaseTicks after it. Its slot is listed in lapses under that tick.
//   - tenants counts each tenant's records, and has no zero counts.
//   - Results depend only on the calls made so far, and not on which slot a record has. So a restored table answers as the original does.
type Table struct {
	// now counts ticks. The table is closed while now < opens.
	now, opens uint32
	capacity   int
	finishes   uint64

	rows    rows
	places  places
	tenants map[uint64]int
	// lapses lists, for each tick modulo its length, the slots that were due then when they were listed. Some have been renewed or freed since.
	lapses [leaseTicks + 1][]slot
}

// New returns a blank table. It is closed for KeepS, because an earlier table may have promised answers that this one lacks.
func New() *Table {
	t := &Table{capacity: DefaultCapacity, rows: newRows(), places: newPlaces(), tenants: map[uint64]int{}}
	t.Close()
	return t
}

// Open ends the table's wait. It is only for a site on which no key has had an answer that the table lacks.
func (t *Table) Open() { t.opens = t.now }

// Close makes the table refuse everything for the next KeepS. It keeps its records.
func (t *Table) Close() { t.CloseFor(KeepS) }

// CloseFor is Close for some seconds. It never brings the opening forward.
func (t *Table) CloseFor(seconds uint32) { t.opens = max(t.opens, t.now+seconds+1) }

// Finishes counts the Finish operations that have been Done. A table that has fewer than it once had has lost some.
func (t *Table) Finishes() uint64 { return t.finishes }

// OpensInS is 0 if the table is open, and otherwise the number of ticks until it opens.
func (t *Table) OpensInS() uint32 { return max(t.opens, t.now) - t.now }

// SetCapacity sets the most records that Claims may add up to, which is at most MostCapacity. It drops none.
func (t *Table) SetCapacity(records int) { t.capacity = min(records, MostCapacity) }

// Capacity is the most records that the table takes.
func (t *Table) Capacity() int { return t.capacity }

// OneTenantsMost is how many records one tenant alone may have, in a table of some capacity.
func OneTenantsMost(capacity int) int { return capacity * shareRatio / (shareRatio + 1) }

// Len counts the records.
func (t *Table) Len() int { return len(t.rows.index) }

// Tick lets one second pass, and drops the records that lapse. Ticks may come late, but never less than a second apart.
func (t *Table) Tick() {
	t.now++
	due := &t.lapses[int(t.now)%len(t.lapses)]
	for _, at := range *due {
		if r := t.rows.read(at); r.run != 0 && r.lapses == t.now {
			t.drop(at)
		}
	}
	*due = nil
}

// Apply carries out an Op.
func (t *Table) Apply(op *Op) Result {
	if !op.Valid() {
		return Result{Outcome: Invalid}
	}
	if waitS := t.OpensInS(); waitS > 0 {
		return Result{Outcome: Closed, OpensInS: waitS}
	}
	if op.Place != "" && !t.places.hasRoomFor(op.Place) {
		return Result{Outcome: Full}
	}
	at, found := t.rows.index[op.Key]
	switch {
	case !found && op.Verb == Claim:
		return t.insert(op)
	case !found:
		return Result{Outcome: Absent}
	}
	switch r := t.rows.read(at); {
	case op.Verb == Lookup:
	case op.Verb == Move && r.run == op.From && (!r.finished || op.Try.Replaces(r.by())):
		t.move(at, op)
	case r.run != op.Run, op.Verb == Release && r.finished:
		return t.result(Held, at)
	case op.Verb == Release:
		t.drop(at)
		return Result{Outcome: Done}
	default:
		t.update(at, op)
	}
	return t.result(Done, at)
}

func (t *Table) insert(op *Op) Result {
	if t.tenants[op.Tenant] >= shareRatio*(t.capacity-t.Len()) {
		return Result{Outcome: Full}
	}
	at := t.rows.add(row{key: op.Key, run: op.Run, digest: op.Digest, tenant: op.Tenant, place: t.places.add(op.Place), turn: 1})
	t.tenants[op.Tenant]++
	t.rows.write(at).setBy(op.Try)
	t.lapseIn(at, leaseTicks)
	return t.result(Done, at)
}

func (t *Table) move(at slot, op *Op) {
	r := t.rows.write(at)
	r.run, r.place = op.Run, t.places.replace(r.place, op.Place)
	r.turn, r.copies = min(r.turn, math.MaxUint16-1)+1, 0
	r.finished, r.confirmed = false, false
	r.setBy(op.Try)
	t.lapseIn(at, leaseTicks)
}

// update carries out an Op whose run is current. A Claim or a Move is then a repeat, and changes nothing.
func (t *Table) update(at slot, op *Op) {
	r := t.rows.write(at)
	if op.Copies > r.copies {
		r.place, r.copies = t.places.replace(r.place, op.Place), op.Copies
	}
	switch {
	case op.Verb == Finish:
		r.setBy(finisher(r, op.Try))
		r.finished = true
		t.finishes++
		if !r.confirmed {
			t.lapseIn(at, keepTicks)
		}
	case op.Verb == Confirm && r.finished:
		r.confirmed = true
	case op.Verb == Keep && r.finished:
		t.lapseIn(at, keepTicks)
	case op.Verb == Renew && !r.finished:
		r.setBy(op.Try)
		t.lapseIn(at, leaseTicks)
	}
}

// finisher returns a row's By after a Finish by a try.
func finisher(r *row, try Try) Try {
	switch by := r.by(); {
	case !r.finished:
		return try
	case by.Call != try.Call:
		return Try{}
	default:
		return Try{Call: by.Call, Number: max(by.Number, try.Number)}
	}
}

func (t *Table) lapseIn(at slot, ticks uint32) {
	if r := t.rows.write(at); r.lapses != t.now+ticks {
		r.lapses = t.now + ticks
		t.listLapse(at, r.lapses)
	}
}

func (t *Table) listLapse(at slot, tick uint32) {
	due := &t.lapses[int(tick)%len(t.lapses)]
	*due = append(*due, at)
}

func (t *Table) drop(at slot) {
	r := t.rows.read(at)
	if t.tenants[r.tenant]--; t.tenants[r.tenant] == 0 {
		delete(t.tenants, r.tenant)
	}
	t.places.release(r.place)
	t.rows.remove(at)
}

func (t *Table) result(outcome Outcome, at slot) Result {
	r := t.rows.read(at)
	lifeTicks := uint32(leaseTicks)
	if r.finished {
		lifeTicks = keepTicks
	}
	return Result{Outcome: outcome, Record: Record{
		Run: r.run, Place: t.places.text[r.place], Digest: r.digest, Turn: r.turn, Copies: r.copies,
		Finished: r.finished, By: r.by(), AgeS: lifeTicks - (r.lapses - t.now),
	}}
}
