// Package offer turns a day's traffic into the cut that can be bid for each hour.
//
// Replaying the day once for every moment at which a call could come is too slow.
// Instead the day is cut into blocks, and each hour's quietest and busiest block
// are drilled in virtual time with the deepest possible cut. The hour's other
// blocks lie between those two, by the work that they bring. Long answers slow a cut
// beyond that, so the block with most of them for its work is drilled too, and so is the hour's worst spike. A bid must then hold
// for a call in any block of the hour, against the baseline of that moment,
// through every block that the hold reaches.
package offer

import (
	"context"
	"math"
	"slices"
	"time"
)

const (
	// BlockS is the shortest change in traffic that a bid takes into account, but for spikes.
	BlockS        = 120.0
	deadlineS     = 10.0
	blocksPerHour = int(3600 / BlockS)
	blocksPerDay  = 24 * blocksPerHour
)

// Limit says what sets an hour's bid.
type Limit string

// The limits.
const (
	Speed     Limit = "speed"      // more could be held, but not reached in 10 s
	Depth     Limit = "depth"      // the traffic during the hold needs the rest of the power
	Idle      Limit = "idle"       // a call could come when there are no requests, and so nothing to shed
	Committed Limit = "commitment" // the site keeps no more than that ready
	Overload  Limit = "overload"   // the fleet refuses or delays requests, so no cut is firm
)

// Hour is the bid for one hour.
type Hour struct {
	// Hour counts from 0. Start is its time on the clock, if the traffic has dates.
	Hour  int       `json:"hour"`
	Start time.Time `json:"start,omitzero"`
	// CoveredS is how much of the hour the traffic covers. The bid is for calls in that part.
	CoveredS float64 `json:"covered_s"`
	// MostKW is the firm cut of a site that is as ready as it can be. BidKW is that, up to the commitment.
	BidKW  float64 `json:"bid_kw"`
	MostKW float64 `json:"most_kw"`
	Limit  Limit   `json:"limit"`
	// WithNoticeKW is MostKW for a call that comes plan.NoticeS ahead.
	WithNoticeKW float64 `json:"with_notice_kw"`
	// ReadinessKW is the power kept on only so that the bid can be cut.
	ReadinessKW float64 `json:"readiness_kw"`
	// CommitmentKW is nil if the site has none.
	CommitmentKW    *float64 `json:"commitment_kw,omitempty"`
	UnderCommitment bool     `json:"under_commitment"`
	// From is the past hour that sets one of the next day's, and Days how many were compared.
	From time.Time `json:"from,omitzero"`
	Days int       `json:"days,omitempty"`
	// KnownSendersKW is set for observed traffic: the bid if API keys tell long answers from short.
	KnownSendersKW *float64 `json:"known_senders_kw,omitempty"`
	// WorstAtS is the time of call that sets the bid, from the start of the traffic, and BaselineKW the baseline then.
	WorstAtS     float64 `json:"worst_at_s"`
	BaselineKW   float64 `json:"baseline_kw"`
	RequestsPerS float64 `json:"requests_per_s"`
	// Partial is set if a hold runs past the end of the traffic, so that the bid covers only part of it.
	Partial bool `json:"partial"`
}

// Result is what past traffic would have allowed, and the bids that follow from it.
type Result struct {
	Hours []Hour
	// NextDay leaves out the hours for which there is no traffic.
	NextDay []Hour
}

// bidsOf is Bids for one reading of the traffic.
func bidsOf(ctx context.Context, source Traffic, site Site, options Options) (Result, error) {
	d, err := replay(ctx, source, site, options)
	if err != nil {
		return Result{}, err
	}
	hours := d.bids(options)
	if source.observed() {
		best, err := knownSenders(ctx, source, site, options)
		if err != nil {
			return Result{}, err
		}
		for i := range best {
			hours[i].KnownSendersKW = &best[i].BidKW
		}
	}
	result := Result{Hours: hours, NextDay: nextDay(hours, options.Day)}
	return result, d.commit(ctx, source, site, result, options)
}

