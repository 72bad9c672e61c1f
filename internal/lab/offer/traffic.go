package offer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// maxDays bounds the traffic. Each takes up to 168 drills.
const maxDays = 92

// Traffic is the requests to bid from. Its Start is in the zone whose hours are wanted. Call Close.
type Traffic struct {
	*traffic.Store
	// relabel, if set, changes each request as it is read.
	relabel func(traffic.Arrival) traffic.Arrival
	// withRetired counts the requests of retired classes whose models are still served.
	withRetired bool
}

// between is Between for this reading of the traffic.
func (t Traffic) between(fromS, toS float64) iter.Seq2[traffic.Arrival, error] {
	return func(yield func(traffic.Arrival, error) bool) {
		for a, err := range t.Between(fromS, toS) {
			if t.relabel != nil {
				a = t.relabel(a)
			}
			if (t.withRetired || !a.Retired) && !yield(a, err) {
				return
			}
		}
	}
}

// OfScenario is a scenario's traffic, without its commands and faults.
func OfScenario(ctx context.Context, s *scenario.Scenario, options Options) (Traffic, error) {
	stream, err := traffic.Open(s)
	if err != nil {
		return Traffic{}, err
	}
	return ofStream(ctx, stream, options)
}

func ofStream(ctx context.Context, stream *traffic.Stream, options Options) (Traffic, error) {
	defer stream.Close()
	store, err := traffic.NewStore(ctx, func(yield func(traffic.Arrival, error) bool) {
		for a, ok := stream.Next(); ok; a, ok = stream.Next() {
			if !yield(a, nil) {
				return
			}
		}
		if err := stream.Err(); err != nil {
			yield(traffic.Arrival{}, err)
		}
	}, options.counter(Reading, 0))
	if err == nil {
		store.Start = stream.Start()
	}
	return Traffic{Store: store}, err
}

// OfFiles reads request logs, or one trace, for a site.
func OfFiles(ctx context.Context, site Site, options Options, paths ...string) (Traffic, error) {
	reader := traffic.LogReader{
		Classes: site.Classes, ClassOfModel: site.classOfModel, Parallel: options.Parallel, Progress: options.counter(Reading, 0),
	}
	logs, err := reader.Read(ctx, paths...)
	switch {
	case !errors.Is(err, traffic.ErrNotALog):
		return Traffic{Store: logs}, err
	case len(paths) > 1:
		return Traffic{}, fmt.Errorf("%w; only request logs can be given together", err)
	}
	// A trace with no classes is all of the first that the fleet serves.
	first := max(slices.IndexFunc(site.routes, func(routes []route) bool {
		return len(routes) > 0 && site.Parts[routes[0].part].Fleet.Instances(routes[0].as.Home()) > 0
	}), 0)
	stream, err := traffic.OpenTrace(paths[0], site.Parts[0].Fleet.Routers, site.Classes, larkspur.Class(first), options.Dates)
	if err != nil {
		return Traffic{}, err
	}
	return ofStream(ctx, stream, options)
}

// day is traffic cut into blocks.
type day struct {
	blocks []block
	// originS is when the first block starts, in the traffic's time. lead is its place in its hour.
	originS          float64
	firstBlockInHour int
	// firstHour is when that hour starts, or zero.
	firstHour time.Time
}

func (d *day) atS(index int) float64   { return d.originS + float64(index)*BlockS }
func (d *day) blockAt(atS float64) int { return int(math.Floor((atS - d.originS) / BlockS)) }

// hours yields the range of blocks in each hour.
func (d *day) hours(yield func(first, end int) bool) {
	for start := -d.firstBlockInHour; start < len(d.blocks); start += blocksPerHour {
		if !yield(max(start, 0), min(start+blocksPerHour, len(d.blocks))) {
			return
		}
	}
}

// nearlyFull is the share of a first or last block that the traffic must cover.
const nearlyFull = 0.9

// survey counts the work in blocks of the clock. Traffic too short to fill one of those has its own.
func survey(ctx context.Context, source Traffic, site Site, options Options) (*day, error) {
	intoHour := func(at time.Time) time.Duration {
		return time.Duration(at.Minute()*60+at.Second())*time.Second + time.Duration(at.Nanosecond())
	}
	startS, endS := intoHour(source.Start).Seconds(), source.EndS()
	if endS > maxDays*24*3600 {
		return nil, fmt.Errorf("the traffic has a request %.0f days after its start, and may last at most %d", endS/(24*3600), maxDays)
	}
	for _, originS := range []float64{math.Ceil(startS/BlockS-(1-nearlyFull))*BlockS - startS, 0} {
		d := &day{originS: originS}
		if !source.Start.IsZero() {
			origin := source.Start.Add(time.Duration(originS * float64(time.Second))).Round(time.Millisecond)
			d.firstHour = origin.Add(-intoHour(origin))
			d.firstBlockInHour = int(intoHour(origin).Seconds() / BlockS)
		}
		d.blocks = make([]block, max(d.blockAt(endS+(1-nearlyFull)*BlockS), 0))
		if len(d.blocks) > 0 {
			err := options.each(ctx, Surveying, len(d.blocks), func(_ context.Context, index int) error {
				return d.count(source, site, index)
			})
			findSpikes(d.blocks)
			return d, err
		}
	}
	return nil, fmt.Errorf("the traffic lasts under %.0f s, which is too short to judge", BlockS)
}

func (d *day) count(source Traffic, site Site, index int) error {
	var profileOf [][larkspur.PoolCount]model.Profile
	for _, part := range site.Parts {
		profileOf = append(profileOf, part.profiles())
	}
	var sum block
	var seconds workBySecond
	for a, err := range site.deal(source, d.atS(index), d.atS(index+1)+spikeS) {
		if err != nil {
			return err
		}
		profile := &profileOf[a.part][a.Class.Home()]
		workMs := profile.PerPromptTokenMs*float64(a.PromptTokens) + profile.PerRequestMs*float64(a.AnswerTokens())
		workS := float64(profile.Accelerators) * workMs / 1000
		seconds.add(a.AtS-d.atS(index), workS)
		if a.AtS >= d.atS(index+1) {
			continue
		}
		sum.requests++
		sum.workS += workS
		sum.lingerS += float64(profile.Accelerators) * max(profile.DecodeS(1)*float64(a.AnswerTokens())-deadlineS, 0)
	}
	sum.spike = seconds.peak()
	d.blocks[index] = sum
	return nil
}
