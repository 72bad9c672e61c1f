package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

func offersSection(ctx context.Context, b *bench) (string, error) {
	// In the day, a command comes from half to all of latestS after its run's start.
	const latestS = 600
	all, err := b.loadAll(smallShare, production, peak, "larkspur-azure", "workloads/*", "predictions/*", "day/*",
		"conditions/prefill-slows", "conditions/lingering-power", "requests/tool-calls")
	if err != nil {
		return "", err
	}
	for _, s := range all {
		s.Seed = b.seed
	}
	hours, err := b.hours(latestS)
	if err != nil {
		return "", err
	}
	calls, err := study.RandomCalls(append(all, hours...), b.commands)
	if err != nil {
		return "", err
	}
	offers, err := b.playCalls(ctx, "offers", calls)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	study.WriteOffers(&text, offers)
	return "```\n" + text.String() + "```\n", nil
}

// playCalls writes a scenario for each call that was not firm.
func (b *bench) playCalls(ctx context.Context, list string, calls []study.Call) ([]study.Offer, error) {
	offers, err := trials(ctx, b, list, calls, func(ctx context.Context, call study.Call) (study.Offer, error) {
		return b.Call(ctx, call, "")
	})
	for i := 0; err == nil && i < len(offers); i++ {
		if o := offers[i]; o.Why != "" {
			s := calls[i].Asking(cmp.Or(o.AskedKW, calls[i].Scenario.Fleet.ImpossibleKW()))
			err = b.writeReplay(fmt.Sprintf("%s-%d-%s-seed%d-at%.0f.yaml", list, i, o.Scenario, o.Seed, o.AtS), s)
		}
	}
	return offers, err
}

func (b *bench) writeReplay(file string, s *scenario.Scenario) (err error) {
	for _, path := range s.Files() {
		*path, err = filepath.Abs(*path)
		if err != nil {
			return err
		}
	}
	text, err := yaml.Marshal(s)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(b.replayDir, 0o750); err != nil {
		return err
	}
	path := filepath.Join(b.replayDir, file)
	log.Println("not firm:", path)
	return os.WriteFile(path, text, 0o600)
}

// holdsSection calls most of the offer at every third hour of the day.
func holdsSection(ctx context.Context, b *bench) (string, error) {
	const commandS, share, everyHours = 420, 0.8, 3
	hours, err := b.hours(commandS)
	if err != nil {
		return "", err
	}
	var calls []study.Call
	for hour := 0; hour < len(hours); hour += everyHours {
		calls = append(calls, study.Call{Scenario: hours[hour], AtS: commandS, Share: share})
	}
	holds, err := trials(ctx, b, fmt.Sprintf("holds%gs", b.holdS), calls, func(ctx context.Context, call study.Call) (study.Held, error) {
		return b.Hold(ctx, call, b.holdS)
	})
	if err != nil {
		return "", err
	}
	t := newTable("Hour\tOn offer\tAsked\tMost that could be held\tt90\tMean cut\tLeast cut\tLongest under 90%\tHeld\tMisses")
	for i, h := range holds {
		c, scale := h.Report.Commands[0], h.Report.Run.FleetScale
		if c.AvailableKW <= 0 {
			t.row("%d\t0\t\t\t\t\t\t\t%s\t", i*everyHours, h.Why)
			continue
		}
		t.row("%d\t%.0f\t%.0f\t%.0f\t%s\t%.0f\t%.0f\t%.1f s\t%s\t%s", i*everyHours, c.AvailableKW/scale, c.CutKW/scale, h.DeepestKW/scale,
			c.T90S, c.MeanKW/scale, c.LeastKW/scale, c.LongestDipS, cmp.Or(h.Why, "firm"), verdict(h.Report))
	}
	return t.String(), nil
}

// upset is something that happens to a scenario at atS, and outdates what the planner knew.
type upset struct {
	name, scenario string
	atS            float64
	apply          func(s *scenario.Scenario, atS float64)
}

var upsets = []upset{
	{"The leader dies", production, 300, killLeader},
	{"The leader dies", peak, 90, killLeader},
	{"Traffic starts on an idle site", production, 60, idleUntil},
	{"Traffic starts on an idle site", peak, 60, idleUntil},
	{"The busiest chat tenant's answers turn ten times longer", "predictions/longer-key", 300, lengthenAt},
	{"The biggest reasoning tenant's answers turn three times longer", "day/longer-reasoning", 300, lengthenAt},
	{"Every tenant changes its key", production, 300, func(s *scenario.Scenario, atS float64) { s.Traffic.Clients.NewKeysAtS = atS }},
}

func killLeader(s *scenario.Scenario, atS float64) {
	s.Events = append(s.Events, scenario.Event{AtS: atS, Kill: scenario.Targets{"controller/leader"}})
}

func idleUntil(s *scenario.Scenario, atS float64) {
	s.Events = append(s.Events,
		scenario.Event{Traffic: &scenario.TrafficChange{Rate: new(0.0)}},
		scenario.Event{AtS: atS, Traffic: &scenario.TrafficChange{Rate: new(s.Traffic.Rate)}})
}

// lengthenAt moves the scenario's own change of habit.
func lengthenAt(s *scenario.Scenario, atS float64) {
	change := *s.Traffic.Clients.Lengthen
	change.AtS = atS
	s.Traffic.Clients.Lengthen = &change
}

// upsetsSection calls the whole offer soon after each upset, on several seeds.
func upsetsSection(ctx context.Context, b *bench) (string, error) {
	var calls []study.Call
	var rows []string
	for _, u := range upsets {
		s, err := b.load(u.scenario, smallShare)
		if err != nil {
			return "", err
		}
		s.Seed = b.seed
		u.apply(s, u.atS)
		for _, afterS := range []float64{10, 40} {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%g s", u.name, s.Name, afterS))
			for _, seeded := range study.Seeds(s, seeds) {
				calls = append(calls, study.Call{Scenario: seeded, AtS: u.atS + afterS, Share: 1})
			}
		}
	}
	offers, err := b.playCalls(ctx, "upsets", calls)
	if err != nil {
		return "", err
	}
	t := newTable("Upset\tScenario\tCommand after\tFirm\tNothing on offer\tNot firm\tMean offer\tMean truth")
	for i, row := range slices.Collect(slices.Chunk(offers, seeds)) {
		var offeredKW, truthKW float64
		for _, o := range row {
			offeredKW, truthKW = offeredKW+o.OfferedKW, truthKW+o.TruthKW
		}
		firm := count(row, func(o study.Offer) bool { return o.Why == "" })
		unoffered := count(row, func(o study.Offer) bool { return o.OfferedKW <= 0 })
		scale := seeds * smallShare * b.scale
		t.row("%s\t%d\t%d\t%d\t%.0f\t%.0f", rows[i], firm, unoffered, seeds-firm-unoffered, offeredKW/scale, truthKW/scale)
	}
	return t.String(), nil
}
