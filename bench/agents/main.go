// Command agents plays one call at a site of coding agents in virtual time, and prints its figures on one line, in kW for a whole unit.
// The scenario may be a site's or a fleet's, whose first site is called. The call replaces its commands, and its other events stay.
//
//	go run ./bench/agents -steps offer SCENARIO.yaml
//
// The line has the baseline, each pool's normal power, the offer at the call and its mean before it, and the most that would have been firm.
// Then come the cut at 10 s, at its least, at 60 s and on average. The rest are before the call and in the hold: busy large instances
// (and at 10 s), long turns' hits and their mean seconds. tok is the time a token before it: the median, long answers' and the 99th percentile.
// -where adds a table of what the large pool's instances and the long turns spend their time on.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

const (
	unitInstances  = 1900
	longTurnTokens = 33_000
)

var (
	policy      = flag.String("policy", "", "a rival's name")
	steps       = flag.String("steps", "3000", "the cuts that are commanded 0, 30 and 60 s after the call, in kW for a unit; or \"offer\" for all that is on offer")
	callS       = flag.Float64("call", 600, "when the call comes")
	holdS       = flag.Float64("hold", 120, "how long it lasts")
	scaleBy     = flag.Float64("scale", 1, "multiplies a site's scenario")
	seed        = flag.Uint64("seed", 1, "seed of the engines and the nodes")
	cachesLostS = flag.Float64("caches-lost", 0, "when every cached context becomes useless, unseen")
	verbose     = flag.Bool("v", false, "also print the cut over time, and each finding")
	where       = flag.Bool("where", false, "also print where the large pool's time and power go")
	traceS      = flag.Float64("trace", 0, "print status beside the true power, in the site's own kW, for so many seconds on each side of the call")
	profile     = flag.String("cpuprofile", "", "a file for Go's profiler")
)

