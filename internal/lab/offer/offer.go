// Package offer turns a day's traffic into the cut that can be bid for each hour.
//
// Replaying the day once for every moment at which a call could come is too slow.
// Instead the day is cut into blocks, and each hour's quietest and busiest block
// are drilled in virtual time with the deepest possible cut. The hour's other
// blocks lie between those two, by the work that they bring. A bid must then hold
// for a call in any block of the hour, against the baseline of that moment,
// through every block that the hold reaches.
package offer

import (
	"context"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
	"github.com/ebbgate/ebbgate/profiles"
)

const (
	// BlockS is the shortest change in traffic that a bid takes into account.
	BlockS        = 120.0
	blocksPerHour = int(3600 / BlockS)
	blocksPerDay  = 24 * blocksPerHour
)

// Limit says what sets an hour's bid.
type Limit string

// The limits.
const (
	Speed    Limit = "speed"    // more could be held, but not reached in 10 s
	Depth    Limit = "depth"    // the traffic during the hold needs the rest of the power
	Overload Limit = "overload" // the fleet refuses or delays requests, so no cut is firm
)

// Hour is the bid for one hour, counted from the start of the traffic.
type Hour struct {
	Hour  int     `json:"hour"`
	BidKW float64 `json:"bid_kw"`
	Limit Limit   `json:"limit"`
	// WorstAtS is the time of call that sets the bid, and BaselineKW the baseline then.
	WorstAtS     float64 `json:"worst_at_s"`
	BaselineKW   float64 `json:"baseline_kw"`
	RequestsPerS float64 `json:"requests_per_s"`
	// Partial is set if a hold runs past the end of the traffic, so that the bid covers only part of it.
	Partial bool `json:"partial"`
}

// Options are the terms of the bid.
type Options struct {
	HoldS float64
	// Margin is the share taken off every bid, for a day that differs from this one.
	Margin float64
	// Profiles, if set, are the site's own engines. Otherwise they are Larkspur's.
	Profiles *[fleet.PoolCount]model.Profile
	// Progress, if set, is called after each drill, one call at a time.
	Progress func(done, total int)
}

// Day returns a bid for each hour of a scenario's traffic. Its commands and faults are ignored.
func Day(ctx context.Context, lab *study.Lab, s *scenario.Scenario, options Options) ([]Hour, error) {
	s, engines := withEngines(s, options.Profiles)
	blocks, err := survey(s, engines)
	if err != nil {
		return nil, err
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("the traffic lasts under %.0f s, which is too short to judge", BlockS)
	}
	dir, err := os.MkdirTemp("", "ebbgate-offer-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	var chosen []int
	for first := 0; first < len(blocks); first += blocksPerHour {
		quiet, busy := extremes(blocks, first)
		chosen = append(chosen, min(quiet, busy), max(quiet, busy))
	}
	site := *lab
	site.Resolve = func(string) (virtual.Options, error) { return virtual.Options{Profiles: options.Profiles}, nil }
	if err := probe(ctx, &site, s, dir, blocks, slices.Compact(chosen), options.Progress); err != nil {
		return nil, err
	}
	interpolate(blocks)
	return bids(blocks, options), nil
}

// withEngines returns the profiles to bid for. The site's own also say whether there is a prefix cache, which lowers bids.
func withEngines(s *scenario.Scenario, own *[fleet.PoolCount]model.Profile) (*scenario.Scenario, [fleet.PoolCount]model.Profile) {
	if own == nil {
		return s, [fleet.PoolCount]model.Profile{fleet.Large: profiles.Larkspur(fleet.Large), fleet.Small: profiles.Larkspur(fleet.Small)}
	}
	s = s.Clone()
	s.Engines.PrefixCache = !own[fleet.Large].NoPrefixCache || !own[fleet.Small].NoPrefixCache
	return s, *own
}

// block is BlockS of traffic, and what the site can do under it.
type block struct {
	requests int
	// workS is the accelerator time that its requests take.
	workS float64
	reach
}

// reach is what a drill of the deepest cut shows.
type reach struct {
	baselineKW float64
	// firmKW is the largest cut that is firm while the traffic stays as it is.
	firmKW float64
	// leastKW is the lowest power at which the traffic can be served.
	leastKW    float64
	overloaded bool
}

// extremes finds the quietest and the busiest block of the hour that starts at first.
func extremes(blocks []block, first int) (quiet, busy int) {
	quiet, busy = first, first
	for i := first; i < min(first+blocksPerHour, len(blocks)); i++ {
		if blocks[i].workS < blocks[quiet].workS {
			quiet = i
		}
		if blocks[i].workS > blocks[busy].workS {
			busy = i
		}
	}
	return quiet, busy
}

func interpolate(blocks []block) {
	for first := 0; first < len(blocks); first += blocksPerHour {
		quiet, busy := extremes(blocks, first)
		low, high := blocks[quiet], blocks[busy]
		for i := first; i < min(first+blocksPerHour, len(blocks)); i++ {
			share := (blocks[i].workS - low.workS) / max(high.workS-low.workS, math.SmallestNonzeroFloat64)
			between := func(from, to float64) float64 { return from + share*(to-from) }
			blocks[i].reach = reach{
				baselineKW: between(low.baselineKW, high.baselineKW),
				firmKW:     between(low.firmKW, high.firmKW),
				leastKW:    between(low.leastKW, high.leastKW),
				overloaded: low.overloaded || high.overloaded && share > 0,
			}
		}
	}
}

func bids(blocks []block, options Options) (hours []Hour) {
	for first := 0; first < len(blocks); first += blocksPerHour {
		hour, requests, partial := Hour{BidKW: math.Inf(1)}, 0, false
		end := min(first+blocksPerHour, len(blocks))
		for called := first; called < end; called++ {
			call := callIn(blocks, called, options.HoldS)
			if call.BidKW < hour.BidKW {
				hour = call
			}
			requests, partial = requests+blocks[called].requests, partial || call.Partial
		}
		hour.Hour, hour.Partial = first/blocksPerHour, partial
		hour.BidKW = math.Floor(max(hour.BidKW, 0)*(1-options.Margin)*10) / 10
		hour.RequestsPerS = float64(requests) / (float64(end-first) * BlockS)
		hours = append(hours, hour)
	}
	return hours
}

// callIn is the bid for a call in one block. After whole days, the traffic is taken to start again.
func callIn(blocks []block, called int, holdS float64) Hour {
	start := blocks[called]
	call := Hour{BidKW: start.firmKW, Limit: Speed, WorstAtS: float64(called) * BlockS, BaselineKW: start.baselineKW}
	reached := min(int(math.Ceil(holdS/BlockS)), len(blocks))
	for i := called; i <= called+reached; i++ {
		if i >= len(blocks) && len(blocks)%blocksPerDay != 0 {
			call.Partial = true
			break
		}
		during := blocks[i%len(blocks)]
		if during.overloaded {
			call.BidKW, call.Limit = math.Inf(-1), Overload
		}
		if heldKW := start.baselineKW - during.leastKW; heldKW < call.BidKW {
			call.BidKW, call.Limit = heldKW, Depth
		}
	}
	return call
}
