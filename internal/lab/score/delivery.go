package score

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// Way is a command's way to the nodes, by the controllers' own timeline of it. Times count from its first sending.
type Way struct {
	AtLeaderS float64 `json:"at_leader_s"`
	DurableS  float64 `json:"durable_s"`
	record.Delivery
	Closed    map[string]record.Arrivals `json:"closed,omitempty"`
	Takeovers []Takeover                 `json:"takeovers,omitempty"`
}

// Takeover is a new leader's first plan. Its times count from FromS, which is when a fault struck the old leader or, if
// none did, when that last planned.
type Takeover struct {
	FromS      float64 `json:"from_s"`
	AfterFault bool    `json:"after_fault"`
	record.Delivery
}

// noteTimeline keeps the latest of the first command's.
func (p *phases) noteTimeline(t *record.Timeline) {
	if t != nil && p.first != nil && t.CommandID == p.first.CommandID {
		p.timeline = t
	}
}

// describeWay is nil if the operator read no timeline.
func (p *phases) describeWay(faults []FaultSpan, inFleet bool) *Way {
	t := p.timeline
	if t == nil || t.DurableS == nil || t.AcknowledgedS == nil {
		return nil
	}
	// Whatever the leader's clock says, it had the command after its sending, and replied before the reply came.
	fromS := max(min(t.FromS, p.first.ackS-*t.AcknowledgedS), p.first.SentS)
	if inFleet { // A part's record has the time of its entry, and not of a reply.
		fromS = max(t.FromS, p.first.SentS)
	}
	atLeaderS := fromS - p.first.SentS
	way := &Way{AtLeaderS: atLeaderS, DurableS: atLeaderS + *t.DurableS, Delivery: delayed(t.Delivery, atLeaderS)}
	way.Closed = map[string]record.Arrivals{}
	for pool, closed := range t.Closed {
		way.Closed[pool] = delayedArrivals(closed, atLeaderS)
	}
	for _, next := range t.Takeovers {
		const planPeriodS = 0.25
		takeover := Takeover{FromS: fromS + next.LastPlanS}
		for _, f := range faults {
			if f.Site == "" && len(f.controllers) > 0 && f.AtS > fromS+next.LastPlanS-planPeriodS && f.AtS < fromS+next.PlannedS && !takeover.AfterFault {
				takeover.FromS, takeover.AfterFault = f.AtS, true
			}
		}
		takeover.Delivery = delayed(next, fromS-takeover.FromS)
		takeover.LastPlanS = next.LastPlanS + fromS - takeover.FromS
		takeover.FromS -= p.first.SentS
		way.Takeovers = append(way.Takeovers, takeover)
	}
	return way
}

func delayed(d record.Delivery, byS float64) record.Delivery {
	d.PlannedS, d.Routers, d.Gates = d.PlannedS+byS, delayedArrivals(d.Routers, byS), delayedArrivals(d.Gates, byS)
	return d
}

func delayedArrivals(a record.Arrivals, byS float64) record.Arrivals {
	for _, atS := range []**float64{&a.HalfS, &a.P90S, &a.AllS} {
		if *atS != nil {
			*atS = new(**atS + byS)
		}
	}
	a.Last = slices.Clone(a.Last)
	for i := range a.Last {
		if a.Last[i].AtS += byS; a.Last[i].Tokens > 0 {
			a.Last[i].BeganS += byS
		}
	}
	return a
}

func (p *page) way(w *Way) {
	if w == nil {
		return
	}
	p.line("  at the leader after %.0f ms, durable after %.0f, and planned after %.0f", 1000*w.AtLeaderS, 1000*w.DurableS, 1000*w.PlannedS)
	p.delivery(&w.Delivery)
	for _, next := range w.Takeovers {
		since := map[bool]string{true: "the fault", false: "the last plan"}[next.AfterFault]
		p.line("  %s took over; from %s at %+.1f s, it planned after %.0f ms", next.Leader, since, next.FromS, 1000*next.PlannedS)
		p.delivery(&next.Delivery)
	}
}

// progressText gives half, 90% and all in a format, at so many of its units a second.
func progressText(a *record.Arrivals, format string, perS float64) string {
	texts := []string{"-", "-", "-"}
	for i, atS := range []*float64{a.HalfS, a.P90S, a.AllS} {
		if atS != nil {
			texts[i] = fmt.Sprintf(format, perS**atS)
		}
	}
	return strings.Join(texts, " / ")
}

func (p *page) delivery(d *record.Delivery) {
	for i, nodes := range []record.Arrivals{d.Routers, d.Gates} {
		if len(nodes.Last) > 0 {
			p.line("    %d of %d %s had that plan, after %s ms; the last was %s, after %.0f", nodes.Done, nodes.Count,
				[]string{"routers", "gates"}[i], progressText(&nodes, "%.0f", 1000), nodes.Last[0].Node, 1000*nodes.Last[0].AtS)
		}
	}
}

// closed prints the controllers' account of a pool, to set beside the engines' own.
func (p *page) closed(w *Way, pool string) {
	if w == nil || len(w.Closed[pool].Last) == 0 {
		return
	}
	closed := w.Closed[pool]
	p.line("    by the timeline, %d of %d were empty after %s s; the last:", closed.Done, closed.Count, progressText(&closed, "%.1f", 1))
	for _, last := range closed.Last[:min(len(closed.Last), 3)] {
		held := "where no answer had just finished"
		if last.Tokens > 0 {
			held = fmt.Sprintf("with an answer of %d tokens from %+.1f s", last.Tokens, last.BeganS)
		}
		p.line("      %s on %s at %.1f s, %s", last.Instance, last.Machine, last.AtS, held)
	}
}
