// Package units reads quantities as operators type them, on the command line and on the dashboard.
package units

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	powerPattern = regexp.MustCompile(`^([+-]?[0-9.,]+)[\s\p{Zs}]*([a-z]*)$`)
	durationPart = regexp.MustCompile(`^([0-9.]+)[\s\p{Zs}]*(\pL+)[\s\p{Zs}]*(?:and\s+)?`)
)

type timeUnit struct {
	length time.Duration
	names  []string
}

var timeUnits = []timeUnit{
	{time.Nanosecond, []string{"ns"}},
	{time.Microsecond, []string{"us", "µs", "μs"}},
	{time.Millisecond, []string{"ms"}},
	{time.Second, []string{"s", "sec", "secs", "second", "seconds"}},
	{time.Minute, []string{"m", "min", "mins", "minute", "minutes"}},
	{time.Hour, []string{"h", "hr", "hrs", "hour", "hours"}},
	{24 * time.Hour, []string{"d", "day", "days"}},
	{7 * 24 * time.Hour, []string{"w", "week", "weeks"}},
}

// PowerKW reads a power that is not negative. It never guesses the unit.
func PowerKW(text string) (float64, error) {
	parts := powerPattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if parts == nil {
		return 0, fmt.Errorf("%q is not a power, such as 1.2MW or 800kW", text)
	}
	// An exponent, unlike a product, keeps 1.1MW at exactly 1100.
	exponent, known := map[string]string{"w": "e-3", "kw": "", "mw": "e3", "gw": "e6"}[parts[2]]
	kw, err := strconv.ParseFloat(parts[1]+exponent, 64)
	switch {
	case strings.Contains(parts[1], ","):
		return 0, fmt.Errorf("%q has a comma, which could mean decimals or thousands: write 1.2MW or 1200kW", text)
	case err != nil:
		return 0, fmt.Errorf("%q is not a power, such as 1.2MW or 800kW", text)
	case kw < 0:
		return 0, fmt.Errorf("%q is negative: give the size of the cut, such as 1.2MW", text)
	case parts[2] == "":
		return 0, fmt.Errorf("%q has no unit: write %skW or %sMW", text, parts[1], parts[1])
	case !known:
		return 0, fmt.Errorf("%q has an unknown unit: use W, kW or MW", text)
	}
	return kw, nil
}

// RampKWPerS reads a rate such as 50kW/s or 3MW/min.
func RampKWPerS(text string) (float64, error) {
	power, per, _ := strings.Cut(text, "/")
	perS, known := map[string]float64{"s": 1, "min": 60, "h": 3600}[strings.ToLower(strings.TrimSpace(per))]
	kw, err := PowerKW(power)
	if !known || err != nil || kw == 0 {
		return 0, fmt.Errorf("%q is not a ramp, such as 50kW/s or 3MW/min", text)
	}
	return kw / perS, nil
}

// DurationS reads a length of time that is not negative, such as 2h, 1d or 1 hour 30 minutes. It never guesses the unit.
func DurationS(text string) (float64, error) {
	plain := strings.TrimSpace(text)
	totalS, err := sumDuration(plain)
	switch {
	case strings.Contains(text, ":"):
		return 0, fmt.Errorf("%q could mean hours or minutes: write it with units, as in 1h30m or 1m30s", text)
	case strings.Contains(text, ","):
		return 0, fmt.Errorf("%q has a comma, which could mean decimals or thousands: write 1.5h or 1500s", text)
	case strings.HasPrefix(plain, "-"):
		return 0, fmt.Errorf("%q is negative: give a length of time, such as 2h", text)
	case err != nil && plain != "" && strings.Trim(plain, "0123456789.") == "":
		return 0, fmt.Errorf("%q has no unit: write %ss, %[2]sm or %[2]sh", text, plain)
	case err != nil:
		return 0, fmt.Errorf("%q is not a length of time, such as 2h, 30m or 90s", text)
	}
	return totalS, nil
}

func sumDuration(text string) (totalS float64, err error) {
	if text == "0" {
		return 0, nil
	}
	for rest := strings.TrimPrefix(text, "+"); ; {
		part := durationPart.FindStringSubmatch(rest)
		if part == nil {
			return 0, strconv.ErrSyntax
		}
		unit := slices.IndexFunc(timeUnits, func(u timeUnit) bool { return slices.Contains(u.names, strings.ToLower(part[2])) })
		count, err := strconv.ParseFloat(part[1], 64)
		if unit < 0 || err != nil || part[2] == "M" { // A capital M could be months.
			return 0, strconv.ErrSyntax
		}
		totalS += math.Round(count*float64(timeUnits[unit].length)) / float64(time.Second)
		rest = rest[len(part[0]):]
		if rest == "" {
			return totalS, nil
		}
	}
}

// Share reads a percentage. A bare number could be either that or a fraction.
func Share(text string) (float64, error) {
	number, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
	share, err := strconv.ParseFloat(number+"e-2", 64)
	if err != nil || !isPercent && share != 0 {
		return 0, fmt.Errorf("%q is not a percentage, such as 2%%", text)
	}
	return share, nil
}

// Instant reads a time with its zone. One without could be hours out.
func Instant(text string) (time.Time, error) {
	parts := strings.Fields(strings.ToUpper(text))
	if len(parts) > 1 && len(parts[0]) == len(time.DateOnly) {
		parts[0] += "T"
	}
	plain := strings.Replace(strings.Join(parts, ""), "UTC", "Z", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if at, err := time.Parse(layout, plain); err == nil {
			return at.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time with its zone, such as 2027-01-05T17:00Z or 2027-01-05T11:00-06:00", text)
}
