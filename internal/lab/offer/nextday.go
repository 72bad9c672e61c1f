package offer

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

// mostDays is how many past days a bid goes by. The lowest of more would be set by rare days, and by a site that has since changed.
const mostDays = 5

// nextDay gives each hour of a day the least that the same hour of the clock allowed on like days: working days, or else weekends.
// With no like day it goes by the others.
func nextDay(past []Hour, midnight time.Time) []Hour {
	last := past[len(past)-1].Start
	if midnight.IsZero() {
		midnight = timetext.DayStart(last, 1)
	}
	bids := []Hour{}
	for start := midnight; start.Day() == midnight.Day(); start = start.Add(time.Hour) {
		same := filter(past, func(h Hour) bool { return h.clockHour() == start.Hour() })
		if like := filter(same, func(h Hour) bool { return weekend(h.Start) == weekend(start) }); len(like) > 0 {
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

func (h Hour) clockHour() int {
	if h.Start.IsZero() {
		return h.Hour % 24
	}
	return h.Start.Hour()
}

func weekend(at time.Time) bool { return at.Weekday() == time.Saturday || at.Weekday() == time.Sunday }

func filter(hours []Hour, wanted func(Hour) bool) []Hour {
	return slices.DeleteFunc(slices.Clone(hours), func(h Hour) bool { return !wanted(h) })
}
