// Package lease lets the leaders of sites lend each other room. It does no I/O. Nothing leads the fleet: each site is a Holder
// toward the peers that it may send work to, and a Granter toward those that send work to it.
//
//	every RenewS   the holder's shell sends each peer its Ask
//	at once        the peer's shell has its leader answer with a Grant. A controller that does not lead must give none
//	on that reply  the holder's shell passes the Grant on
//
// Any message may be lost, repeated or late. The shells drive this through loop.Loop's Asks, Asked and Granted.
// Package attempt has the other half of the protocol, which forwards a request.
//
// # Invariants
//
//   - No lease compares two clocks. The holder counts its term from when it sent the Ask, and the granter from when that arrived,
//     and for a little longer. So the granter still counts every lease that a holder still uses.
//   - A granter never raises a grant unless its room covers that and the largest grant in force of every other peer.
//     A grant is in force until it lapses or is released. So room that only stood by moves within a second to a peer that needs it.
//   - A new leader does not know what the last one granted. Until all of that has lapsed, it only renews what each peer still holds.
//   - A granter may lower a grant at once, and its routers and gates may decline any request. A lease is a plan, not a promise of service.
//   - A lease is a rate of work. Each end holds its own routers to it with a Budget, so neither relies on the other's count.
//   - A lease that is in use outlives its holder's controllers. The granter then renews it unasked, like any other, and alone keeps count.
//     Its leader hands that ask on to a successor.
//     Routers do not hear if it shrinks or ends, so they go by the granter's verdict on each request.
//   - Each peer's reserve for moved answers is an equal part of the granter's room, whoever asks. So all may use theirs at once.
package lease

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

const (
	// RenewS is the time between asks.
	RenewS = 0.25
	// TermS outlasts several lost ones, or an election at either end.
	TermS = 4.0
	// countedS is how long a granter counts a grant. That allows for clocks that run at different rates, and for a successor
	// that renews the grant while this leader has yet to step down.
	countedS = 1.02*TermS + deposedS
	// deposedS is the longest that a leader goes on granting once another has been elected.
	deposedS = 1.0
)

// Ask asks one peer for room.
type Ask struct {
	// To names the peer. The receiver learns who asks from the link's certificate.
	To string
	// SentS is on the holder's clock. The granter only returns it.
	SentS float64
	// ReleasesS, unless 0, is the SentS of the holder's present lease. It gives up all earlier ones, which no router can be using.
	ReleasesS float64
	Pools     []Demand
	// Cutting is set while the holder has a cut in force, or is being released from one.
	Cutting bool `cbor:",omitempty"`
}

// Demand is what a site could send out of one pool.
type Demand struct {
	Pool fleet.Pool
	// Models are those that the pool serves at the holder.
	Models []Model
	// Classes are those that Load is made of.
	Classes []Class `cbor:",omitempty"`
	// Load is all of the pool's work that may leave, each second. It is in units that no hardware changes.
	Load forecast.Load
	// These are shares of Load. The holder needs Need of it to run at this peer now, and would want Want there if it were called.
	// Held is what its present lease from this peer covers.
	Need, Want, Held float64
}

// Class is the part of a Demand's Load that has the same Terms. Several may have one Name.
type Class struct {
	Name              string
	PerTokenMs, Share float64
	MaxGapS           float64 `cbor:",omitempty"`
	Adapter           string  `cbor:",omitempty"`
	ContextTokens     int     `cbor:",omitempty"`
	Models            []Model `cbor:",omitempty"`
}

// Model names a set of weights.
type Model struct{ Name, Revision string }

// Grant answers an Ask, and replaces the answers to all earlier ones.
type Grant struct {
	SentS float64
	// ForS counts from SentS.
	ForS  float64
	Pools []Room
	// Mismatch describes a pool that was asked for and has other models or classes there. Other pools may still be granted.
	Mismatch string `cbor:",omitempty"`
	// Reason says why a site grants nothing, if that is not for lack of room.
	Reason string `cbor:",omitempty"`
}

// Room is what is granted in one pool.
type Room struct {
	Pool fleet.Pool
	// Load may be sent each second.
	Load forecast.Load
	// Reserve sizes the room for moved answers, which may bring reserveS of it at once. It stands even where Load is nothing.
	Reserve forecast.Load
	// Free is the share of the Demand's Load that would fit if the holder needed it, beside what other peers need now.
	Free float64
	// Renews is set if the granter has only taken the holder's word for Held. The holder may keep no more than it still holds.
	Renews bool `cbor:",omitempty"`
}

// WholeReserve is what moved answers may bring at once.
func (r *Room) WholeReserve() forecast.Load { return r.Reserve.Times(reserveS) }

// Add counts in a share of the Load that has some terms.
func (d *Demand) Add(t Terms, share float64) {
	d.Classes = append(d.Classes, Class{
		Name: t.Class, PerTokenMs: t.PerTokenMs, Share: share, MaxGapS: t.MaxGapS, Adapter: t.Adapter, ContextTokens: t.ContextTokens, Models: t.Models,
	})
}

// Terms yields those of the first maxClasses parts of the Load, each with its share.
func (d *Demand) Terms(yield func(Terms, float64) bool) {
	const maxClasses = 1024
	for _, c := range d.Classes[:min(len(d.Classes), maxClasses)] {
		t := Terms{
			Pool: d.Pool, Class: c.Name, PerTokenMs: c.PerTokenMs, MaxGapS: c.MaxGapS, Adapter: c.Adapter, ContextTokens: c.ContextTokens, Models: c.Models,
		}
		if 0 <= c.Share && c.Share <= 1 && !yield(t, c.Share) {
			return
		}
	}
}

// ByUse is the ask that a granter makes in the name of a holder that has stopped asking, but goes on sending.
// It claims to hold nothing, since the room that the holder once had may have gone to another.
func (a *Ask) ByUse() *Ask { return a.Holding(&Grant{}) }

// Holding is the ask as a holder would repeat it once it had a grant.
func (a *Ask) Holding(grant *Grant) *Ask {
	again := Ask{To: a.To, SentS: a.SentS, Cutting: a.Cutting}
	for _, demand := range a.Demands() {
		held := *demand
		held.Held = 0
		if at := slices.IndexFunc(grant.Pools, func(r Room) bool { return r.Pool == held.Pool }); at >= 0 {
			held.Held = numeric.Ratio(grant.Pools[at].Load.Requests, held.Load.Requests)
		}
		again.Pools = append(again.Pools, held)
	}
	return &again
}

// Demands leaves out any that repeats a pool, or has a figure that is negative or not finite.
func (a *Ask) Demands() (valid []*Demand) {
	for at := range a.Pools[:min(len(a.Pools), fleet.MaxPools)] {
		d := &a.Pools[at]
		if sane(&d.Load, d.Need, d.Want, d.Held) && !slices.ContainsFunc(valid, func(other *Demand) bool { return other.Pool == d.Pool }) {
			valid = append(valid, d)
		}
	}
	return valid
}

// Sane reports whether a load that a peer has sent has no figure that is negative or not finite.
func Sane(l *forecast.Load) bool { return sane(l) }

func sane(l *forecast.Load, others ...float64) bool {
	const most = 1e18
	figures := append([]float64{l.Requests, l.PrefillTokens, l.Positions, l.StallTokens, l.CachedTokens, l.Tokens, l.KVReads}, others...)
	return !slices.ContainsFunc(figures, func(x float64) bool { return !(0 <= x && x < most) })
}
