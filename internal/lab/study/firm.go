package study

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

const (
	// firmTolerance is how closely the search brackets the answer.
	firmTolerance = 0.01
	// leastFirmShare is the share of the baseline below which the search says that nothing is firm.
	leastFirmShare = 0.005
)

// Firm is the outcome of a search for the largest firm command.
type Firm struct {
	// KW was firm on every seed. It is 0 if nothing was.
	KW float64 `json:"kw"`
	// T90S is the slowest seed's at KW.
	T90S score.Seconds `json:"t90_s"`
	// AvailableKW is the most that status offered, on any seed, just before the command.
	AvailableKW float64 `json:"available_kw"`
	// DeepestKW is the least that any seed held when asked for the impossible.
	DeepestKW  float64 `json:"deepest_kw"`
	BaselineKW float64 `json:"baseline_kw"`
	// Trials are in the order tried. The first asks for the impossible.
	Trials []Trial `json:"trials"`
}

// Trial is one size of command, on every seed.
type Trial struct {
	CutKW float64 `json:"cut_kw"`
	// Why says what kept the command from being firm, or is empty.
	Why     string          `json:"why,omitempty"`
	Reports []*score.Report `json:"-"`
}

// Firm finds the largest first command that is firm on every one of the seeds.
// It starts from what the deepest possible cut suggests, steps away until the
// answer is bracketed, and bisects.
func (l *Lab) Firm(ctx context.Context, s *scenario.Scenario, policy string, seeds int) (Firm, error) {
	if firstCommand(s) < 0 {
		return Firm{}, errNoCommand
	}
	probe, err := l.try(ctx, s, policy, seeds, s.Fleet.ImpossibleKW())
	if err != nil {
		return Firm{}, err
	}
	firm := Firm{Trials: []Trial{probe}, DeepestKW: math.Inf(1), T90S: score.Seconds(math.Inf(1))}
	cutKW := math.Inf(1)
	for _, report := range probe.Reports {
		if len(report.Commands) == 0 {
			return firm, errNoCommand
		}
		c := report.Commands[0]
		cutKW = min(cutKW, c.SupportedKW)
		firm.DeepestKW = min(firm.DeepestKW, c.MeanKW)
		firm.AvailableKW, firm.BaselineKW = max(firm.AvailableKW, c.AvailableKW), c.BaselineKW
	}
	tooMuchKW := math.Inf(1)
	for step := firmTolerance; cutKW > leastFirmShare*firm.BaselineKW && tooMuchKW > firm.KW*(1+1.01*firmTolerance); step *= 3 {
		trial, err := l.try(ctx, s, policy, seeds, cutKW)
		if err != nil {
			return firm, err
		}
		firm.Trials = append(firm.Trials, trial)
		if trial.Why == "" {
			firm.KW, firm.T90S = cutKW, slowest(trial.Reports)
		} else {
			tooMuchKW = cutKW
		}
		switch {
		case firm.KW == 0:
			cutKW /= 1 + min(step, 1)
		case math.IsInf(tooMuchKW, 1):
			cutKW *= 1 + min(step, 1)
		default:
			cutKW = (firm.KW + tooMuchKW) / 2
		}
	}
	return firm, nil
}

func (l *Lab) try(ctx context.Context, s *scenario.Scenario, policy string, seeds int, cutKW float64) (Trial, error) {
	first := firstCommand(s)
	event := s.Events[first]
	s = until(s, event.AtS+event.Curtail.ForS)
	s.Events[first].Curtail = &scenario.Command{CutKW: cutKW, ForS: event.Curtail.ForS}
	reports, err := l.CheckAll(ctx, Seeds(s, seeds), policy, true)
	trial := Trial{CutKW: cutKW, Reports: reports}
	for i := 0; err == nil && i < len(reports) && trial.Why == ""; i++ {
		trial.Why = WhyNotFirm(reports[i])
	}
	return trial, err
}

// WhyNotFirm says what kept a run's first command from being firm, or is empty.
// It does not hold a rival to the truth of its status, which most have no way to know.
func WhyNotFirm(r *score.Report) string {
	counts := func(f score.Finding) bool { return f.Kind != score.Dishonest || r.Run.Policy == virtual.ShippedPolicy }
	if at := slices.IndexFunc(r.Violations, counts); at >= 0 {
		return string(r.Violations[at].Kind)
	}
	c := r.Commands[0]
	switch {
	case r.Requests.Refused > 0:
		return "refused"
	case c.Firm:
		return ""
	case c.MeanKW < c.CutKW:
		return "too shallow"
	default:
		return "too slow"
	}
}

func slowest(reports []*score.Report) score.Seconds {
	var t90S score.Seconds
	for _, report := range reports {
		t90S = max(t90S, report.Commands[0].T90S)
	}
	return t90S
}

// Write prints each trial and then the answer.
func (f Firm) Write(out io.Writer) {
	for _, trial := range f.Trials[1:] {
		fmt.Fprintf(out, "%7.1f kW: t90 %s, %s\n", trial.CutKW, slowest(trial.Reports), cmp.Or(trial.Why, "firm"))
	}
	fmt.Fprintf(out, "Firm: %.0f kW, with t90 %s, from a baseline of %.0f kW. On offer: %.0f kW. Deepest held: %.0f kW.\n",
		f.KW, f.T90S, f.BaselineKW, f.AvailableKW, f.DeepestKW)
	WriteFindings(out, f.Trials[0].Reports, false)
}
