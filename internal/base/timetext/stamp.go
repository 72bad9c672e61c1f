// Package timetext reads dates, times and zones as they are written in tables and flags.
package timetext

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The orders of a date that does not begin with its year.
const (
	DayFirst   = "dmy"
	MonthFirst = "mdy"
)

var (
	// stampForm is a date, a time of day, a half of the day and a zone.
	stampForm = regexp.MustCompile(`(?i)^(.+?)(?:[T ,]+(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,](\d+))?)? ?([ap]m)? ?` +
		`((?:[a-z]{1,5})? ?(?:[-+−] ?\d{1,2}(?::?\d\d)?)?))?$`)
	dotted     = regexp.MustCompile(`^\d{1,2}\.\d{1,2}\.\d{2,4}`)
	dateMarks  = strings.NewReplacer("/", "-", ".", "-", ", ", "-", " ", "-")
	plainDates = []string{"2006-1-2", "20060102", "2-Jan-2006", "2-Jan-06", "2-January-2006", "Jan-2-2006", "January-2-2006"}
	orders     = map[string][]string{DayFirst: {"2-1-2006", "2-1-06"}, MonthFirst: {"1-2-2006", "1-2-06"}}
)

// Stamp is a time as it is written.
type Stamp struct {
	// Wall is the clock's reading, as if in UTC.
	Wall time.Time
	// Zone is what follows the time, such as Z, -06:00 or CST, if anything does.
	Zone       string
	HasSeconds bool
}

// Parse reads a date with its time of day, a Unix time, or a spreadsheet's count of days. order may be empty.
func Parse(text, order string) (s Stamp, ok bool) {
	// A trace may have millions of rows, nearly always in this form.
	if wall, err := time.Parse(time.DateTime, strings.Replace(text, "T", " ", 1)); err == nil {
		return Stamp{Wall: wall, HasSeconds: true}, true
	}
	if number, err := strconv.ParseFloat(text, 64); err == nil {
		if at, isUnix := Unix(number); isUnix {
			return Stamp{Wall: at, Zone: "Z", HasSeconds: true}, true
		}
	}
	found := stampForm.FindStringSubmatch(text)
	if found == nil {
		return s, false
	}
	day, ok := parseDate(found[1], order)
	fraction, _ := time.ParseDuration("0." + found[5] + "0s") // Only digits get here.
	clock := SinceMidnight(found[2], found[3], found[4], found[6]) + fraction
	s = Stamp{Wall: day.Add(clock), Zone: strings.TrimSpace(found[7]), HasSeconds: found[4] != ""}
	return s, ok && integer(found[3]) < 60 && integer(found[4]) < 60 && clock <= 24*time.Hour
}

// Unix reads a number as seconds or milliseconds since 1970, if it gives a time from 2001 to 2286.
func Unix(number float64) (at time.Time, ok bool) {
	if number >= 1e12 {
		number /= 1000
	}
	return time.UnixMicro(int64(math.Round(1e6 * number))).UTC(), number >= 1e9 && number < 1e10
}

// IsSerialDate reports whether a number could be a spreadsheet's count of days.
func IsSerialDate(number float64) bool { return number > 3e4 && number < 8e4 }

// DatePart is a stamp's text without its time of day.
func DatePart(text string) string {
	if found := stampForm.FindStringSubmatch(text); found != nil {
		return found[1]
	}
	return ""
}

// IsDotted reports whether a date is written with dots, and so begins with its day.
func IsDotted(text string) bool { return dotted.MatchString(text) }

func parseDate(text, order string) (time.Time, bool) {
	if days, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64); err == nil && IsSerialDate(days) {
		return time.Date(1899, 12, 30, 0, 0, int(days*86400+0.5), 0, time.UTC), true
	}
	text = dateMarks.Replace(text)
	for _, layout := range slices.Concat(plainDates, orders[order]) {
		if day, err := time.Parse(layout, text); err == nil {
			return day, true
		}
	}
	return time.Time{}, false
}

// SinceMidnight takes the parts of a time of day. half is am, pm or empty.
func SinceMidnight(hours, minutes, seconds, half string) time.Duration {
	hour := integer(hours)
	if half != "" {
		hour %= 12
	}
	if strings.EqualFold(half, "pm") {
		hour += 12
	}
	return time.Duration(3600*hour+60*integer(minutes)+integer(seconds)) * time.Second
}

// integer is 0 for a part that is absent.
func integer(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}
