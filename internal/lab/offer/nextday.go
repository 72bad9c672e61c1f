package offer

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/commitment"
)

// mostDays is how many past days a bid goes by. The lowest of more would be set by rare days, and by a site that has since changed.
const mostDays = 5

// nextDay gives each hour of a day the least that the same hour of the clock allowed on like days: working days, or else weekends.
// With no like day it goes by the others.
func nextDay(past []Hour, midnight time.Time) []Hour {
	last := past[len(past)-1].Start
	if midnight.IsZero() {
		midnight = time.Date(last.Year(), last.Month(), last.Day()+1, 0, 0, 0, 0, last.Location())
	}
	bids := []Hour{}
	for start := midnight; start.Day() == midnight.Day(); start = start.Add(time.Hour) {
		same := keep(past, func(h Hour) bool { return h.ofTheClock() == start.Hour() })
		if like := keep(same, func(h Hour) bool { return weekend(h.Start) == weekend(start) }); len(like) > 0 {
			same = like
		}
		same = same[max(len(same)-mostDays, 0):]
		if len(same) == 0 {
			continue
		}
		bid := slices.MinFunc(same, func(a, b Hour) int { return cmp.Compare(a.MostKW, b.MostKW) })
		bid.Hour, bid.Start, bid.From, bid.Days = start.Hour(), start, bid.Start, len(same)
		for _, other := range same {
			bid.WithNoticeKW = min(bid.WithNoticeKW, other.WithNoticeKW)
			bid.CoveredS = max(bid.CoveredS, other.CoveredS)
		}
		bids = append(bids, bid)
	}
	return bids
}

func (h Hour) ofTheClock() int {
	if h.Start.IsZero() {
		return h.Hour % 24
	}
	return h.Start.Hour()
}

func weekend(at time.Time) bool { return at.Weekday() == time.Saturday || at.Weekday() == time.Sunday }

func keep(hours []Hour, wanted func(Hour) bool) []Hour {
	return slices.DeleteFunc(slices.Clone(hours), func(h Hour) bool { return !wanted(h) })
}

// commit holds the hours to the site's commitment. Where that is less than the site could do,
// it keeps less power on, which another drill measures.
func (d *day) commit(ctx context.Context, source Traffic, site Site, result Result, options Options) error {
	if site.CommitmentKW == 0 && site.Week == nil {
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
		found, err := d.probe(ctx, source, site, trials[i].block, commitment.ReadyForKW(trials[i].kw))
		for _, hour := range served[trials[i]] {
			hour.ReadinessKW = math.Round(10*found.readinessKW) / 10
		}
		return err
	})
}

// commitmentKW takes an hour with no date for one of the day that begins at midnight.
func (s Site) commitmentKW(hour *Hour, midnight time.Time) float64 {
	if s.Week == nil {
		return s.CommitmentKW
	}
	return s.Week.KW(cmp.Or(hour.Start, midnight.Add(time.Duration(hour.ofTheClock())*time.Hour)))
}
