package study

import (
	"cmp"
	"context"

	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// Held is how a long call went.
type Held struct {
	Report *score.Report
	// Why says what kept it from being firm, or is empty.
	Why string
	// DeepestKW is the most that would have been firm for as long, under Ebbgate or a rival that is told every answer's length.
	DeepestKW float64
}

// Hold plays a call that lasts forS.
func (l *Lab) Hold(ctx context.Context, call Call, forS float64) (Held, error) {
	s, impossibleKW := call.Scenario, call.Scenario.Fleet.ImpossibleKW()
	probe, err := l.Run(ctx, commanded(s, call.AtS, impossibleKW, 1), "")
	if err != nil || len(probe.Commands) == 0 {
		return Held{}, cmp.Or(err, errNoCommand)
	}
	type trial struct {
		cutKW  float64
		policy string
	}
	drills := []trial{{call.Share * probe.Commands[0].AvailableKW, ""}, {impossibleKW, ""}, {impossibleKW, rival.ToldLengths}}
	if drills[0].cutKW <= 0 {
		return Held{Report: probe, Why: nothingOffered}, nil
	}
	reports, err := Each(ctx, drills, func(ctx context.Context, d trial) (*score.Report, error) {
		return l.Run(ctx, commanded(s, call.AtS, d.cutKW, forS), d.policy)
	})
	if err != nil {
		return Held{}, err
	}
	deepestKW := max(reports[1].Commands[0].SupportedKW, reports[2].Commands[0].SupportedKW)
	return Held{Report: reports[0], Why: WhyNotFirm(reports[0]), DeepestKW: deepestKW}, nil
}
