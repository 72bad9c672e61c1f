package api

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Condition sums up Health in a word.
type Condition string

// The conditions.
const (
	Healthy  Condition = "healthy"
	Degraded Condition = "degraded" // something is wrong, but every pool serves
	Outage   Condition = "outage"
)

// Health names the nodes that are not heard from, and says how many more may fail.
type Health struct {
	Condition Condition `json:"condition"`
	// Outages say why some or all requests may find nothing to serve them.
	Outages         []string `json:"outages"`
	DeadControllers []string `json:"dead_controllers"`
	DeadRouters     []string `json:"dead_routers"`
	DeadGates       []string `json:"dead_gates"`
	LiveRouters     int      `json:"live_routers"`
	LiveGates       int      `json:"live_gates"`
	// SpareControllers is how many more may fail with commands still being taken. SpareRouters and SpareGates
	// leave a router, and an instance in each pool: they say nothing of whether those could carry the traffic.
	SpareControllers int `json:"spare_controllers"`
	SpareRouters     int `json:"spare_routers"`
	SpareGates       int `json:"spare_gates"`
	// ReportAgeS is the time since any gate reported, and so the age of the figures that come from gates.
	ReportAgeS float64 `json:"report_age_s"`
}

// healthOf expects no service of a removed pool, nor of a trial, in which every gate only observes.
func (c *Config) healthOf(account loop.Account, deadControllers []string, spareControllers int, warned bool, nodes []report.Node) Health {
	trial, routers := isTrial(nodes), liveRoutersOf(nodes)
	h := Health{
		Condition: Healthy, Outages: []string{}, ReportAgeS: account.ReportAgeS,
		DeadControllers: append([]string{}, deadControllers...), SpareControllers: spareControllers,
		DeadRouters: account.DeadRouters, LiveRouters: account.LiveRouters, SpareRouters: max(account.LiveRouters-1, 0),
		DeadGates: account.DeadGates, LiveGates: max(len(account.Roster.Members)-len(account.DeadGates)-account.RestingGates, 0),
	}
	if h.LiveRouters == 0 && !trial {
		h.Outages = append(h.Outages, "no router is reporting")
	}
	if stranded := routers.stranded(); len(stranded) > 0 && !trial {
		h.SpareRouters = max(h.SpareRouters-len(stranded), 0)
		if len(stranded) == len(routers) {
			h.Outages = append(h.Outages, "no router reaches a gate")
		}
	}
	if h.LiveGates == 0 {
		h.Outages = append(h.Outages, "no gate is reporting")
	} else if !trial {
		serving := gatesServing(account, routers)
		maps.DeleteFunc(serving, func(pool fleet.Pool, _ int) bool { return c.Removed != nil && c.Removed(pool) })
		h.SpareGates = h.LiveGates - 1
		for _, pool := range slices.Sorted(maps.Keys(serving)) {
			h.SpareGates = min(h.SpareGates, max(serving[pool]-1, 0))
			if serving[pool] == 0 {
				h.Outages = append(h.Outages, fmt.Sprintf("no instance of the pool %s is in service", pool))
			}
		}
	}
	enginesDown := !trial && slices.ContainsFunc(account.Pools, func(pool planner.PoolStatus) bool { return pool.Down > 0 })
	if len(h.Outages) > 0 {
		h.Condition = Outage
	} else if warned || enginesDown || len(h.DeadControllers)+len(account.Silent)+len(account.OldPlan) > 0 {
		h.Condition = Degraded
	}
	return h
}

// gatesServing counts, for each pool in the roster, the gates that have an instance of it in service and that a router reaches.
func gatesServing(account loop.Account, routers liveRouters) map[fleet.Pool]int {
	gates := map[fleet.Pool]int{}
	for _, member := range account.Roster.Members {
		var counted []fleet.Pool
		reached := !routers.miss(member.Name)
		for i, instance := range member.Instances {
			if instance.Pool.Prefills() { // with no workers, decoders read the prompts
				continue
			}
			count := gates[instance.Pool]
			activity := account.Activity[int(member.FirstSlot)+i]
			inService := activity == planner.Open || activity == planner.Idle || activity == planner.Draining
			if inService && reached && !slices.Contains(counted, instance.Pool) {
				counted, count = append(counted, instance.Pool), count+1
			}
			gates[instance.Pool] = count
		}
	}
	return gates
}
