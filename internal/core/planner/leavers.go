package planner

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// foreignPeak is the most requests that have lately reached an instance around its gate. A gate counts too few of those just after
// its own answers end, which is just when it leaves the roster.
type foreignPeak struct {
	requests int
	atS      float64
}

func (p *foreignPeak) note(nowS float64, requests int) {
	if requests >= p.at(nowS) {
		*p = foreignPeak{requests, nowS}
	}
}

func (p *foreignPeak) at(nowS float64) int {
	if nowS-p.atS > plan.DefaultBaselineS {
		return 0
	}
	return p.requests
}

// joinTimes gives metering.Machine's JoinedS for each gate of a roster that is about to be taken.
func (e *estimator) joinTimes() func(name string) float64 {
	known, nowS := e.byName, max(e.latest.NowS, e.contact.lastS)
	if !e.stepped {
		nowS = metering.Earlier
	}
	return func(name string) float64 {
		if m := known[name]; m != nil {
			return m.joinedAtS
		}
		return nowS
	}
}

// followMachines tells metering of a new roster, before the estimator takes it.
func (e *estimator) followMachines(next *plan.Roster, joinedS func(name string) float64) {
	for _, f := range e.feeds {
		f.power.FollowRoster(e.leavers(next, &f.Feed), machinesOn(next, &f.Feed, joinedS))
	}
	site := &fleet.Feed{} // a feed with no labels has every machine
	e.power.FollowRoster(e.leavers(next, site), machinesOn(next, site, joinedS))
}

// machinesOn lists a roster's machines on a feed. An accelerator that several of them have is in the size of the first.
func machinesOn(roster *plan.Roster, feed *fleet.Feed, joinedS func(name string) float64) (machines []metering.Machine) {
	seen := map[uint64]bool{}
	for at := range roster.Members {
		gate := &roster.Members[at].Gate
		if !feed.Has(gate.Labels) {
			continue
		}
		m := meteredMachine(gate)
		m.JoinedS = joinedS(gate.Name)
		for index := range gate.Instances {
			uncounted := 0
			for _, id := range gate.Instances[index].Accelerators {
				if seen[id] {
					uncounted++
				}
				seen[id] = true
			}
			m.Size = m.Size.Plus(1, sizeOf(&gate.Instances[index], uncounted))
		}
		machines = append(machines, m)
	}
	return machines
}

// leavers lists the machines that a new roster takes from a feed. The engines that a gate has dropped count as one.
func (e *estimator) leavers(next *plan.Roster, feed *fleet.Feed) (left []metering.Machine) {
	kept := make(map[string][]plan.Instance, len(next.Members)) // one whose labels have changed was never on the feed, and leaves nothing behind
	for at := range next.Members {
		kept[next.Members[at].Name] = next.Members[at].Instances
	}
	for at, m := range e.machines {
		gate := &e.roster.Members[at].Gate
		dropped := droppedEngines(gate, kept[m.name])
		if len(dropped) == 0 || !feed.Has(gate.Labels) {
			continue
		}
		gone := meteredMachine(gate)
		gone.Identity = nil
		if gone.HeardS = metering.Earlier; m.heard {
			gone.HeardS = m.heardAtS
		}
		for _, index := range dropped {
			i := m.instances[index]
			p, profile := i.pool, &i.Hardware.Profile
			gone.Identity = append(gone.Identity, gate.Instances[index].Accelerators...)
			watts := p.lastW(e.latest.NowS, i)
			if foreign := i.foreignPeak.at(m.heardAtS); foreign > 0 {
				unreportedW := max(p.gains.BusyGain*profile.DecodeW(float64(foreign))-watts, 0)
				watts += unreportedW
				gone.UnreportedW += i.countedShare() * unreportedW
			}
			gone.Size = gone.Size.Plus(1, sizeOf(&gate.Instances[index], int(i.uncounted)))
			gone.WorkW += i.countedShare() * max(watts-p.gains.IdleGain*profile.IdleW, 0)
			if feed.Labels == nil { // the site comes last, and another gate may then get the slot
				delete(p.guesses, i.Slot)
			}
		}
		left = append(left, gone)
	}
	return left
}

// droppedEngines lists by index the engines that a gate no longer has.
func droppedEngines(gate *plan.Gate, kept []plan.Instance) (dropped []int) {
	for index := len(gate.Instances) - 1; index >= 0 && len(dropped) < len(gate.Instances)-len(kept); index-- {
		ids := gate.Instances[index].Accelerators
		if len(ids) == 0 || !slices.ContainsFunc(kept, func(engine plan.Instance) bool { return slices.Equal(engine.Accelerators, ids) }) {
			dropped = append(dropped, index)
		}
	}
	return dropped
}

// sizeOf is that of an instance, less some accelerators that count with another.
func sizeOf(instance *plan.Instance, uncounted int) metering.Size {
	profile := &instance.Profile
	counted := max(profile.Accelerators-uncounted, 0)
	share := numeric.Ratio(float64(counted), float64(profile.Accelerators))
	return metering.Size{Accelerators: counted, IdleW: share * profile.IdleW, MostWorkW: share * max(profile.PrefillW-profile.IdleW, 0)}
}

// meteredMachine has what identifies a gate's machine.
func meteredMachine(gate *plan.Gate) metering.Machine {
	address := fnv.New64a()
	_, _ = fmt.Fprint(address, cmp.Or(gate.Address, gate.Name)) // a hash never fails
	m := metering.Machine{Identified: gate.Identified, Address: address.Sum64(), Hardware: gate.Hardware}
	for index := range gate.Instances {
		m.Identity = append(m.Identity, gate.Instances[index].Accelerators...)
	}
	return m
}