func main() {
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("give one scenario file, after any flags")
	}
	if *profile != "" {
		file, err := os.Create(*profile)
		check(err)
		check(pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	if scenario.IsMultiSite(flag.Arg(0)) {
		playFleet(flag.Arg(0))
	} else {
		playSite(flag.Arg(0))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func commands(scale float64) (events []scenario.Event) {
	if *steps == "offer" {
		return []scenario.Event{{AtS: *callS, Curtail: &scenario.Command{OfferShare: 1, ForS: *holdS}}}
	}
	for step, text := range strings.Split(*steps, ",") {
		kw, err := strconv.ParseFloat(text, 64)
		check(err)
		afterS := 30 * float64(step)
		events = append(events, scenario.Event{AtS: *callS + afterS, Curtail: &scenario.Command{CutKW: kw * scale, ForS: *holdS - afterS}})
	}
	return events
}

func isCommand(e scenario.Event) bool { return e.Curtail != nil }

func options(w *witness) virtual.Options {
	chosen, err := rival.Named(*policy)
	check(err)
	var lostAtS []float64
	if *cachesLostS > 0 {
		lostAtS = []float64{*cachesLostS}
	}
	return virtual.Options{Policy: chosen, Sink: w, SkipBacklog: true, CachesLostAtS: lostAtS}
}

func playSite(path string) {
	s, err := scenario.Load(path)
	check(err)
	s, err = s.Scaled(*scaleBy)
	check(err)
	w := newWitness()
	scale := float64(s.Fleet.Large) / unitInstances
	faults := slices.DeleteFunc(s.Events, isCommand)
	s.Seed, s.DurationS, s.Events = *seed, *callS+*holdS+1, append(commands(scale), faults...)
	report, err := virtual.Run(context.Background(), s, options(w))
	check(err)
	fmt.Println(w.describe(report, scale), describeFindings(report.Violations, report.Misses), w.describeWhere(scale))
}

func playFleet(path string) {
	m, err := scenario.LoadMultiSite(path)
	check(err)
	sites, err := m.Scenarios()
	check(err)
	w, called := newWitness(), m.Sites[0].Name
	scale := float64(sites[0].Fleet.Large) / unitInstances
	faults := slices.DeleteFunc(m.Events, func(e scenario.FleetEvent) bool { return isCommand(e.Event) })
	m.Seed, m.DurationS, m.Events = *seed, *callS+*holdS+1, nil
	for _, event := range commands(scale) {
		m.Events = append(m.Events, scenario.FleetEvent{Site: called, Event: event})
	}
	m.Events = append(m.Events, faults...)
	report, err := virtual.RunFleet(context.Background(), m, "", func(site string) (virtual.Options, error) {
		if site == called {
			return options(w), nil
		}
		return options(&witness{}), nil
	})
	check(err)
	fmt.Print(w.describe(report.Sites[0].Report, scale))
	for _, peer := range report.Sites[1:] {
		fmt.Printf(" | %s %.0f>%.0f hits %.0f>%.0f", peer.Name, peer.BeforeKW/scale, peer.HighestKW/scale,
			100*peer.Cache.Before.LongHitShare, 100*peer.Cache.During.LongHitShare)
	}
	fmt.Printf(" | away %d fleet late %d refused %d %s%s\n", report.Requests.SentAway, report.Requests.Late, report.Requests.Refused,
		describeFindings(report.Violations, report.Misses), w.describeWhere(scale))
}

func describeFindings(violations, misses []score.Finding) (text string) {
	for _, found := range violations {
		text += fmt.Sprintf("%s(%d) ", found.Kind, found.Count)
	}
	if *verbose {
		for _, found := range append(violations, misses...) {
			text += fmt.Sprintf("\n  %s: %s", found.Kind, strings.Join(found.Examples[:min(len(found.Examples), 4)], "\n    "))
		}
	}
	return text
}

// mean averages what it is given.
type mean struct{ sum, count float64 }

func (m *mean) add(value float64) { m.sum, m.count = m.sum+value, m.count+1 }

func (m *mean) value() float64 { return m.sum / m.count }

// witness measures what the scorer does not, before the call and during its hold.
type witness struct {
	record.Tee
	running        map[record.Instance]int
	turnS, busy    [2]mean
	offerKW        mean
	busyAtDeadline int
	power          record.Power
	tracedS        int
	// ledger is nil without -where.
	ledger *ledger
}

func newWitness() *witness {
	if !*where {
		return &witness{}
	}
	return &witness{ledger: &ledger{open: map[uint64]int{}}}
}

// phase is 0 in the second half of normal operation, 1 in the hold, and otherwise -1.
func phase(atS float64) int {
	switch {
	case atS >= *callS/2 && atS < *callS:
		return 0
	case atS >= *callS+30 && atS < *callS+*holdS:
		return 1
	}
	return -1
}

func (w *witness) Request(r record.Request) {
	if w.ledger != nil {
		w.ledger.requests = append(w.ledger.requests, r)
	}
	if target := record.LarkspurTargets()[r.Class]; *verbose && r.MayWaitS == 0 && r.PaceS > target.FirstTokenS(r.PromptTokens) {
		fmt.Printf("\nLATE id %d sent %.2f prompt %d first %.2f pace %.2f", r.ID, r.SentS, r.PromptTokens, r.FirstS, r.PaceS)
	}
	if *verbose && r.Outcome == record.Refused {
		fmt.Printf("\nREFUSED sent %.2f prompt %d after %.2f turn %v", r.SentS, r.PromptTokens, r.EndS-r.SentS, r.Turn)
	}
	if at := phase(r.SentS); at >= 0 && r.Turn && r.PromptTokens >= longTurnTokens && r.Outcome == record.Completed {
		w.turnS[at].add(r.EndS - r.SentS)
	}
}

func (w *witness) Engine(e record.Engine) {
	if e.Pool != larkspur.Large || e.Site != "" {
		return
	}
	if w.ledger != nil {
		w.ledger.noteEngine(&e)
	}
	if w.running == nil {
		w.running = map[record.Instance]int{}
	}
	if e.Step == record.Start {
		w.running[e.Instance]++
	} else if w.running[e.Instance]--; w.running[e.Instance] <= 0 {
		delete(w.running, e.Instance)
	}
}

func (w *witness) Power(p record.Power) {
	w.power = p
	if w.ledger != nil {
		w.ledger.power = append(w.ledger.power, p)
	}
	if at := phase(p.AtS); at >= 0 {
		w.busy[at].add(float64(len(w.running)))
	}
	if p.AtS <= *callS+10 {
		w.busyAtDeadline = len(w.running)
	}
}

func (w *witness) Status(s record.Status) {
	if *traceS > 0 && s.AtS >= *callS-*traceS && s.AtS < *callS+*traceS && int(s.AtS) > w.tracedS && s.AtS-w.power.AtS < 0.11 {
		w.tracedS = int(s.AtS)
		fmt.Printf("%.1f %s true %.0f status %.0f offer %.0f delivered %.0f deliverable %.0f busy %d\n",
			s.AtS, s.State, w.power.TrueKW, s.PowerKW, s.AvailableKW, s.DeliveredKW, s.DeliverableKW, len(w.running))
	}
	if phase(s.AtS) == 0 {
		w.offerKW.add(s.AvailableKW)
	}
}

func (w *witness) describeWhere(scale float64) string {
	if w.ledger == nil {
		return ""
	}
	return w.ledger.describe(scale)
}

func (w *witness) describe(r *score.Report, scale float64) string {
	first := r.Commands[0]
	cutKW := func(fromS, toS float64) float64 {
		var kw mean
		for second := *callS + fromS; second < *callS+min(toS, *holdS); second++ {
			kw.add(first.BaselineKW - r.PowerKW[int(second)])
		}
		return kw.value() / scale
	}
	text := fmt.Sprintf("base %.0f normal %.0f+%.0f offer %.0f (mean %.0f) firm %.0f | 10s %.0f dip %.0f 60s %.0f mean %.0f", first.BaselineKW/scale,
		r.Normal.PoolKW[larkspur.Large]/scale, r.Normal.PoolKW[larkspur.Small]/scale, first.AvailableKW/scale, w.offerKW.value()/scale, first.SupportedKW/scale, first.At10KW/scale, first.DipKW/scale,
		cutKW(55, 65), cutKW(30, math.Inf(1)))
	if *holdS > 300 {
		text += fmt.Sprintf(" 300s+ %.0f", cutKW(300, math.Inf(1)))
	}
	if first.Firm {
		text += " FIRM"
	}
	before := r.Latency.Before[larkspur.Large]
	text += fmt.Sprintf(" | busy %.0f>%.0f>%.0f hits %.0f>%.0f turn %.1f>%.1f tok %.1f/%.1f/%.0f | late %d refused %d",
		w.busy[0].value()/scale, float64(w.busyAtDeadline)/scale, w.busy[1].value()/scale,
		100*r.Cache.Before.LongHitShare, 100*r.Cache.During.LongHitShare, w.turnS[0].value(), w.turnS[1].value(),
		1000*before.PerTokenS.P50, 1000*before.LongPerTokenS.P50, 1000*before.PerTokenS.P99, r.Requests.Late, r.Requests.Refused)
	parts := []string{text}
	for fromS := 0.0; *verbose && fromS < *holdS; fromS += 5 {
		parts = append(parts, fmt.Sprintf("%.0f", cutKW(fromS, fromS+5)))
	}
	return strings.Join(parts, " ")
}
