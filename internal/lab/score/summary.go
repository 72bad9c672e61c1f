package score

import (
	"fmt"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

func (s Seconds) String() string {
	if s == never {
		return "never"
	}
	return fmt.Sprintf("%.1f s", float64(s))
}

type page struct{ strings.Builder }

func (p *page) line(format string, args ...any) { fmt.Fprintf(p, format+"\n", args...) }

// Summary is the report for people, ending in the verdict.
func (r *Report) Summary() string {
	p := &page{}
	how := fmt.Sprintf("real processes, clock scale %g", r.Run.ClockScale)
	if r.Run.Virtual {
		how = "virtual time"
	}
	p.line("%q: %d large and %d small simulated instances, %.0f s, seed %d, %s",
		r.Run.Scenario, r.Run.Instances[larkspur.Large], r.Run.Instances[larkspur.Small], r.Run.DurationS, r.Run.Seed, how)
	p.requests(r)
	for i := range r.Commands {
		p.command(&r.Commands[i])
	}
	p.steps("Steps", r.Steps)
	p.ceilings(r.Ceilings)
	p.latency(&r.Latency)
	p.cache(r.Cache)
	p.searches(r.Searches)
	if r.Run.Hosts > 0 { // other runs have theirs only in the report, since their summaries are for a first look
		p.phases(r.Phases)
	}
	p.verdict(r.Misses, r.Violations)
	return p.String()
}

func (p *page) verdict(misses, violations []Finding) {
	p.findings("Off target, though no promise is broken by it", misses, 1)
	p.findings("VIOLATION", violations, 3)
	if len(violations) == 0 {
		p.line("\nPASS: every promise held.")
	} else {
		p.line("\nFAIL")
	}
}

func (p *page) counts(n *Requests, inFleet bool) {
	p.line("\nRequests  %d sent: %d completed, %d refused, %d failed, %d lost", n.Sent, n.Completed, n.Refused, n.Failed, n.Lost)
	p.line("          %d doubled, %d misrouted, %d late, %d recovered", n.Doubled, n.Misrouted, n.Late, n.Recovered)
	if inFleet {
		p.line("          %d ran at another site, %d out of place; %d stranded by a loss of power", n.SentAway, n.OutOfPlace, n.Stranded)
	}
	if inFleet || n.Waited > 0 {
		p.line("          %d waited, for up to %.1f s; %d expired", n.Waited, n.LongestWaitS, n.Expired)
	}
}

func (p *page) requests(r *Report) {
	n := &r.Requests
	p.counts(n, r.Run.InFleet())
	if len(r.Faults) > 0 {
		p.line("Faults    %d fired; %d requests were on a failing component, with gaps of up to %.2f s",
			len(r.Faults), n.OnFailed, n.OnFailedMaxGapS)
	}
	if r.Requests.Unfinished > 0 {
		p.line("          %d were still running or waiting when the drill stopped, and are judged up to then", r.Requests.Unfinished)
	}
	p.lateness(r.Lateness)
	p.stalls(r.Stalls)
	p.moves(r.Moves)
	p.rests(r.Rests)
	if o := r.Offer; o != nil {
		p.line("Offer     from %d s on, %.0f kW at the median and %.0f at the least, at %.0f s", offerFromS, o.MedianKW, o.LeastKW, o.LeastAtS)
	}
	if r.Run.FlexAheadShare > 0 {
		p.line("Ahead     %.1f%% of flexible requests moved with no command, so report this run apart from those that move none",
			100*r.Normal.FlexMovedShare)
	}
	if r.ReadinessKW != nil {
		p.line("Readiness %.0f kW of the %.0f in normal operation is kept on only to be cut", *r.ReadinessKW, r.Normal.TrueKW)
	}
	if g := r.Generators; g.SentBehind > 0 || g.MaxStallS > 0.25 {
		p.line("Load      the generators sent %d requests late, and stalled for up to %.2f s", g.SentBehind, g.MaxStallS)
	}
}

func (p *page) moves(m *Moves) {
	if m == nil {
		return
	}
	p.line("Moved     %d answers, with gaps of %.2f s at p50, %.2f at p99 and %.2f at worst", m.Answers, m.GapS.P50, m.GapS.P99, m.WorstGapS)
	if m.Unavoidable > 0 {
		p.line("          %d were unavoidably late, by up to %.2f s more than getting their contexts back takes", m.Unavoidable, m.WorstOverS)
	}
}

func (p *page) lateness(l *Lateness) {
	if l == nil {
		return
	}
	p.line("Late      %d at the first token, %d by a gap, %d by their pace", l.FirstToken, l.Gap, l.Pace)
	h := l.Hops
	if l.Timed > 0 {
		p.line("          %d were slow to start: on average %.0f ms before their last try, "+
			"%.0f between client and router, %.0f in offers to gates, %.0f from commit to engine and back",
			l.Timed, 1000*h.EarlierS, 1000*h.NetworkS, 1000*h.PlacingS, 1000*h.EngineS)
	}
	worst := func(role string, nodes []LateNode) {
		for _, n := range nodes[:min(3, len(nodes))] {
			p.line("          %s %d: %d of %d, which took %.0f ms on average to reach an engine", role, n.Index, n.Late, n.Served, 1000*n.ToEngineS)
		}
	}
	worst("router", l.Routers)
	worst("gate", l.Gates)
}

var yes = map[bool]string{true: "yes", false: "no"}

func (p *page) command(c *Command) {
	p.line("\nCut of %.0f kW at %.0f s, from a baseline of %.0f kW (%.0f kW was on offer)", c.CutKW, c.AtS, c.BaselineKW, c.AvailableKW)
	p.line("  t90 %s; %.0f kW at 10 s; peak %.1f kW; from %d s, mean %.1f and least %.1f kW",
		c.T90S, c.At10KW, c.PeakKW, c.MeanFromS, c.MeanKW, c.LeastKW)
	p.line("  firm: %s; steady: %s; honest status: %s; shortfall reported at 10 s: %.0f kW; flexible work moved: %.0f%%",
		yes[c.Firm], yes[c.Steady], yes[c.Honest], c.ReportedShortfallKW, 100*c.FlexMovedShare)
	if c.AheadS > 0 {
		p.line("  it was scheduled, and began to shed %.0f s ahead of its start", c.AheadS)
	}
	if c.Floor != nil {
		p.line("  floor, admitting nothing: t90 %s; %.0f kW at 10 s", c.Floor.T90S, c.Floor.At10KW)
	}
	if c.ReleaseOverShare != nil {
		p.line("  release: at most %+.2f%% on the same traffic with no command", 100**c.ReleaseOverShare)
	}
}

func (p *page) ceilings(all []Ceiling) {
	if len(all) > 0 {
		p.line("\nCeilings")
	}
	for i := range all {
		c := &all[i]
		p.line("  %s: %.0f kW from %.0f s; highest 10 s mean %.1f kW; held: %s", c.Name(), c.LimitKW, c.FromS, c.HighestKW, yes[c.Held])
	}
}

func (p *page) latency(l *Latencies) {
	p.line("\n%-22s %24s %24s", "Latency, ms", "first token p50/99/99.9", "a token p50/99/99.9")
	for _, pool := range larkspur.Pools {
		row := func(when string, of map[larkspur.Pool]Latency) {
			if latency, ok := of[pool]; ok {
				p.line("  %-20s %24s %24s", pool.String()+" "+when, latency.FirstTokenS.ms(0), latency.PerTokenS.ms(1))
			}
		}
		row("before", l.Before)
		row("during a cut", l.During)
		row("around faults", l.AroundFaults)
	}
}

func (q Quantiles) ms(digits int) string {
	return fmt.Sprintf("%.*f / %.*f / %.*f", digits, 1000*q.P50, digits, 1000*q.P99, digits, 1000*q.P999)
}

func (p *page) findings(title string, found []Finding, examples int) {
	for _, finding := range found {
		p.line("\n%s: %s (%d)", title, finding.Kind, finding.Count)
		for _, example := range finding.Examples[:min(examples, len(finding.Examples))] {
			p.line("  %s", example)
		}
	}
}
