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

// commitmentKW takes an hour with no date for one of the day that begins at midnight.
func (s Site) commitmentKW(hour *Hour, midnight time.Time) float64 {
	if s.Week == nil {
		return *s.CommitmentKW
	}
	wall := timetext.Wall(midnight).Truncate(24 * time.Hour).Add(time.Duration(hour.clockHour()) * time.Hour)
	return s.Week.KW(cmp.Or(hour.Start, timetext.Instant(wall, midnight.Location(), false)))
}
