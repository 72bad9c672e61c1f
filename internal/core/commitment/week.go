// Package commitment is the firm cut that a site has promised, by the hour of the week.
package commitment

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Otherwise names the hours that no other span does.
const Otherwise = "default"

const hoursPerWeek = 7 * 24

// Week has a commitment for each hour on a zone's clocks. 0 promises nothing.
type Week struct {
	// kw counts hours from the start of Sunday.
	kw   [hoursPerWeek]float64
	zone *time.Location
}

// NewWeek takes the kW for spans such as "mon-fri 14-20", "sat,sun" and "22-6". No hour may be in two.
func NewWeek(spans map[string]float64, zone *time.Location) (*Week, error) {
	w := &Week{zone: zone}
	var setBy [hoursPerWeek]string
	for hour := range w.kw {
		w.kw[hour] = spans[Otherwise]
	}
	for _, span := range slices.Sorted(maps.Keys(spans)) {
		kw := spans[span]
		if !(kw >= 0) || math.IsInf(kw, 0) {
			return nil, fmt.Errorf("%q is %g: give the kW to keep on offer, or 0 for none", span, kw)
		}
		if span == Otherwise {
			continue
		}
		hours, err := hoursOf(span)
		if err != nil {
			return nil, err
		}
		for _, hour := range hours {
			if other := setBy[hour]; other != "" && other != span {
				return nil, fmt.Errorf("%q and %q both have %s at %02d:00", other, span, time.Weekday(hour/24), hour%24)
			}
			w.kw[hour], setBy[hour] = kw, span
		}
	}
	return w, nil
}

// KW is the commitment at a moment.
func (w *Week) KW(at time.Time) float64 {
	local := at.In(w.zone)
	return w.kw[24*int(local.Weekday())+local.Hour()]
}

// MostKW is the largest of the week.
func (w *Week) MostKW() float64 { return slices.Max(w.kw[:]) }

// Zone is the one whose clocks it goes by.
func (w *Week) Zone() *time.Location { return w.zone }

var spanPattern = regexp.MustCompile(`^([a-z][a-z, -]*?)? ?(?:(\d{1,2})(?::00)? ?- ?(\d{1,2})(?::00)?)?$`)

// hoursOf lists a span's hours of the week. Hours that run past midnight go on into the next day.
func hoursOf(span string) (hours []int, err error) {
	const advice = `write days and whole hours, such as "mon-fri 14-20", "sat,sun" or "22:00-06:00", or "` + Otherwise + `"`
	words := strings.Fields(strings.ReplaceAll(strings.ToLower(span), "–", "-"))
	found := spanPattern.FindStringSubmatch(strings.Join(words, " "))
	if found == nil || found[0] == "" {
		return nil, fmt.Errorf("%q is not a span of the week: %s", span, advice)
	}
	from, to := 0, 24
	if found[2] != "" {
		from, _ = strconv.Atoi(found[2]) // The pattern has only digits.
		to, _ = strconv.Atoi(found[3])
	}
	days := daysOf(found[1])
	if days == nil || from > 23 || to > 24 || from == to {
		return nil, fmt.Errorf("%q is not a span of the week: %s", span, advice)
	}
	if to < from {
		to += 24
	}
	for _, day := range days {
		for hour := from; hour < to; hour++ {
			hours = append(hours, (24*day+hour)%hoursPerWeek)
		}
	}
	return hours, nil
}

// daysOf is nil if the list names something that is not a day.
func daysOf(list string) (days []int) {
	if list == "" {
		list = "sun-sat"
	}
	for part := range strings.SplitSeq(list, ",") {
		firstName, lastName, isRange := strings.Cut(part, "-")
		if !isRange {
			lastName = firstName
		}
		first, last := dayNamed(firstName), dayNamed(lastName)
		if first < 0 || last < 0 {
			return nil
		}
		for i := range (last-first+7)%7 + 1 {
			days = append(days, (first+i)%7)
		}
	}
	return days
}

// dayNamed is -1 for a name that is not the first three or more letters of a day's.
func dayNamed(name string) int {
	name = strings.TrimSpace(name)
	for day := range 7 {
		if len(name) >= 3 && strings.HasPrefix(strings.ToLower(time.Weekday(day).String()), name) {
			return day
		}
	}
	return -1
}