// replay finds what the site could do in each block, were it as ready as it can be.
func replay(ctx context.Context, source Traffic, site Site, options Options) (*day, error) {
	d, err := survey(ctx, source, site, options)
	if err != nil {
		return nil, err
	}
	var chosen []int
	for first, end := range d.hours {
		quiet, busy := extremes(d.blocks[first:end])
		chosen = append(chosen, first+quiet, first+busy)
		if spell, found := longSpell(d.blocks[first:end]); found {
			chosen = append(chosen, first+spell)
		}
	}
	chosen = slices.Compact(slices.Sorted(slices.Values(chosen)))
	// The longest drills go first, so that the cores finish together.
	slices.SortStableFunc(chosen, func(a, b int) int { return d.blocks[b].requests - d.blocks[a].requests })
	err = options.each(ctx, Drilling, len(chosen), func(ctx context.Context, i int) (err error) {
		d.blocks[chosen[i]].capacity, err = d.probe(ctx, source, site, d.atS(chosen[i]), asked{})
		return err
	})
	if err != nil {
		return nil, err
	}
	for first, end := range d.hours {
		interpolate(d.blocks[first:end])
	}
	err = d.allowForSpikes(ctx, source, site, options)
	d.keepLimits(site)
	return d, err
}

func (d *day) bids(options Options) (hours []Hour) {
	for first, end := range d.hours {
		hour := Hour{BidKW: math.Inf(1)}
		requests := 0
		partial := false
		withNoticeKW, readinessKW := math.Inf(1), 0.0
		for called := first; called < end; called++ {
			call := d.callIn(called, options.HoldS)
			if call.BidKW < hour.BidKW {
				hour = call
			}
			requests, partial = requests+d.blocks[called].requests, partial || call.Partial
			withNoticeKW = min(withNoticeKW, call.WithNoticeKW)
			readinessKW += d.blocks[called].readinessKW / float64(end-first)
		}
		hour.Hour, hour.Partial, hour.CoveredS = len(hours), partial, float64(end-first)*BlockS
		if !d.firstHour.IsZero() {
			hour.Start = d.firstHour.Add(time.Duration(hour.Hour) * time.Hour)
		}
		safe := func(kw float64) float64 { return math.Floor(max(kw, 0)*(1-options.Margin)*10) / 10 }
		hour.BidKW, hour.MostKW = safe(hour.BidKW), safe(hour.BidKW)
		hour.WithNoticeKW = safe(withNoticeKW)
		hour.ReadinessKW = math.Round(10*readinessKW) / 10
		hour.RequestsPerS = float64(requests) / hour.CoveredS
		hours = append(hours, hour)
	}
	return hours
}

// callIn is the bid for a call in one block. Past its end, the traffic is taken to be that of a day before.
func (d *day) callIn(called int, holdS float64) Hour {
	start := d.blocks[called]
	call := Hour{BidKW: start.firmKW, Limit: Speed, WorstAtS: max(d.atS(called), 0), BaselineKW: start.baselineKW}
	call.WithNoticeKW = math.Inf(1)
	if start.requests == 0 {
		call.BidKW, call.WithNoticeKW, call.Limit = -math.MaxFloat64, 0, Idle
	}
	for i := called; i <= called+int(min(math.Ceil(holdS/BlockS), float64(len(d.blocks)))); i++ {
		at := i
		for at >= len(d.blocks) {
			at -= blocksPerDay
		}
		if at < -1 { // A whole day that is not aligned to the clock lacks one block.
			call.Partial = true
			break
		}
		during := d.blocks[max(at, 0)]
		if during.overloaded {
			call.BidKW = math.Inf(-1)
			call.WithNoticeKW = 0
			call.Limit = Overload
		}
		heldKW := start.baselineKW - during.leastKW
		if lost := during.spike.lostShare; lost > 0 {
			heldKW = min(heldKW, (1-lost)*during.firmKW)
		}
		call.WithNoticeKW = min(call.WithNoticeKW, heldKW)
		if heldKW < call.BidKW {
			call.BidKW, call.Limit = heldKW, Depth
		}
	}
	return call
}
