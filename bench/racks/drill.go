package main

import (
	"context"
	"fmt"
	"math"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// Each drill has the fault twice, on different machines: at the command, and in the hold. Each lasts faultS, and is watched for watchS.
const (
	commandS       = 420.0
	faultS, watchS = 40.0, 80.0
	// A cut is not due until deadlineS after its command.
	deadlineS = 10.0
)

var strikesS = [...]float64{commandS, commandS + watchS}

// fault strikes a share of the machines, which are consecutive. It kills them, or cuts them off with a share of the routers.
type fault struct {
	name              string
	machines, routers float64
}

var faults = []fault{{"kill-5", 0.05, 0}, {"cut-off-5", 0.05, 0.05}, {"kill-10", 0.1, 0}, {"cut-off-20", 0.2, 0.2}}

func faultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

// span names a share of the nodes, from the start of a rack.
func span(role string, count, rack int, share float64) string {
	const racks = 20
	size := max(int(math.Round(share*float64(count))), 1)
	first := min(rack%racks*count/racks, count-size)
	return fmt.Sprintf("%s/%d-%d", role, first, first+size-1)
}

// newScenario strikes other racks with each seed.
func newScenario(s *settings, f fault, seed uint64) (*scenario.Scenario, error) {
	drill, err := scenario.Load(s.traffic)
	if err != nil {
		return nil, err
	}
	drill.Seed, drill.DurationS = seed, strikesS[1]+watchS+1
	drill.Events = []scenario.Event{{AtS: commandS, Curtail: &scenario.Command{CutKW: s.cutKW, ForS: 2 * watchS}}}
	drill, err = drill.Scaled(s.scale)
	if err != nil {
		return nil, err
	}
	for strike, atS := range strikesS {
		rack := 3*int(seed%20) + 10*strike
		event := scenario.Event{AtS: atS, BackAfterS: faultS}
		machines := span("machine", drill.Fleet.Machines, rack, f.machines)
		if f.routers > 0 {
			event.Isolate = scenario.Targets{machines, span("router", drill.Fleet.Routers, rack, f.routers)}
		} else {
			event.Kill = scenario.Targets{machines}
		}
		drill.Events = append(drill.Events, event)
	}
	return drill, nil
}

// result is one drill's score and true power.
type result struct {
	record.Tee
	report *score.Report
	power  []record.Power
}

// Power implements record.Sink.
func (r *result) Power(sample record.Power) { r.power = append(r.power, sample) }

func play(ctx context.Context, s *settings, f fault, seed uint64) (r result, err error) {
	drill, err := newScenario(s, f, seed)
	if err != nil {
		return r, err
	}
	r.report, err = virtual.Run(ctx, drill, virtual.Options{Sink: &r})
	return r, err
}
