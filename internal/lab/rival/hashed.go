package rival

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// balanceFactor is HAProxy's "hash-balance-factor 125": no instance runs more than so many times the mean number of requests.
const balanceFactor = 1.25

// newHashed is consistent hashing with bounded loads. Its counts are exact and shared by all routers, as if the site had one proxy.
func newHashed() virtual.Policy {
	pools := map[fleet.Pool][]openDoor{}
	return virtual.Policy{
		Name: Hashed, NewPlanner: steered(newAllOpen),
		NewPlacer: func(seed uint64, _, _ int) virtual.Placer {
			return &hashedPlacer{ShippedPlacer: virtual.ShippedPlacer{Placer: place.New(seed)}, random: rand.New(rand.NewPCG(seed, 1))}
		},
		NewAccount: func(in plan.Instance, _ fleet.Classes) virtual.Account {
			door := openDoorFor(in)
			pools[in.Pool] = append(pools[in.Pool], door)
			return &boundedLoad{door, func() []openDoor { return pools[in.Pool] }}
		},
	}
}

// boundedLoad admits anything while the instance is within balanceFactor of its pool's mean.
type boundedLoad struct {
	openDoor
	pool func() []openDoor
}

func (b *boundedLoad) Propose(
	nowS float64, proposal admit.Proposal, held plan.Held, seat plan.Seat, index int,
) (*admit.Ticket, fleet.Refusal) {
	pool, running := b.pool(), 1
	for _, peer := range pool {
		running += peer.Len()
	}
	if float64(b.Len()) >= math.Ceil(balanceFactor*float64(running)/float64(len(pool))) {
		return nil, fleet.RefusedBatch
	}
	return b.openDoor.Propose(nowS, proposal, held, seat, index)
}

// hashedPlacer asks a pool's instances in an order that depends only on the request's session.
type hashedPlacer struct {
	virtual.ShippedPlacer
	random *rand.Rand
}

// Follows implements virtual.Placer. It needs no directory.
func (*hashedPlacer) Follows(float64, *fleet.Class, int, bool) (asks, tells bool) {
	return false, false
}

// BeginFor implements virtual.ArrivalPlacer.
func (p *hashedPlacer) BeginFor(_ float64, request place.Request, arrival traffic.Arrival) virtual.Search {
	session := xxhash.Sum64String(cmp.Or(arrival.Session, fmt.Sprint(p.random.Uint64())))
	var order hashedSearch
	for _, member := range p.Members() {
		for index, spec := range member.Instances {
			if spec.Pool == request.Class.Pools[0] {
				order = append(order, place.Candidate{Slot: member.FirstSlot + plan.Slot(index), Member: member, Index: index, LastResort: true})
			}
		}
	}
	rank := func(c place.Candidate) uint64 {
		return rand.NewPCG(session, session^uint64(c.Slot)*0x9e3779b97f4a7c15).Uint64()
	}
	slices.SortFunc(order, func(a, b place.Candidate) int { return cmp.Compare(rank(a), rank(b)) })
	return &order
}

type hashedSearch []place.Candidate

func (s *hashedSearch) Next(float64) (next place.Candidate, ok bool) {
	if len(*s) == 0 {
		return next, false
	}
	next, *s = (*s)[0], (*s)[1:]
	return next, true
}

func (*hashedSearch) Heard(float64, place.Candidate, fleet.Refusal, plan.Load) {}

// Also adds nothing: it asks one gate at a time.
func (*hashedSearch) Also(float64) (place.Candidate, bool) { return place.Candidate{}, false }
func (*hashedSearch) Unheard(float64, place.Candidate)     {}

func (*hashedSearch) Refusal() fleet.Refusal { return fleet.RefusedBatch }
