package planner

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// pin moves to the front of the ranked instances those that must stay open for an adapter which others lack, after the shared ones.
// Its requests would wake them anyway.
func (p *pool) pin() {
	if len(p.adapters) == 0 || len(p.Instances) == 0 {
		return
	}
	// An adapter's share of the traffic is not known, so it gets enough instances for all of it.
	perAdapter := int(math.Ceil(min(p.InstancesFor(p.SteadyLoad(nil), p.PackedS()), float64(len(p.Instances))))) + 1
	holders, chosen := map[string]int{}, map[string]int{}
	for _, i := range p.Instances {
		for _, name := range p.adapters[i.Slot] {
			holders[name]++
		}
	}
	wanted := func(name string) bool { return holders[name] < len(p.Instances) && chosen[name] < perAdapter }
	var pinned, rest []*forecast.Instance
	for _, i := range p.Instances {
		if !slices.ContainsFunc(p.adapters[i.Slot], wanted) && i.Foreign == 0 {
			rest = append(rest, i)
			continue
		}
		pinned = append(pinned, i)
		for _, name := range p.adapters[i.Slot] {
			chosen[name]++
		}
	}
	p.Pinned = len(pinned)
	copy(p.Instances, append(pinned, rest...))
}
