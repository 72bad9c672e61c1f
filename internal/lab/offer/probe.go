package offer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// A drill first plays the blocks before its own. The longest answers take minutes to build up, and the planner as long to learn them.
const (
	leadInBlocks = 2
	leadInS      = leadInBlocks * BlockS
	callAtS      = leadInS + 45
	drillS       = leadInS + BlockS
)

// overloadShare of requests refused or late is an overload. Fewer come from single requests, such as a prompt that no instance can take.
const overloadShare = 0.005

// asked is what a drill asks of the site. The zero value is the deepest cut, of a site that is as ready as it can be.
// Given a commitment, the site is ready only for that, and only its readiness is found.
type asked struct {
	cutKW        float64
	commitmentKW *float64
}

// probe drills the BlockS of traffic from a time, in each part of the site.
func (d *day) probe(ctx context.Context, source Traffic, site Site, fromS float64, ask asked) (sum capacity, err error) {
	file, err := os.CreateTemp("", "ebbgate-offer-*.csv")
	if err != nil {
		return sum, err
	}
	defer os.Remove(file.Name())
	if err := file.Close(); err != nil {
		return sum, err
	}
	for id, part := range site.Parts {
		if err := d.writeTrace(source, site, id, fromS, file.Name()); err != nil {
			return sum, err
		}
		found, err := drill(ctx, part, file.Name(), ask)
		if err != nil {
			return sum, fmt.Errorf("the traffic at %.0f s: %w", fromS, err)
		}
		sum.add(found)
	}
	return sum, nil
}

// probeSink keeps what a drill's report lacks.
type probeSink struct {
	record.Tee
	// readinessKW is what status said just before the call, once it has had time to settle.
	readinessKW float64
	// sent and refused count the block's own requests. In the lead-in all answers are new at once and no
	// cache is warm, so a long prompt may find no room there that it would find on a site that is running.
	sent, refused int
}

// Status implements record.Sink.
func (w *probeSink) Status(status record.Status) {
	if status.AtS < callAtS {
		w.readinessKW = status.ReadinessKW
	}
}

// Request implements record.Sink.
func (w *probeSink) Request(request record.Request) {
	if request.SentS < leadInS {
		return
	}
	w.sent++
	if request.Outcome == record.Refused {
		w.refused++
	}
}

func drill(ctx context.Context, part Part, trace string, ask asked) (capacity, error) {
	const moreThanAnInstanceKW = 20
	impossibleKW := min(moreThanAnInstanceKW*float64(part.Fleet.Large+part.Fleet.Small), 1e7)
	cutKW := cmp.Or(ask.cutKW*part.share, impossibleKW)
	s := &scenario.Scenario{
		Name: "offer", Fleet: part.Fleet, Engines: part.Engines, Facility: part.Overheads, FlexAheadShare: part.FlexAheadShare,
		BetweenCuts: part.BetweenCuts, Seed: part.Seed, Trace: trace, DurationS: drillS,
		Events: []scenario.Event{{AtS: callAtS, Curtail: &scenario.Command{CutKW: cutKW, ForS: drillS - callAtS}}},
	}
	switch {
	case ask.commitmentKW != nil:
		s.CommitmentKW = new(*ask.commitmentKW * part.share)
		s.DurationS, s.Events = callAtS, nil
	case part.FlexAheadShare > 0 || s.Saves(): // Only for a commitment does work move ahead, or a site that saves keep power on.
		s.CommitmentKW = &impossibleKW
	}
	if !part.ofScenario { // The profiles say whether there is a prefix cache.
		own := part.profiles()
		s.Engines.PrefixCache = !own[0].NoPrefixCache || !own[1].NoPrefixCache
	}
	if err := s.Complete(); err != nil {
		return capacity{}, err
	}
	seen := &probeSink{}
	report, err := virtual.Run(ctx, s, virtual.Options{
		Profiles: part.Profiles, Site: part.Settings, Revisions: part.revisions, Sink: seen, StopAtEnd: true,
	})
	if err != nil {
		return capacity{}, err
	}
	if ask.commitmentKW != nil {
		return capacity{readinessKW: seen.readinessKW}, nil
	}
	if len(report.Commands) != 1 {
		return capacity{}, fmt.Errorf("the drill recorded %d commands, not 1", len(report.Commands))
	}
	cut := report.Commands[0]
	return capacity{
		baselineKW: cut.BaselineKW,
		// One drill can be lucky, so the bid is also no more than the controller itself would offer.
		firmKW:      min(cut.SupportedKW, cut.AvailableKW),
		leastKW:     cut.BaselineKW - cut.MeanKW,
		dipKW:       cut.DipKW,
		readinessKW: seen.readinessKW,
		overloaded:  float64(seen.refused+report.Requests.Late) > overloadShare*float64(seen.sent),
	}, nil
}

// writeTrace holds no block in memory: at a large site one has millions of rows.
func (d *day) writeTrace(source Traffic, site Site, part int, fromS float64, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	rows := traffic.NewWriter(file)
	spansS := []float64{0, BlockS, leadInS, spikeAtS, drillS}
	for i := 1; i < len(spansS) && err == nil; i++ {
		// The traffic's start stands in for what came before it.
		atS := spansS[i-1]
		err = writeSpan(rows, source, site, part, max(fromS-leadInS+atS, d.originS), spansS[i]-atS, atS)
	}
	// A trace needs a row, even for a block with no request. This one comes too late to be sent.
	rows.Write(traffic.Arrival{AtS: 2 * drillS, PromptTokens: 1, OutputTokens: 1})
	return errors.Join(err, rows.Flush(), file.Close())
}

// writeSpan writes a part's share of a span of the traffic, to begin at a time of the drill.
func writeSpan(rows traffic.Writer, source Traffic, site Site, part int, fromS, forS, atS float64) error {
	for a, err := range site.deal(source, fromS, fromS+forS) {
		if err != nil {
			return err
		}
		if a.part == part {
			a.AtS = atS + min(max(a.AtS-fromS, 0), forS)
			rows.Write(a.Arrival)
		}
	}
	return nil
}
