package score

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// FaultSpan is a fault as it fired.
type FaultSpan struct {
	Kind   string  `json:"kind"`
	Target string  `json:"target"`
	AtS    float64 `json:"at_s"`
	OverS  Seconds `json:"over_s"`
}

// faultStampS allows for a fault being stamped just after it took effect.
const faultStampS = 0.1

// faults says which components were failing when. Its lists hold indexes into fired.
type faults struct {
	fired       []FaultSpan
	byID        map[int]int
	routers     map[int][]int
	instances   map[record.Instance][]int
	controllers []int
}

func newFaults() *faults {
	return &faults{byID: map[int]int{}, routers: map[int][]int{}, instances: map[record.Instance][]int{}}
}

func (f *faults) note(fault record.Fault) {
	if fault.Over {
		if index, ok := f.byID[fault.ID]; ok {
			f.fired[index].OverS = Seconds(fault.AtS)
		}
		return
	}
	index := len(f.fired)
	f.byID[fault.ID] = index
	f.fired = append(f.fired, FaultSpan{Kind: fault.Kind, Target: fault.Target, AtS: fault.AtS, OverS: never})
	for _, router := range fault.Routers {
		f.routers[router] = append(f.routers[router], index)
	}
	for _, instance := range fault.Instances {
		f.instances[instance] = append(f.instances[instance], index)
	}
	if len(fault.Controllers) > 0 {
		f.controllers = append(f.controllers, index)
	}
}

func (f *faults) overlap(indexes []int, fromS, toS float64) bool {
	for _, index := range indexes {
		if span := &f.fired[index]; span.AtS-faultStampS <= toS && Seconds(fromS) <= span.OverS {
			return true
		}
	}
	return false
}

func (f *faults) onInstance(instance record.Instance, fromS, toS float64) bool {
	return f.overlap(f.instances[instance], fromS, toS)
}

func (f *faults) onRouters(r *record.Request) bool {
	hit := func(router int) bool { return f.overlap(f.routers[router], r.SentS, r.EndS) }
	return hit(r.Router) || slices.ContainsFunc(r.Retries, hit)
}

// touched reports whether the request was on a router or an engine that was failing.
func (f *faults) touched(r *record.Request, runs []engineRun) bool {
	if len(f.fired) == 0 {
		return false
	}
	return f.onRouters(r) || slices.ContainsFunc(runs, func(run engineRun) bool {
		return f.onInstance(run.Instance, r.SentS, r.EndS)
	})
}

// aroundFaultS is how long after a fault latency is reported apart.
const aroundFaultS = 10

func (f *faults) around(r *record.Request) bool {
	for i := range f.fired {
		if atS := f.fired[i].AtS; atS <= r.EndS && r.SentS <= atS+aroundFaultS {
			return true
		}
	}
	return false
}
