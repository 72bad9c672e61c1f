package offer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// A drill plays the end of its block first, to fill the fleet, and then the whole block.
const (
	leadInS = 45.0
	callAtS = 90.0
	drillS  = leadInS + BlockS
)

// probe drills the chosen blocks, which are in order, and fills in their reach.
func (d *day) probe(ctx context.Context, source Traffic, site Site, chosen []int, options Options) error {
	dir, err := os.MkdirTemp("", "ebbgate-offer-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	for part := range site.Parts {
		if err := d.writeTraces(ctx, site.deal(source), part, dir, chosen); err != nil {
			return err
		}
	}
	var mu sync.Mutex
	done := 0
	drills, ctx := errgroup.WithContext(ctx)
	drills.SetLimit(max(options.Parallel, 1))
	for _, index := range chosen {
		drills.Go(func() error {
			for id, part := range site.Parts {
				found, err := drill(ctx, part, tracePath(dir, id, index))
				if err != nil {
					return fmt.Errorf("the traffic at %.0f s: %w", d.atS(index), err)
				}
				d.blocks[index].add(found)
			}
			mu.Lock()
			defer mu.Unlock()
			if done++; options.Progress != nil {
				options.Progress(done, len(chosen))
			}
			return nil
		})
	}
	return drills.Wait()
}

func drill(ctx context.Context, site Part, trace string) (reach, error) {
	const moreThanAnInstanceKW = 20
	impossible := &scenario.Command{CutKW: min(moreThanAnInstanceKW*float64(site.Fleet.Large+site.Fleet.Small), 1e7), ForS: drillS - callAtS}
	s := &scenario.Scenario{
		Name: "offer", Fleet: site.Fleet, Engines: site.Engines, Facility: site.Overheads, CommitmentKW: site.CommitmentKW,
		Seed: site.Seed, Trace: trace, DurationS: drillS, Events: []scenario.Event{{AtS: callAtS, Curtail: impossible}},
	}
	if !site.ofScenario { // The profiles say whether there is a prefix cache.
		own := site.profiles()
		s.Engines.PrefixCache = !own[0].NoPrefixCache || !own[1].NoPrefixCache
	}
	if err := errors.Join(ctx.Err(), s.Complete()); err != nil {
		return reach{}, err
	}
	refused := new(refusals)
	report, err := virtual.Run(ctx, s, virtual.Options{Profiles: site.Profiles, Site: site.Settings, Sink: refused})
	if err != nil {
		return reach{}, err
	}
	if len(report.Commands) != 1 {
		return reach{}, fmt.Errorf("the drill recorded %d commands, not 1", len(report.Commands))
	}
	cut := report.Commands[0]
	return reach{
		baselineKW: cut.BaselineKW,
		// One drill can be lucky, so the bid is also no more than the controller itself would offer.
		firmKW:     min(cut.SupportedKW, cut.AvailableKW),
		leastKW:    cut.BaselineKW - cut.MeanKW,
		overloaded: refused.count+report.Requests.Late > 0,
	}, nil
}

// refusals counts those of the block itself. In the lead-in all answers are new at once and no cache
// is warm, so a long prompt may find no room there that it would find on a site that is running.
type refusals struct {
	record.Tee
	count int
}

// Request implements record.Sink.
func (r *refusals) Request(request record.Request) {
	if request.Outcome == record.Refused && request.SentS >= leadInS {
		r.count++
	}
}

func tracePath(dir string, part, index int) string {
	return filepath.Join(dir, fmt.Sprintf("%d-%d.csv", part, index))
}

// writeTraces holds no block in memory: at a large site one has millions of rows.
func (d *day) writeTraces(ctx context.Context, arrivals iter.Seq2[dealt, error], part int, dir string, chosen []int) error {
	var trace *blockTrace
	defer func() { trace.discard() }()
	// advance finishes the traces of the blocks before index, and opens its own if it is chosen.
	advance := func(index int) (err error) {
		for len(chosen) > 0 && chosen[0] <= index && err == nil {
			switch {
			case trace == nil:
				trace, err = newBlockTrace(tracePath(dir, part, chosen[0]))
			case chosen[0] < index:
				err = errors.Join(trace.finish(), ctx.Err())
				trace, chosen = nil, chosen[1:]
			default:
				return nil
			}
		}
		return err
	}
	for a, err := range arrivals {
		index := d.blockAt(a.AtS)
		if err == nil {
			err = advance(index)
		}
		if err != nil {
			return err
		}
		if trace != nil && a.part == part {
			a.AtS -= d.atS(index)
			trace.write(a.Arrival)
		}
	}
	return advance(math.MaxInt)
}

// blockTrace writes a drill's lead-in and its block side by side, and then joins them.
type blockTrace struct {
	files [2]*os.File
	rows  [2]traffic.Writer
}

func newBlockTrace(path string) (t *blockTrace, err error) {
	t = &blockTrace{}
	for i, suffix := range []string{"", ".block"} {
		if t.files[i], err = os.Create(path + suffix); err != nil {
			_ = t.files[0].Close()
			return nil, err
		}
		t.rows[i] = traffic.NewWriter(t.files[i])
	}
	return t, nil
}

func (t *blockTrace) write(a traffic.Arrival) {
	for i, atS := range []float64{a.AtS + leadInS - BlockS, a.AtS + leadInS} {
		if a.AtS = atS; atS >= 0 {
			t.rows[i].Write(a)
		}
	}
}

func (t *blockTrace) finish() error {
	defer t.discard()
	// A trace needs a row, even for a block with no request. This one comes too late to be sent.
	t.rows[1].Write(traffic.Arrival{AtS: 2 * drillS, PromptTokens: 1, OutputTokens: 1})
	if err := errors.Join(t.rows[0].Flush(), t.rows[1].Flush()); err != nil {
		return err
	}
	block := bufio.NewReader(io.NewSectionReader(t.files[1], 0, math.MaxInt64))
	_, skipped := block.ReadString('\n') // its header
	_, copied := io.Copy(t.files[0], block)
	return errors.Join(skipped, copied, t.files[0].Close())
}

func (t *blockTrace) discard() {
	if t != nil {
		_, _, _ = t.files[0].Close(), t.files[1].Close(), os.Remove(t.files[0].Name()+".block") // The folder is removed in the end.
	}
}
