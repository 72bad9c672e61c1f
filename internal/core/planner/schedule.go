package planner

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Schedule lays out a stage for each aim, for nodes to follow with nobody steering. The first aim is now.
// Call it after Step.
func (p *Planner) Schedule(aims []plan.Aim) plan.Schedule {
	aims = slices.Clone(aims)
	for at := range aims {
		aims[at].KW += p.power.BaselineLacksKW(aims[at].CommandID)
	}
	kept, allocations := p.allocator.Schedule(aims)
	schedule := plan.Schedule{Groups: make([]uint8, p.roster.SlotCount)}
	places := p.wakeOrder(kept, schedule.Groups)
	open := func(a forecast.Allocation) (shares []float32) {
		for id, count := range a.Busy {
			first := shareOpening(places[2*id], count)
			rest := shareOpening(places[2*id+1], count-kept.Busy[id])
			if count == len(p.pools[id].Instances) {
				first, rest = 1, 1
			}
			shares = append(shares, first, rest)
		}
		return shares
	}
	for at, a := range allocations {
		stage := plan.Stage{AtS: aims[at].AtS, CommandID: aims[at].CommandID, Open: open(a.Allocation), Moves: p.named(a.Moves)}
		stage.WaitShare = float32(p.allocator.WaitShare(a.Moves))
		stage.AwayShare, stage.ContextShare = float32(a.Routing.OtherAreas), float32(a.Routing.Contexts)
		tighter := func(a *forecast.Allocation) *plan.Quiet {
			quiet := &plan.Quiet{Open: open(*a), Moves: p.named(a.Moves), WaitShare: float32(p.allocator.WaitShare(a.Moves))}
			for group, share := range stage.Open {
				quiet.Open[group] = min(quiet.Open[group], share)
			}
			return quiet
		}
		if a.Quiet != nil {
			stage.Quiet = tighter(a.Quiet)
			stage.Quiet.BaselineAtS, stage.Quiet.WindowS, stage.Quiet.Back = aims[at].BaselineAtS, aims[at].WindowS, tighter(a.Back)
		}
		schedule.Stages = append(schedule.Stages, stage)
	}
	return schedule
}

// wakeOrder gives each pool two groups: the instances that are slowest to empty, which wake first, and the rest.
// It returns the places in the order of waking of each group's usable instances.
func (p *Planner) wakeOrder(kept forecast.Allocation, groups []uint8) [][]float64 {
	places := make([][]float64, 2*len(p.pools))
	for id, pool := range p.pools {
		for _, i := range pool.all {
			groups[i.Slot] = uint8(2*id + 1)
		}
		for _, i := range pool.Instances[:min(kept.Busy[id], len(pool.Instances))] {
			groups[i.Slot]--
		}
		for _, i := range pool.usable { // these are in scattered order already
			if i.Role != plan.Capped {
				places[groups[i.Slot]] = append(places[groups[i.Slot]], i.Slot.Scattered())
			}
		}
	}
	return places
}

// shareOpening is the share of a group that opens count of its usable instances.
func shareOpening(places []float64, count int) float32 {
	switch {
	case count <= 0:
		return 0
	case count >= len(places):
		return 1
	}
	return float32((places[count-1] + places[count]) / 2)
}
