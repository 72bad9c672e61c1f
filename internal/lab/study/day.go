package study

import (
	"context"
	"errors"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// watchedFromS is when a run's offer starts to count.
const watchedFromS = 180

// Hours returns a scenario for the start of each hour of a day table. Each has the fleet and the class mix of s,
// and an impossible command at commandS.
func Hours(s *scenario.Scenario, table string, commandS float64) ([]*scenario.Scenario, error) {
	if s.Traffic == nil || s.Traffic.Clients == nil {
		return nil, errors.New("a day needs a scenario with clients")
	}
	hours := make([]*scenario.Scenario, 24)
	for hour := range hours {
		run := commanded(s, commandS, s.Fleet.ImpossibleKW(), offerHeldS)
		run.Name = "day"
		run.Traffic.Clients.Table = table
		run.Traffic.Clients.Hour = new(float64(hour))
		hours[hour] = run
	}
	return hours, nil
}

// Watched is a run, watched until its first command. The kW outside its Report are for a fleet of Larkspur's size.
type Watched struct {
	Report *score.Report
	// OffersKW has each offer that status made from 180 s on, or in the last 30 s if the command comes sooner than that allows.
	OffersKW []float64
	// MovedRequests and MovedTokens are the shares of flexible work that the small pool served in that time.
	MovedRequests, MovedTokens float64
	// TruthKW is the most that would have been firm at the command, and SpreadKW the same under plain spreading. Only Compare sets them.
	TruthKW, SpreadKW float64
}

// Watch plays a scenario and records its offers.
func (l *Lab) Watch(ctx context.Context, s *scenario.Scenario, options virtual.Options) (Watched, error) {
	first := firstCommand(s)
	if first < 0 {
		return Watched{}, errNoCommand
	}
	commandS := s.Events[first].AtS
	w := &watcher{fromS: min(watchedFromS, commandS-30), untilS: commandS}
	options.Sink = w
	report, err := l.play(ctx, s, options)
	if err != nil {
		return Watched{}, err
	}
	if len(report.Commands) == 0 {
		return Watched{}, errNoCommand
	}
	for i := range w.offersKW {
		w.offersKW[i] /= report.Run.FleetScale
	}
	return Watched{
		Report: report, OffersKW: w.offersKW,
		MovedRequests: w.moved.requests / max(w.flexible.requests, 1), MovedTokens: w.moved.tokens / max(w.flexible.tokens, 1),
	}, nil
}

// Compare watches Ebbgate, and judges it against the same traffic under plain spreading, with nothing kept ready,
// and with an impossible command.
func (l *Lab) Compare(ctx context.Context, s *scenario.Scenario) (Watched, error) {
	first := firstCommand(s)
	if first < 0 {
		return Watched{}, errNoCommand
	}
	event := s.Events[first]
	deepest := commanded(s, event.AtS, s.Fleet.ImpossibleKW(), event.Curtail.ForS)
	plain := deepest.Clone()
	plain.CommitmentKW, plain.FlexAheadShare = nil, 0
	drills := []drill{{s, ""}, {plain, rival.Spread}, {unready(s, event.AtS), ""}}
	truthAt := 0
	if event.Curtail.CutKW < s.Fleet.ImpossibleKW() {
		truthAt = len(drills)
		drills = append(drills, drill{deepest, ""})
	}
	runs, err := Each(ctx, drills, func(ctx context.Context, d drill) (Watched, error) {
		options, err := l.Resolve(d.policy)
		if err != nil {
			return Watched{}, err
		}
		return l.Watch(ctx, d.scenario, options)
	})
	if err != nil {
		return Watched{}, err
	}
	own := runs[0]
	own.Report.CompareBaseline(runs[1].Report)
	own.Report.CompareReadiness(runs[2].Report)
	own.TruthKW = SupportedKW(runs[truthAt].Report)
	own.SpreadKW = SupportedKW(runs[1].Report)
	return own, nil
}

// SupportedKW is the most for which a run's first cut would have been firm, for a fleet of Larkspur's size.
func SupportedKW(r *score.Report) float64 { return r.Commands[0].SupportedKW / r.Run.FleetScale }

// watcher is a record.Sink for a span of normal operation.
type watcher struct {
	record.Tee
	fromS, untilS   float64
	offersKW        []float64
	flexible, moved work
}

type work struct{ requests, tokens float64 }

func (w *work) add(r *record.Request) {
	w.requests++
	w.tokens += float64(r.Tokens)
}

// Status implements record.Sink.
func (w *watcher) Status(status record.Status) {
	if w.fromS <= status.AtS && status.AtS < w.untilS {
		w.offersKW = append(w.offersKW, status.AvailableKW)
	}
}

// Request implements record.Sink.
func (w *watcher) Request(r record.Request) {
	if r.Class != larkspur.ClassFlex || r.Tokens == 0 || r.SentS < w.fromS || r.SentS >= w.untilS {
		return
	}
	w.flexible.add(&r)
	if r.Pool != r.Class.Home() {
		w.moved.add(&r)
	}
}

// Quantile is the offer that a share of offers are under.
func Quantile(offersKW []float64, share float64) float64 {
	if len(offersKW) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(offersKW))[int(share*float64(len(offersKW)-1))]
}
