package meterfile

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

// early is how much before the next one's start some files end an interval.
const early = time.Minute

// length is the commonest time between rows, unless the rows say that they end sooner.
// Every time between rows must be a whole number of those, so a gap.
func (t *table) length(times []time.Time, options Options) (time.Duration, error) {
	sorted := slices.CompactFunc(slices.SortedFunc(slices.Values(times), time.Time.Compare), time.Time.Equal)
	var gaps, stated []time.Duration
	for i := range sorted[1:] {
		gaps = append(gaps, sorted[i+1].Sub(sorted[i]))
	}
	for i, from := range times {
		stated = append(stated, t.statedLength(t.rows[i], from, options))
	}
	length := commonest(gaps)
	if usual := commonest(stated); usual > 0 && (length == 0 || usual < length-early) {
		length = usual
	}
	if length == 0 {
		return 0, errors.New("every row has the same time, so the length of an interval is unknown: give at least two")
	}
	for i, gap := range gaps {
		if gap%length != 0 {
			return 0, fmt.Errorf("rows are %s apart, but %s after %s: every interval must be as long", length, gap, sorted[i].Format(time.RFC3339))
		}
	}
	for i, from := range times {
		// The next row's start outranks a stated end, which a change of the clocks can shift.
		_, followed := slices.BinarySearchFunc(sorted, from.Add(length), time.Time.Compare)
		if stated[i] > 0 && !followed && (stated[i]-length).Abs() > early {
			return 0, fmt.Errorf("line %d lasts %s, and other rows %s: every interval must be as long", t.rows[i].line, stated[i], length)
		}
	}
	return length, nil
}

// commonest takes the shortest of those that tie, and is 0 if there are none.
func commonest(lengths []time.Duration) time.Duration {
	counts := map[time.Duration]int{0: 0}
	for _, length := range lengths {
		if length > 0 {
			counts[length]++
		}
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b time.Duration) int { return counts[a] - counts[b] })
}

// endText is the end that a row gives, if it does.
func (t *table) endText(r row) string {
	if half := rangeEnd.FindStringSubmatch(r.cell(t.stamp)); half != nil {
		return half[2]
	}
	if t.end < 0 {
		return r.cell(t.endDate)
	}
	if date := timetext.DatePart(r.cell(t.endDate)); date != "" && clockLabel.MatchString(r.cell(t.end)) {
		return date + " " + r.cell(t.end)
	}
	return r.cell(t.end)
}

// statedLength is 0 unless a row gives both of its ends, in two cells or in one.
func (t *table) statedLength(r row, from time.Time, options Options) time.Duration {
	endText := t.endText(r)
	if endText == "" {
		return 0
	}
	startText := t.stampText(r, t.stamp)
	timeOnly := clockLabel.MatchString(endText)
	if timeOnly {
		endText = timetext.DatePart(startText) + " " + endText
	}
	for _, order := range []string{options.DateOrder, timetext.DayFirst, timetext.MonthFirst} {
		start, _ := timetext.Parse(startText, order)
		end, ok := timetext.Parse(endText, order)
		if !ok || start.Wall.Day() != from.Day() {
			continue
		}
		length := end.Wall.Sub(start.Wall)
		if timeOnly && length < 0 {
			length += oneDay
		}
		if whole := length.Round(5 * time.Minute); whole > length && whole-length <= early {
			return whole
		}
		return max(0, length)
	}
	return 0
}
