package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// printLimits leaves out the site's commands, which have lines of their own.
func printLimits(w io.Writer, s api.Status) {
	for _, feed := range s.Feeds {
		estimated := ""
		if feed.Estimated {
			estimated = ", estimated"
		}
		printFact(w, "Feed", "%s: %s on %d machines%s", feed.Name, formatPower(feed.PowerKW), feed.Machines, estimated)
	}
	others := slices.DeleteFunc(slices.Clone(s.InForce), func(l planner.Limit) bool { return l.Feed == "" && l.CommandID != "" })
	for _, limit := range others {
		printFact(w, "Limit", "%s: %s", limit.Name, describeLimitInForce(limit))
	}
	if s.Ramp != nil {
		printFact(w, "Ramp", "power may rise by %g kW a second, and may be %s now", s.Ramp.UpKWPerS, formatPower(s.Ramp.AllowedKW))
	}
	if len(others) > 0 || s.Ramp != nil {
		for _, name := range bindingNames(s.Limits) {
			printFact(w, "Binding", "%s", name)
		}
	}
}

// bindingNames names every limit that holds machines back. Each feed can have one, and so can the site.
func bindingNames(limits planner.Limits) (names []string) {
	for _, limit := range limits.InForce {
		if limit.Binds {
			names = append(names, limit.Name)
		}
	}
	if limits.Binding != "" && !slices.Contains(names, limits.Binding) {
		names = append(names, limits.Binding)
	}
	return names
}

func describeLimitInForce(limit planner.Limit) string {
	return fmt.Sprintf("%s against a ceiling of %s", formatPower(limit.PowerKW), formatPower(limit.LimitKW))
}

// printDepths leaves out the first, which is the firm offer.
func printDepths(w io.Writer, depths []planner.Depth) {
	if len(depths) < 2 {
		return
	}
	var parts []string
	for _, depth := range depths[1:] {
		parts = append(parts, fmt.Sprintf("%s from %.0f min", formatPower(depth.KW), depth.AfterS/60))
	}
	printFact(w, "Deeper", "%s after a call now", strings.Join(parts, ", "))
}
