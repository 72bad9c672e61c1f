package plan

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Away says how many of a pool's new requests go to other sites. Its shares are of the requests that may leave the site's area.
// A request leaves if its draw, which is the same for all turns of a conversation, is under the share.
type Away struct {
	// Share is for most requests. ContextShare is for a long conversation that is cached here, or could not be read again within the recovery gap.
	// Any other long conversation goes by the greater.
	Share, ContextShare float32
	Trim                Trim `cbor:",omitzero"`
	// TooLongShare of the other work that may leave has prompts which could not be read again within that gap. They take the highest draws.
	TooLongShare float32 `cbor:",omitempty"`
	// Overdrawn is set while so many machines rest that the pool could not read all that has left within the gap.
	Overdrawn bool `cbor:",omitempty"`
	// Leases bound all: no more leave than the sum of those that a router can use.
	Leases []Lease
	// Nearby is the same for the sites of this area, or nil. Its Share is of the requests that may run there and have not left by the shares above.
	Nearby *Away `cbor:",omitempty"`
}

// Trim offsets the site's present miss of a cut's target.
type Trim struct {
	// Share is added to Away's, for a short prompt that continues no conversation.
	Share float32
	// Over is set while the site is well over its target. Every request that has no context cached here then leaves, as far as the leases allow.
	Over bool `cbor:",omitempty"`
}

// Lease is the room that another site has granted.
type Lease struct {
	Site  string
	Share float32
	// ForS is how long it lasts, from when the plan was made.
	ForS float32
	// Allowance holds whatever the shares say.
	Allowance Allowance
}

// Allowance is the Work that each router may start under a lease in one PeriodS.
type Allowance struct {
	_            struct{} `cbor:",toarray"`
	NewS, MovedS float32
	// LongTurns lets later turns of long conversations go beyond NewS. At any other site their contexts would be read again.
	LongTurns bool
}

// Uncounted is the Allowance of routers that leave the count to the other end of the lease.
var Uncounted = Allowance{NewS: math.MaxFloat32, MovedS: math.MaxFloat32}

// Work is engine time under a lease: that of new requests, and that of moved answers.
type Work struct {
	_            struct{} `cbor:",toarray"`
	NewS, MovedS float32
}

// Add counts in other work, so many times.
func (w *Work) Add(other Work, times float32) {
	w.NewS, w.MovedS = w.NewS+times*other.NewS, w.MovedS+times*other.MovedS
}

// Hosted lists, for each pool, the sites that have been granted room in it.
type Hosted map[fleet.Pool]map[string]Allowance

// Sends reports whether any new request leaves. Otherwise the leases serve only requests that find no room at home.
func (a *Away) Sends() bool { return a != nil && (a.Share+a.ContextShare > 0 || a.Nearby.Sends()) }

// Draw turns an even draw from 0 to 1 into that of a request which is no long conversation. Prompts that are too long
// leave last and come home first, and any share still sends that share of the work.
func (a *Away) Draw(even float64, tooLong bool) float64 {
	shortShare := 1 - float64(a.TooLongShare)
	if tooLong { // even if they are too rare to have been seen, a share of 1 sends them
		return min(shortShare+even*float64(a.TooLongShare), math.Nextafter(1, 0))
	}
	return even * shortShare
}

// TrimAfter is Trim when the plan is so old. A miss lasts about a second, so a trim soon lapses if no plan follows.
func (a *Away) TrimAfter(ageS float64) Trim {
	if ageS > 3*PeriodS {
		return Trim{}
	}
	return a.Trim
}

// Away is nil if no peer has room in the pool. It holds for as long as its leases do, even once the plan is stale.
// If the schedule goes on sending work away, the leases have no end: a peer renews them while they are used, and alone keeps count.
func (h Held) Away(nowS float64, pool fleet.Pool) *Away {
	if h.Plan == nil {
		return nil
	}
	planned := h.Plan.Away[pool]
	if planned == nil || h.Plan.Schedule == nil || !h.Unsteered(nowS) {
		return planned
	}
	from, to, part := h.Plan.Schedule.at(h.scheduleS(nowS))
	if from.AwayShare+from.ContextShare == 0 {
		return planned
	}
	away := *planned
	away.Share, away.ContextShare = float32(between(from.AwayShare, to.AwayShare, part)), float32(between(from.ContextShare, to.ContextShare, part))
	away.Leases = slices.Clone(away.Leases)
	for at := range away.Leases {
		away.Leases[at].ForS, away.Leases[at].Allowance = math.MaxFloat32, Uncounted
	}
	return &away
}

// Hosts lists the sites whose requests a pool takes. With no leader to watch the site's limits, it takes none.
func (h Held) Hosts(nowS float64, pool fleet.Pool) map[string]Allowance {
	if h.Unsteered(nowS) {
		return nil
	}
	return h.Plan.Hosted[pool]
}

// Near reports whether a peer is close enough for a first token's target. A request that it declines must still be on time at home.
func Near(roundTripS, firstS float64) bool {
	const mostShare = 0.4
	return roundTripS <= mostShare*firstS
}
