package study

import (
	"context"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// floorSpanS is long enough for the floor to reach whatever it will.
const floorSpanS = 35

// drill is a scenario to be played under a policy.
type drill struct {
	scenario *scenario.Scenario
	policy   string
}

// unready returns the scenario up to just after a command, at a site that saves power between cuts and has promised nothing.
func unready(s *scenario.Scenario, commandS float64) *scenario.Scenario {
	s = until(s, commandS+1)
	s.BetweenCuts, s.FlexAheadShare = scenario.Save, 0
	s.CommitmentKW = nil
	return s
}

// Check plays a scenario, and judges it against the same traffic under plain
// spreading, with no command, with nothing admitted after the first command, and with nothing kept ready.
// A cut that falls short is also played under rivals.
func (l *Lab) Check(ctx context.Context, s *scenario.Scenario, policy string) (*score.Report, error) {
	s, err := l.withAskedCuts(ctx, s, policy)
	if err != nil {
		return nil, err
	}
	drills := []drill{{s, policy}, {s, rival.Spread}}
	first := firstCommand(s)
	if first >= 0 {
		commandS := s.Events[first].AtS
		drills[1].scenario = until(s, commandS+1)
		drills = append(drills,
			drill{s.WithoutCommands(), policy},
			drill{until(s, commandS+floorSpanS), rival.Floor},
			drill{unready(s, commandS), policy})
	}
	drills[1].scenario = drills[1].scenario.Clone()
	drills[1].scenario.FlexAheadShare, drills[1].scenario.BetweenCuts = 0, scenario.Ready
	drills[1].scenario.CommitmentKW = nil // it would close instances, and the rival spreads over all
	reports, err := Each(ctx, drills, func(ctx context.Context, d drill) (*score.Report, error) { return l.Run(ctx, d.scenario, d.policy) })
	if err != nil {
		return nil, err
	}
	report := reports[0]
	report.CompareBaseline(reports[1])
	if first < 0 {
		return report, nil
	}
	report.CompareRelease(reports[2])
	report.CompareFloor(reports[3])
	report.CompareReadiness(reports[4])
	return report, l.checkDepth(ctx, s, report)
}

// withAskedCuts replaces each share of the offer by the cut that it comes to under the policy. A rival has another offer, or none.
func (l *Lab) withAskedCuts(ctx context.Context, s *scenario.Scenario, policy string) (*scenario.Scenario, error) {
	if !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Curtail != nil && e.Curtail.OfferShare > 0 }) {
		return s, nil
	}
	options, err := l.Resolve(policy)
	if err != nil {
		return nil, err
	}
	asked := &askedCuts{}
	options.Sink = asked
	if _, err := l.play(ctx, s, options); err != nil {
		return nil, err
	}
	s = s.Clone()
	for _, event := range s.Events {
		if c := event.Curtail; c != nil && len(asked.kw) > 0 {
			c.CutKW, c.OfferShare, asked.kw = asked.kw[0], 0, asked.kw[1:]
		}
	}
	return s, nil
}

// askedCuts is a record.Sink that keeps each command's cut, in the order of the scenario's events.
type askedCuts struct {
	record.Tee
	kw []float64
}

// Call implements record.Sink.
func (a *askedCuts) Call(call record.Call) {
	if call.Op == record.Curtail && call.Acknowledged() {
		a.kw = append(a.kw, call.CutKW)
	}
}

// checkDepth compares a lasting shortfall with what the two strongest rivals hold.
func (l *Lab) checkDepth(ctx context.Context, s *scenario.Scenario, report *score.Report) error {
	if !slices.ContainsFunc(report.Commands, func(c score.Command) bool { return c.MeanKW < 0.9*c.CutKW }) {
		return nil
	}
	rivals, err := Each(ctx, []string{rival.Spread, rival.ToldLengths}, func(ctx context.Context, policy string) (*score.Report, error) {
		return l.Run(ctx, s, policy)
	})
	if err == nil {
		report.CompareDepth(rivals...)
	}
	return err
}

// CheckAll is Check for several scenarios at once. If alone is set, each is only played and scored.
func (l *Lab) CheckAll(ctx context.Context, scenarios []*scenario.Scenario, policy string, alone bool) ([]*score.Report, error) {
	return Each(ctx, scenarios, func(ctx context.Context, s *scenario.Scenario) (*score.Report, error) {
		if alone {
			return l.Run(ctx, s, policy)
		}
		return l.Check(ctx, s, policy)
	})
}
