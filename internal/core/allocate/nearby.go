package allocate

import "github.com/ebbgate/ebbgate/internal/core/forecast"

// nearby is the Nearby lever. Its use is a share of the requests that may run elsewhere in the area, and that milder levers leave here.
type nearby struct{ e *forecast.Estimate }

func (*nearby) easePerS() float64 { return 0.1 }

func (*nearby) after(use float64) float64 { return use + 0.1 }

func (l *nearby) weigh(e *forecast.Estimate) (most float64) {
	l.e = e
	for _, p := range e.Pools {
		most = max(most, p.Nearby.LeasedShare)
	}
	return most
}

func (l *nearby) pull(use float64, moves forecast.Moves) {
	for id, f := range l.e.Flows {
		if f == nil {
			continue
		}
		move := &moves[id]
		eligible := max((f.MovableShare+f.InAreaShare)*(1-move.Held)-move.Away, 0)
		move.Taken = min(move.Taken+l.e.Pools[f.FirstPool].Nearby.Leaving(use)*eligible, 1)
	}
}

// mildestWithNearby is mildest for a limit that is no cut. The options leave Nearby out, since the offer and commands go by them.
// lacksRoom is set if the leases that stand are not enough without downgrading.
func (a *Allocator) mildestWithNearby(enough func(option) bool) (uses Uses, lacksRoom bool) {
	uses = a.mildest(enough)
	lacksRoom = uses[Downgrade] > 0 || uses == a.deepest().uses && !enough(a.deepest())
	if a.most[Nearby] == 0 || !lacksRoom {
		return uses, lacksRoom
	}
	most := Uses{Nearby: a.most[Nearby], Downgrade: uses[Downgrade]}
	uses[Downgrade] = 0
	for _, id := range []Lever{Nearby, Downgrade} {
		for uses[id] < most[id] {
			uses[id] = min(a.levers[id].after(uses[id]), most[id])
			if enough(option{uses, a.f.Deepest(a.moves(uses))}) {
				return uses, id == Downgrade
			}
		}
	}
	return uses, true
}
