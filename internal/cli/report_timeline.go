package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

// printTimeline prints nothing for a command that has none.
func printTimeline(w io.Writer, t *timeline.Timeline) {
	if t == nil {
		return
	}
	if t.DurableS != nil && t.AcknowledgedS != nil {
		printFact(w, "Timeline", "from reaching %s: durable after %s, planned after %s, acknowledged after %s",
			t.Leader, formatSpan(t.DurableS), formatSpan(&t.PlannedS), formatSpan(t.AcknowledgedS))
	} else {
		printFact(w, "Timeline", "from its start: planned by %s after %s", t.Leader, formatSpan(&t.PlannedS))
	}
	printArrivals(w, "  Routers", t.Routers)
	printArrivals(w, "  Gates", t.Gates)
	for _, pool := range slices.Sorted(maps.Keys(t.Closed)) {
		closed := t.Closed[pool]
		if closed.Count == 0 {
			continue
		}
		printFact(w, "  Closed", "%d of pool %s were empty: %s", closed.Done, pool, formatProgress(closed.Progress))
		if len(closed.Last) > 0 {
			last, held := closed.Last[0], ""
			if last.BeganS != nil {
				held = fmt.Sprintf(", held by an answer of %d tokens that began at %+.1f s", last.Tokens, *last.BeganS)
			}
			printFact(w, "", "the last was %s on %s%s", last.Instance, last.Machine, held)
		}
	}
	for _, next := range t.Takeovers {
		printFact(w, "Takeover", "%s planned after %s, which was %s after the last plan", next.Leader, formatSpan(&next.PlannedS), formatSpan(new(next.PlannedS-next.LastPlanS)))
		printArrivals(w, "  Routers", next.Routers)
		printArrivals(w, "  Gates", next.Gates)
	}
}

func printArrivals(w io.Writer, role string, a timeline.Arrivals) {
	if len(a.Last) > 0 {
		printFact(w, role, "%d had the plan: %s; the last was %s", a.Done, formatProgress(a.Progress), a.Last[0].Node)
	}
}

func formatProgress(p timeline.Progress) string {
	var parts []string
	for i, atS := range []*float64{p.HalfS, p.P90S, p.AllS} {
		if atS != nil {
			parts = append(parts, []string{"half", "90%", "all"}[i]+" after "+formatSpan(atS))
		}
	}
	if p.Done < p.Count {
		parts = append(parts, fmt.Sprintf("no word yet from %d more", p.Count-p.Done))
	}
	return strings.Join(parts, ", ")
}

func formatSpan(spanS *float64) string {
	if *spanS < 1 {
		return fmt.Sprintf("%.0f ms", 1000**spanS)
	}
	return fmt.Sprintf("%.2f s", *spanS)
}
