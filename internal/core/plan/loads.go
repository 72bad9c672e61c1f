package plan

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Loads is the table that routers get with each plan. It is stored column after column, and each column has a byte a slot.
// The first has each instance's Load, so a slot indexes the table. The rest have its Room.
// Hubs of release 0.7.0 pass the whole table on, and its routers read only that first column.
type Loads []Load

// Load runs from 0, for an empty instance, to FullLoad at its admission limit.
// An instance with any request has at least 1.
type Load uint8

// FullLoad is the Load of an instance that can take no more.
const FullLoad Load = 255

// Room is what an instance could take, by its last report. It is only advice: its gate still tests each proposal.
type Room struct {
	// Tokens is the longest prompt that it would admit.
	Tokens Rough

	// The rest is given only while some pool has Prices.

	// LeftTokens is how many more tokens its running answers are expected to make, all together.
	LeftTokens float64
	// HeldShare of its KV memory is held by running requests.
	HeldShare float64
	// Crowding is the chance that a token which is pushed out of its cache would have been wanted again.
	Crowding float64
	// SlackS is the longest prefill that its running answers could wait for, after the prompts that it owes and the failure of its loads.
	SlackS float64
	// TiedTurns is how many turns that are tied to it it has lately had running, on average.
	TiedTurns float64
}

// The columns. A later release may add more.
const (
	loadColumn = iota
	tokensColumn
	leftColumn
	heldColumn
	crowdingColumn
	slackColumn
	tiedColumn
	columnCount
)

// These are the units of HeldShare and TiedTurns, which are on a linear scale, and of Crowding and SlackS.
const heldUnit, tiedUnit, crowdingUnit, slackUnitS = 1.0 / 64, 1.0 / 8, 0.005, 0.01

// Rooms is a Loads whose number of slots is known. The zero value knows of no room.
type Rooms struct {
	Loads Loads
	slots int
}

// NewRooms returns an empty table. It has the columns for Prices only if priced is set.
func NewRooms(slots int, priced bool) Rooms {
	columns := leftColumn
	if priced {
		columns = columnCount
	}
	return Rooms{make(Loads, slots*columns), slots}
}

// Rooms reads the table as one for so many slots. It knows of no room if the table was made for another number.
func (l Loads) Rooms(slots int) Rooms {
	if slots == 0 || len(l)%slots != 0 {
		return Rooms{}
	}
	return Rooms{l, slots}
}

// Priced reports whether the table has the columns for Prices.
func (r Rooms) Priced() bool { return r.slots > 0 && len(r.Loads) >= columnCount*r.slots }

// Set fills in one slot.
func (r Rooms) Set(slot Slot, load Load, room *Room) {
	set := func(column int, value Rough) { r.Loads[column*r.slots+int(slot)] = Load(value) }
	r.Loads[slot] = load
	set(tokensColumn, room.Tokens)
	if r.Priced() {
		set(leftColumn, RoughOf(room.LeftTokens))
		set(heldColumn, Rough(math.Round(numeric.Clamp(room.HeldShare, 0, 1)/heldUnit)))
		set(tiedColumn, Rough(math.Round(numeric.Clamp(room.TiedTurns/tiedUnit, 0, math.MaxUint8))))
		set(crowdingColumn, RoughOf(room.Crowding/crowdingUnit))
		set(slackColumn, RoughOf(room.SlackS/slackUnitS))
	}
}

// Tokens is one slot's Room.Tokens.
func (r Rooms) Tokens(slot Slot) Rough { return r.cell(tokensColumn, slot) }

// Busy reports whether a slot's Room has any LeftTokens.
func (r Rooms) Busy(slot Slot) bool { return r.cell(leftColumn, slot).Count() > 0 }

// Of is one slot's Room.
func (r Rooms) Of(slot Slot) Room {
	return Room{
		Tokens: r.Tokens(slot), LeftTokens: r.cell(leftColumn, slot).Count(), HeldShare: heldUnit * float64(r.cell(heldColumn, slot)),
		Crowding: crowdingUnit * r.cell(crowdingColumn, slot).Count(), SlackS: slackUnitS * r.cell(slackColumn, slot).Count(),
		TiedTurns: tiedUnit * float64(r.cell(tiedColumn, slot)),
	}
}

func (r Rooms) cell(column int, slot Slot) Rough {
	if at := column*r.slots + int(slot); int(slot) < r.slots && at < len(r.Loads) {
		return Rough(r.Loads[at])
	}
	return 0
}

// Rough is a count in one byte, on a logarithmic scale. Its zero value is an unknown count, such as a node of release 0.7.0 gives.
type Rough uint8

// roughSteps divide each doubling, so a count is known to within 5%. Finer steps would change more bytes from plan to plan.
const roughSteps = 8

// RoughOf rounds a count. Any that is under 1 is 0.
func RoughOf(count float64) Rough {
	if !(count >= 1) {
		return 1
	}
	return Rough(numeric.Clamp(2+math.Round(roughSteps*math.Log2(count)), 2, math.MaxUint8))
}

// Known reports whether there is a count.
func (r Rough) Known() bool { return r != 0 }

// Count is the count, or 0 if it is unknown.
func (r Rough) Count() float64 { return roughCounts[r] }

var roughCounts = func() (counts [math.MaxUint8 + 1]float64) {
	for at := 2; at < len(counts); at++ {
		counts[at] = math.Exp2(float64(at-2) / roughSteps)
	}
	return counts
}()
