package api

import (
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

// liveRouters holds the last reports of the routers that are not silent. Each names the gates that it cannot reach.
type liveRouters []report.Node

func liveRoutersOf(nodes []report.Node) liveRouters {
	return slices.DeleteFunc(slices.Clone(nodes), func(node report.Node) bool { return !node.Router || node.SilentS > liveS })
}

// miss reports whether there are routers, and none of them reaches a gate.
func (routers liveRouters) miss(gate string) bool {
	return len(routers) > 0 && !slices.ContainsFunc(routers, func(router report.Node) bool {
		_, unreached := slices.BinarySearch(router.Unreached, gate)
		return !unreached && !router.ReachesNone
	})
}

// stranded names the routers that reach no gate.
func (routers liveRouters) stranded() (names []string) {
	for _, router := range routers {
		if router.ReachesNone {
			names = append(names, router.Name)
		}
	}
	return names
}

// warning is empty if every router reaches every gate that is at work.
func (routers liveRouters) warning() string {
	var names, gates []string
	for _, router := range routers {
		if len(router.Unreached) > 0 {
			names = append(names, router.Name)
			gates = append(gates, router.Unreached...)
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(gates)
	return fmt.Sprintf("some gates report to the controllers, but %s cannot reach them: %s; check their --advertise, their port and their certificates",
		someOf(names), someOf(slices.Compact(gates)))
}
