package main

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

// faultSchedules gives every fifth schedule an hour of the day as its traffic, if there is a day.
func (b *bench) faultSchedules() ([]*scenario.Scenario, error) {
	const count, share, firstSeed, dayEvery = 1000, 0.04, 300_000, 5
	base, err := b.load("conditions/random-faults", share)
	if err != nil {
		return nil, err
	}
	base.Seed = firstSeed
	hours, err := b.hours(base.DurationS)
	if err != nil && !errors.Is(err, errNoDay) {
		return nil, err
	}
	schedules := study.Seeds(base, count)
	for i, s := range schedules {
		if i%dayEvery == 1 && len(hours) > 0 { // not the first of five, whose seeds all have other load
			day := *hours[i/dayEvery%len(hours)].Traffic
			day.Rate = s.Traffic.Rate
			s.Traffic = &day
		}
		schedules[i], err = s.Schedule(s.Seed)
		if err != nil {
			return nil, err
		}
	}
	return schedules, nil
}

// figure matches what differs between two violations of one kind.
var figure = regexp.MustCompile(`^.*? s: |-?\d+\.\d+`)

func faultsSection(ctx context.Context, b *bench) (string, error) {
	schedules, err := b.faultSchedules()
	if err != nil {
		return "", err
	}
	reports, err := b.CheckAll(ctx, schedules, "", true)
	if err != nil {
		return "", err
	}
	failed := map[string][]int{}
	for i, r := range reports {
		if !r.Passed {
			first := r.Violations[0]
			kind := string(first.Kind) + figure.ReplaceAllString(first.Examples[0], "")
			failed[kind] = append(failed[kind], i)
		}
	}
	text := study.FaultTotals(reports) + "\n"
	if len(failed) == 0 {
		return text, nil
	}
	t := newTable("Schedules\tAfter an idle start\tOn the day\tThe first one's seed\tIts violation")
	for _, kind := range slices.Sorted(maps.Keys(failed)) {
		idle := count(failed[kind], func(i int) bool {
			return slices.ContainsFunc(schedules[i].Events, func(e scenario.Event) bool { return e.Traffic != nil })
		})
		onDay := count(failed[kind], func(i int) bool { return schedules[i].Traffic.Clients != nil })
		first := reports[failed[kind][0]]
		t.row("%d\t%d\t%d\t%d\t%s", len(failed[kind]), idle, onDay, first.Run.Seed, first.Violations[0])
	}
	return text + "\n" + t.String(), nil
}
