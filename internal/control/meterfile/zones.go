package meterfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

var (
	// headingZone takes with UTC all that may qualify it, so that what is not understood is not read as plain UTC.
	headingZone = regexp.MustCompile(`(?:^|[^\pL])((?:\pL+ ?/ ?)?(?i:UTC|GMT)(?: ?(?:[-+−–±/]|(?i:minus|plus)) ?[\pL\d:.,]+| ?\d[\d:.]*)*` +
		`|(?:Africa|America|Asia|Australia|Europe|Pacific|US)/[\w/]+|[-+−]\d\d:\d\d` +
		`|[ACEMP][SD]T|[CEW]ES?T|BST|A[CEW][SD]T)(?:$|[^\pL])`)
	// unclearOffset is such as -300, which may be minutes, or hours and minutes.
	unclearOffset = regexp.MustCompile(`^\D ?\d{3}$`)
	zoneWord      = words(`time ?zone|tz|utc offset`)
	// A looseZoneWord may also head a market's zone, such as WEST, or a meter's offset. It gives the time's only over a plainZone.
	looseZoneWord = regexp.MustCompile(`(?i)^(gmt|time|zone)?[ _-]?(zone|offset)( ?\(.*\))?$`)
	plainZone     = regexp.MustCompile(`^([-+−]\d[\d:]*|(?i:UTC|GMT).*|\pL+/[\w/]+|[ACEMP][SD]T|[CE]ES?T|BST|A[CEW][SD]T)$`)
	localWord     = words(`local|prevailing`)
)

// zones settles the zone of times that give no offset themselves.
type zones struct {
	// flag is that of --zone, or nil.
	flag *time.Location
	// heading is what the headings say, and column is where each row may say it.
	heading string
	column  int
	// known has the zones that the file has named so far. It is nil for a name that gives no offset.
	known map[string]*time.Location
}

func (t *table) zoneIn(column int) string {
	if column < 0 {
		return ""
	}
	if found := headingZone.FindStringSubmatch(camelHump.ReplaceAllString(t.headings[column], "$1 $2")); found != nil {
		return found[1]
	}
	return ""
}

// sameFixedZone reports whether a heading gives the offset that a flag's zone has all year.
func sameFixedZone(heading, flag string) bool {
	stated, _ := timetext.Offset(heading)
	zone, err := timetext.ParseZone(flag)
	if stated == nil || flag == "" || err != nil {
		return false
	}
	_, wanted := time.Time{}.In(stated).Zone()
	return !slices.ContainsFunc([]time.Month{time.January, time.July}, func(month time.Month) bool {
		_, offset := time.Date(2027, month, 15, 0, 0, 0, 0, zone).Zone()
		return offset != wanted
	})
}

func (t *table) zonesOf(options Options) (z zones, err error) {
	ofDate, ofStamp := t.zoneIn(t.date), t.zoneIn(t.stamp)
	z = zones{heading: cmp.Or(ofStamp, ofDate), known: map[string]*time.Location{}}
	if t.date >= 0 && ofDate != ofStamp && (ofDate != "" && ofStamp != "" || t.is(t.date, localWord) || t.is(t.stamp, localWord)) {
		return z, fmt.Errorf("%q and %q are on different clocks: keep a date and a time of one zone", t.headings[t.date], t.headings[t.stamp])
	}
	z.column = slices.IndexFunc(t.headings, zoneWord.MatchString)
	for column := range t.headings {
		if z.column < 0 && t.is(column, looseZoneWord) && plainZone.MatchString(t.rows[0].cell(column)) {
			z.column = column
		}
	}
	if z.column == t.stamp || z.column == t.date {
		z.column = -1
	}
	if options.Zone != "" {
		z.flag, err = timetext.ParseZone(options.Zone)
	}
	return z, err
}

func (z zones) named(name string) *time.Location {
	zone, known := z.known[name]
	if !known {
		// Letters such as EST are also names of zones, but files use them loosely.
		if zone, _ = timetext.Offset(name); zone == nil && strings.Contains(name, "/") {
			zone, _ = time.LoadLocation(name) // Any other name is left to --zone.
		}
		z.known[name] = zone
	}
	return zone
}

var letters = regexp.MustCompile(`^[A-Z]{1,3}[SDE]T$`)

// instant never lets what a heading or a column says outrank --zone. Where they differ, it refuses.
func (z zones) instant(s timetext.Stamp, r row, later bool) (time.Time, error) {
	name := cmp.Or(z.heading, r.cell(z.column))
	stated := z.named(name)
	switch {
	case s.Zone == "" && unclearOffset.MatchString(name) && z.flag == nil:
		return time.Time{}, fmt.Errorf("the offset %s may be in minutes, or in hours and minutes: give --zone", name)
	case unclearOffset.MatchString(name):
		return s.In(z.flag, later)
	case s.Zone != "" || name == "":
		return s.In(cmp.Or(z.flag, stated), later)
	case stated == nil && (z.flag == nil || letters.MatchString(name)):
		s.Zone = name
		return s.In(z.flag, later)
	case stated == nil:
		return s.In(z.flag, later)
	}
	at := timetext.Instant(s.Wall, stated, later)
	if z.flag != nil && !timetext.Wall(at.In(z.flag)).Equal(timetext.Wall(at)) {
		return at, fmt.Errorf("the file says %s, but --zone is %s: leave out --zone, or correct the file", name, z.flag)
	}
	return at, nil
}
