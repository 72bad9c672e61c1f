// Package plan defines what the leading controller tells routers and gates,
// and what a plan means once no newer one arrives.
package plan

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// PeriodS is the time between plans, and between reports.
const PeriodS = 0.2

// Version orders plans. A deposed leader's plans lose to its successor's.
type Version struct {
	Epoch uint64 `json:"epoch"`
	Term  uint64 `json:"term"`
	Seq   uint64 `json:"seq"`
	// Interim counts the plans that a stand-in has made since that one, while nobody led.
	// So they replace it, and lose to any later plan of any leader.
	Interim uint64 `json:"interim,omitempty"`
}

// Compare returns -1, 0 or 1 as v is older than, the same as or newer than other.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Term, other.Term),
		cmp.Compare(v.Seq, other.Seq), cmp.Compare(v.Interim, other.Interim))
}

// Lags reports whether v is over so many plans behind other.
func (v Version) Lags(other Version, plans uint64) bool {
	if v.Epoch != other.Epoch || v.Term != other.Term || v.Seq > other.Seq {
		return v.Compare(other) < 0
	}
	if v.Seq < other.Seq {
		v.Interim = 0
	}
	return v.Seq+v.Interim+plans < other.Seq+other.Interim
}

// Role says what new work an instance takes.
type Role uint8

// The roles.
const (
	Out     Role = iota // down, silent or unknown: nothing is sent to it unless all else is full
	Barred              // cordoned, or no longer in the roster: takes nothing
	Closed              // takes only overflow and recoveries
	Open                // takes any request that fits; in a prepared pool, those that would linger
	Cohort              // takes short prompts for a few seconds, then closes until they are all done
	Quick               // takes requests that end soon
	Solo                // the same, and one that would linger if it is empty
	Heavy               // takes the few requests that are most work
	keeper              // only a leader of release 0.7.0 gives this role and the next, to the instances that it keeps open for long contexts
	spare               // see Current
	Capped              // Closed, on a feed that has no power for it: takes overflow only when no other instance can
	Batch               // takes only short requests that can wait, so it is sure to empty in a cut
	Resting             // on a machine that is to be switched off, or has been: takes nothing, and its gate may be silent
)

// Current is the role in this release's terms.
func (r Role) Current() Role {
	if r == keeper || r == spare {
		return Open
	}
	return r
}

// Plan is the leader's decision for the next PeriodS. A published plan is never modified.
type Plan struct {
	Version   Version
	Numbering uint64
	// Roles has one entry a slot, from FirstSlot on. That is 0 but in a gate's excerpt.
	FirstSlot Slot `cbor:"-"`
	Roles     []Role
	Pools     map[fleet.Pool]PoolPlan
	Moves     Moves `cbor:",omitempty"`
	// Away and Hosted are empty at a site with no peers.
	Away   map[fleet.Pool]*Away `cbor:",omitempty"`
	Hosted Hosted               `cbor:",omitempty"`
	// Cut is nil in normal operation.
	Cut *Cut
	// Digest and Marks name the commands and cordons that the plan was made from.
	Digest uint64
	Marks  Marks `cbor:",omitempty"`
	// MadeAtMS is the site's time when it was made, in Unix milliseconds.
	MadeAtMS int64 `cbor:",omitempty"`
	// KeysStand is set while the key table's time does not pass.
	KeysStand bool `cbor:",omitempty"`
	// CapsEndS, unless it is 0, is the plan's age at which no ceiling that has made an instance Capped is left.
	CapsEndS float32 `cbor:",omitempty"`
	// SharedTier is set once engines have been seen to load contexts that other machines had read.
	SharedTier bool `cbor:",omitempty"`
	// SlowTier is set while most loads are overdue. Routers then send only a few over links, and gates give up a load before it makes its request late.
	SlowTier bool `cbor:",omitempty"`
	// LinkUse is the share of its time in which a machine's link to a shared tier usually carries a load.
	LinkUse float32 `cbor:",omitempty"`
	// Rests is the revision of the ledger's rests. RestsEndS is the plan's age at which Resting machines wake by themselves.
	Rests     uint64  `cbor:",omitempty"`
	RestsEndS float32 `cbor:",omitempty"`
	// Schedule is nil if no command is in force or scheduled.
	Schedule *Schedule
}

// Moves has an entry, by name, for each class that sends some of its requests to a pool other than its first.
type Moves map[string]Move

// Move is that pool, and the share of the requests.
type Move struct {
	_ struct{} `cbor:",toarray"`

	To    fleet.Pool
	Share float64
	// ByTier, if set, divides that share among the tiers, so that the requests which save most power move first.
	ByTier []float32
}

// ShareOf is the share of a tier's requests that move.
func (m Move) ShareOf(tier estimate.Tier) float64 {
	if int(tier) < len(m.ByTier) {
		return float64(m.ByTier[tier])
	}
	return m.Share
}

// toward is the move that lies a part of the way to another.
func (m Move) toward(next Move, part float64) Move {
	between := Move{To: cmp.Or(m.To, next.To), Share: m.Share + part*(next.Share-m.Share)}
	for tier := range estimate.Tier(max(len(m.ByTier), len(next.ByTier))) {
		between.ByTier = append(between.ByTier, float32(m.ShareOf(tier)+part*(next.ShareOf(tier)-m.ShareOf(tier))))
	}
	return between
}

// PoolPlan is the part of a plan that concerns one pool.
type PoolPlan struct {
	// Lanes is nil in a pool that spreads.
	Lanes *Lanes `cbor:",omitempty"`
	// Prices is nil in a pool that has no long contexts.
	Prices *Prices `cbor:",omitempty"`
	// Brief is nil unless the pool saves power, and has Lanes.
	Brief *Brief `cbor:",omitempty"`
	// Lasting is nil unless it also gathers its longest answers.
	Lasting *Lasting `cbor:",omitempty"`
	// Waiting is nil while nothing limits a pool that has no work that can wait.
	Waiting *Waiting `cbor:",omitempty"`
	// Unaided is set if the lanes go on working once plans stop. Cohorts do not.
	Unaided bool `cbor:",omitempty"`
	// Overflow lists the instances to try when a request's own are full, those that will be busy longest first.
	Overflow []Slot
	// Caps are for the feeds' ceilings that have yet to start, and for instances that are Out under those in force.
	Caps []ScheduledCap `cbor:",omitempty"`
	// Revisions is nil unless some have weights.
	Revisions *Revisions `cbor:",omitempty"`
}

// Steered reports whether the pool does more than spread its requests over the open instances.
func (p *PoolPlan) Steered() bool { return p.Lanes != nil || p.Prices.Whole() }

// Cut is the command in force. Its times count from the moment the plan was
// made, so that no node needs a true clock.
type Cut struct {
	CommandID string
	// LeftS is the time until the release starts; it is negative during the release.
	LeftS    float64
	ReleaseS float64
}
