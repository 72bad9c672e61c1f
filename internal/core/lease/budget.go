package lease

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// BurstS is how far new requests may run ahead of a lease's rate, since more would fill a receiver's pool. Noise can pass that,
	// so long conversations may run longTurnsBurstS ahead. Other requests then pay for them.
	BurstS, longTurnsBurstS = 2.0, 6.0
	// Moved answers come all at once, and have a reserve of their own. It holds reserveS of Room.Reserve, which is about the work
	// that such a rate keeps running. It refills at refillShare of that rate, out of the room that a granter leaves ungranted.
	reserveS, refillShare = 20.0, 0.1
	// A granter allows granterSlack times those bursts. So it declines work only if the holder has failed to keep count.
	granterSlack = 1.5
)

// Budget holds all of a site's routers together to one lease. It is a pair of leaky buckets, kept by the leader at each end,
// since one router's part of a lease is often less than one long prompt. Work is in engine seconds.
//
// Invariant: routers are allowed nothing while what they have reported is more than a burst ahead of the rate. What they start
// before they hear of that is charged too, and is paid off before they are allowed more.
type Budget struct {
	// Granted is set at the granter's end.
	Granted bool
	// newS and movedS are the work that has started and that the rate has yet to cover.
	newS, movedS float64
}

// Charge takes what a router has reported. Work that was declined after all is negative.
func (b *Budget) Charge(work plan.Work) {
	b.newS, b.movedS = b.newS+float64(work.NewS), b.movedS+float64(work.MovedS)
}

// Allow lets elapsedS pass at the rates of a lease and its reserve, and returns what each of so many routers may then start in a plan.PeriodS.
func (b *Budget) Allow(elapsedS, perS, reservePerS float64, routers int) plan.Allowance {
	b.newS, b.movedS = max(b.newS-perS*elapsedS, 0), max(b.movedS-refillShare*reservePerS*elapsedS, 0)
	if b.Granted {
		perS, reservePerS = granterSlack*perS, granterSlack*reservePerS
	}
	// While the bucket is empty, few routers will use their parts, so those are generous. As it fills they all will, and
	// each has half of an even part, because two plans go out before their use is reported.
	even := float64(max(routers, 1))
	parts := numeric.Between(math.Sqrt(even), 2*even, numeric.Ratio(b.newS, BurstS*perS))
	return plan.Allowance{
		NewS: float32(max(BurstS*perS-b.newS, 0) / parts), MovedS: float32(max(reserveS*reservePerS-b.movedS, 0) / even),
		LongTurns: b.newS < longTurnsBurstS*perS,
	}
}

// Room is what a peer's lease has in a pool.
func (h *Holder) Room(nowS float64, site string, pool fleet.Pool) Room {
	return h.lease(site).part(nowS, pool).Room
}
