package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/planner"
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
		printFact(w, "Timeline", "from %s, when it was already durable: planned by %s after %s", formatInstant(t.From), t.Leader, formatSpan(&t.PlannedS))
	}
	printDelivery(w, t.Delivery)
	for _, next := range t.Takeovers {
		printFact(w, "  Takeover", "%s planned after %s, which was %s after the last plan",
			next.Leader, formatSpan(&next.PlannedS), formatSpan(new(next.PlannedS-next.LastPlanS)))
		printDelivery(w, next.Delivery)
	}
	for _, pool := range slices.Sorted(maps.Keys(t.Closed)) {
		closed := t.Closed[pool]
		text := fmt.Sprintf("%d of %d in the pool %s were empty%s", closed.Done, closed.Count, pool, formatProgress(closed.Progress))
		if closed.Reopened > 0 {
			text += fmt.Sprintf("; %d more were given work again, or lost", closed.Reopened)
		}
		printFact(w, "  Closed", "%s", text)
		for _, last := range closed.Last[:min(len(closed.Last), 3)] {
			printFact(w, "    Last", "%s on %s, after %s%s", last.Instance, last.Machine, formatSpan(&last.AtS), describeHeld(last))
		}
	}
	for _, busy := range t.Busy {
		printFact(w, "  Still busy", "%s on %s, after %s%s", busy.Instance, busy.Machine, formatSpan(&busy.AtS), describeHeld(busy))
	}
	for _, share := range t.HeldBy {
		printFact(w, "  Held by", "%s kept %d of the closed instances busy past %.0f s, for %.1f s more in all",
			describeShare(share), share.Instances, forecast.DeadlineS, share.OverS)
	}
}

func describeShare(share timeline.Share) string {
	switch {
	case share.Machine == "":
		return fmt.Sprintf("the key %s: its answers, of up to %d tokens,", share.APIKey, share.Tokens)
	case share.Slowdown > 0:
		return fmt.Sprintf("the machine %s: its steps, %.1f times as long as its profile says,", share.Machine, share.Slowdown)
	default:
		return fmt.Sprintf("the machine %s: answers that it took after the cut began", share.Machine)
	}
}

func describeHeld(held timeline.Held) (text string) {
	if held.BeganS != nil {
		text = ": an answer"
		if held.Answers > 1 {
			text = fmt.Sprintf(": %d answers, the oldest", held.Answers)
		}
		if held.APIKey != "" {
			text += " of the key " + held.APIKey
		}
		text += fmt.Sprintf(", %d tokens in %.1f s", held.Tokens, held.AtS-*held.BeganS)
		if *held.BeganS > timeline.LateS {
			text += fmt.Sprintf(", begun %.0f s into the cut", *held.BeganS)
		}
		if held.RequestID != "" {
			text += ", request " + held.RequestID
		}
	}
	if held.Slowdown >= planner.SlowRatio {
		text += fmt.Sprintf("; its engine's steps took %.1f times as long as its profile says", held.Slowdown)
	}
	return text
}

func printDelivery(w io.Writer, d timeline.Delivery) {
	for i, a := range []timeline.Arrivals{d.Routers, d.Gates} {
		text := fmt.Sprintf("%d of %d reported the plan%s", a.Done, a.Count, formatProgress(a.Progress))
		if d.CutShort && a.Done < a.Count {
			text += "; that leader was lost before it could hear from the rest"
		} else if len(a.Last) > 0 {
			text += "; the last was " + a.Last[0].Node
		}
		printFact(w, []string{"  Routers", "  Gates"}[i], "%s", text)
	}
}

// formatProgress begins with a colon, unless it is empty.
func formatProgress(p timeline.Progress) string {
	var parts []string
	for i, atS := range []*float64{p.HalfS, p.P90S, p.AllS} {
		if atS != nil {
			parts = append(parts, []string{": half", "90%", "all"}[i]+" after "+formatSpan(atS))
		}
	}
	return strings.Join(parts, ", ")
}

func formatSpan(spanS *float64) string {
	if *spanS < 1 {
		return fmt.Sprintf("%.0f ms", 1000**spanS)
	}
	return fmt.Sprintf("%.1f s", *spanS)
}
