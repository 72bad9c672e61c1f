package offer

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

// commit holds the hours to the site's commitment. Where that is less than the site could do,
// it keeps less power on, which another drill measures.
func (d *day) commit(ctx context.Context, source Traffic, site Site, result Result, options Options) error {
	if site.CommitmentKW == nil && site.Week == nil {
		return nil
	}
	type trial struct {
		block int
		kw    float64
	}
	var trials []trial
	served := map[trial][]*Hour{}
	for _, hours := range [][]Hour{result.Hours, result.NextDay} {
		for i := range hours {
			hour := &hours[i]
			kw := site.commitmentKW(hour, options.Day)
			hour.CommitmentKW, hour.UnderCommitment = &kw, hour.MostKW < kw
			if hour.MostKW <= kw {
				continue
			}
			hour.BidKW, hour.Limit = kw, Committed
			if riseKW := d.riseKW(result.Hours, hour, options.HoldS); riseKW > 0 && kw > 0 {
				hour.BidKW, hour.Limit, hour.UnderCommitment = math.Floor(10*max(kw-riseKW, 0))/10, Depth, true
			}
			t := trial{d.blockAt(hour.WorstAtS + BlockS/2), kw}
			if served[t] == nil {
				trials = append(trials, t)
			}
			served[t] = append(served[t], hour)
		}
	}
	return options.each(ctx, Committing, len(trials), func(ctx context.Context, i int) error {
		found, err := d.probe(ctx, source, site, d.atS(trials[i].block), asked{commitmentKW: &trials[i].kw})
		for _, hour := range served[trials[i]] {
			hour.ReadinessKW = math.Round(10*found.readinessKW) / 10
		}
		return err
	})
}

// riseKW is the most that the traffic of a hold takes from what was firm as it began, for a call in an hour. A site that is ready
// only for its commitment has a lower baseline, and so loses that much of the commitment. An hour of the next day goes by all past days.
func (d *day) riseKW(past []Hour, hour *Hour, holdS float64) (kw float64) {
	at := 0
	for first, end := range d.hours {
		if hour.Days == 0 && at == hour.Hour || hour.Days > 0 && past[at].clockHour() == hour.Hour {
			for called := first; called < end; called++ {
				kw = max(kw, d.blocks[called].firmKW-d.callIn(called, holdS).WithNoticeKW)
			}
		}
		at++
	}
	return kw
}

// commitmentKW takes an hour with no date for one of the day that begins at midnight.
func (s Site) commitmentKW(hour *Hour, midnight time.Time) float64 {
	if s.Week == nil {
		return *s.CommitmentKW
	}
	wall := timetext.Wall(midnight).Truncate(24 * time.Hour).Add(time.Duration(hour.clockHour()) * time.Hour)
	return s.Week.KW(cmp.Or(hour.Start, timetext.Instant(wall, midnight.Location(), false)))
}
