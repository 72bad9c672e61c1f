package meterfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// twoRows is a file whose rows have 11:00 and 11:15 in place of CLOCK, and the times that follow in place of NEXT.
func twoRows(headings, cells string) string {
	return headings + "\n" + strings.NewReplacer("CLOCK", "11:00", "NEXT", "11:15").Replace(cells) +
		"\n" + strings.NewReplacer("CLOCK", "11:15", "NEXT", "11:30").Replace(cells)
}

func TestHeadingsAreReadAsTheyAreMeant(t *testing.T) {
	const stamp, apart = "2027-01-15 CLOCK,", "2027-01-15,CLOCK,"
	chicago := Options{Zone: "America/Chicago"}
	for text, options := range map[string]Options{
		twoRows("Start (UTC -06:00),kW", stamp+"8"):                                      {},
		twoRows("Start (GMT -6),kW", stamp+"8"):                                          chicago,
		twoRows("Start (UTC−06:00),kW", stamp+"8"):                                       {},
		twoRows("Start (GMT/BST),kW", stamp+"8"):                                         {Zone: "-06:00"},
		twoRows("Start (CST),kW", stamp+"8"):                                             chicago,
		twoRows("Start,kW", "2027-01-15 CLOCK CST,8"):                                    chicago,
		twoRows("Start,Time zone,kW", stamp+"America/Chicago,8"):                         {},
		twoRows("Date (UTC-6),Start time,kW", apart+"8"):                                 {},
		twoRows("Start Date,Time,kW", apart+"8"):                                         chicago,
		twoRows("Day,Date,Start time,kW", "Fri,"+apart+"8"):                              chicago,
		twoRows("Read Date,Usage Date,Start time,kW", "2027-01-20,"+apart+"8"):           chicago,
		twoRows("Date,Interval ending,kW", "2027-01-15,CLOCK - NEXT,8"):                  chicago,
		twoRows("Date,Interval ending,kW", "2027-01-15,CLOCK-NEXT,8"):                    chicago,
		twoRows("Start,UTC Offset (minutes),kW", stamp+"-360,8"):                         chicago,
		twoRows("Start,kWh/h", stamp+"8"):                                                chicago,
		twoRows("Start,kW-hr", stamp+"2"):                                                chicago,
		twoRows("Start,kW Hours", stamp+"2"):                                             chicago,
		twoRows("Start,Load w/ losses (kW)", stamp+"8"):                                  chicago,
		twoRows("Start,Demand (kW),kWh Received", stamp+"8,1"):                           chicago,
		twoRows("Start,Usage,Baseline (kW)", stamp+"8,9"):                                {Zone: "-06:00", Unit: "kW"},
		twoRows("Start,Baseline (kW),Usage (kWh)", stamp+"8,1"):                          {Zone: "-06:00", Baseline: true},
		twoRows("Start (UTC),Start (local),kW", "2027-01-15 00:00,"+stamp+"8"):           chicago,
		twoRows("Start,Value,Unit", stamp+"3,kVAr\n"+"2027-01-15 CLOCK,8,kW"):            chicago,
		twoRows("Start date,Start time,End date,End time,kW", apart+"2027-01-15,NEXT,8"): chicago,
	} {
		s, err := Read(strings.NewReader(text), options)
		if assert.NoError(t, err, text) {
			assert.Equal(t, time.Date(2027, 1, 15, 17, 0, 0, 0, time.UTC), s.Readings[0].From.UTC(), text)
			assert.Equal(t, 8.0, s.Readings[0].KW, text)
		}
	}
}

func TestAHeadingNeverOutranksAFlagOrHidesADoubt(t *testing.T) {
	const stamp = "2027-07-15 CLOCK,"
	for _, c := range []struct {
		text    string
		options Options
		cause   string
	}{
		{twoRows("Start (UTC),kW", stamp+"8"), Options{Zone: "America/Chicago"}, "says UTC, but --zone"},
		{twoRows("Start (CST),kW", stamp+"8"), Options{Zone: "America/Chicago"}, "was then on CDT"},
		{twoRows("Start (GMT/BST),kW", stamp+"8"), Options{}, "give --zone"},
		{twoRows("Start,UTC Offset (minutes),kW", stamp+"-300,8"), Options{}, "give --zone"},
		{twoRows("Start (UTC+5.5),kW", stamp+"8"), Options{}, "give --zone"},
		{twoRows("Start,Time zone,kW", stamp+"UTC,8"), Options{Zone: "-06:00"}, "says UTC, but --zone"},
		{twoRows("Start,kW", stamp+"8"), Options{Zone: "UTC", Unit: "kWh"}, "but --unit"},
		{twoRows("Start,kW", stamp+"8"), Options{Zone: "UTC", Stamps: "end"}, "against --stamps"},
		{twoRows("Start,Demand (kW),Shed kWh", stamp+"8,1"), Options{Zone: "UTC"}, "with --column"},
		{twoRows("Start,Usage,Demand (kW)", stamp+"8,1"), Options{Zone: "UTC"}, "with --column"},
		{twoRows("Start,Actual,Baseline (kW)", stamp+"8,1"), Options{Zone: "UTC"}, "with --column"},
		{twoRows("Start,A kW,B kW", stamp+"8,1"), Options{Zone: "UTC", Baseline: true}, "with --baseline-column"},
		{twoRows("Trade date,Flow date,Start time,kW", "2027-07-14,2027-07-15,CLOCK,8"), Options{Zone: "UTC"}, "could be the dates"},
		{"Date,Start,kW\n2027-07-14,07:00-08:00,1\n2027-07-15,07:00-08:00,2", Options{Zone: "-07:00"}, "could be a range"},
		{"Date,Hour Ending (GMT),kW\n2027-07-15,22,1\n2027-07-15,23,1\n2027-07-15,24,1\n2027-07-15,1,1", Options{}, "on one clock"},
	} {
		_, err := Read(strings.NewReader(c.text), c.options)
		assert.ErrorContains(t, err, c.cause, c.text)
	}
}

// assertCounts reads rows, oldest first and newest first, that must be intervals without a gap from a time. Each is given its number as its reading.
func assertCounts(t *testing.T, headings string, from time.Time, stamps ...string) {
	rows := make([]string, len(stamps))
	for i, stamp := range stamps {
		rows[i] = fmt.Sprint(stamp, ",", i+1)
	}
	for range 2 {
		s, err := Read(strings.NewReader(headings+"\n"+strings.Join(rows, "\n")), Options{Zone: "America/Chicago"})
		require.NoError(t, err, rows)
		require.Len(t, s.Readings, len(rows))
		for i, r := range s.Readings {
			assert.Equal(t, from.Add(time.Duration(i)*s.Length), r.From.UTC(), rows)
			assert.Equal(t, float64(i+1), r.KW, rows)
		}
		slices.Reverse(rows)
	}
}

func TestADaysLastRowStaysOnItsDay(t *testing.T) {
	from := time.Date(2027, 1, 16, 5, 30, 0, 0, time.UTC)
	for _, midnight := range []string{"2027-01-15,00:00", "2027-01-15,12:00 AM", "2027-01-15,24:00", "2027-01-16,00:00"} {
		assertCounts(t, "Date,Interval end,kW", from, "2027-01-15,23:45", midnight, "2027-01-16,00:15", "2027-01-16,00:30")
	}
}

func TestEndsAcrossAChangeOfClocks(t *testing.T) {
	const fall, spring = "2026-11-01,", "2026-03-08,"
	for _, change := range []string{"02:00", "01:00"} {
		assertCounts(t, "Date,Interval end,kW", time.Date(2026, 11, 1, 5, 30, 0, 0, time.UTC),
			fall+"01:00", fall+"01:30", fall+change, fall+"01:30", fall+"02:00", fall+"02:30")
	}
	assertCounts(t, "Date,Hour Ending,kW", time.Date(2026, 3, 8, 6, 0, 0, 0, time.UTC), spring+"1", spring+"3", spring+"4")
}

func TestRangesThatEndEarlyAreNotOffsets(t *testing.T) {
	const day = "2027-01-15,"
	from := time.Date(2027, 1, 15, 13, 0, 0, 0, time.UTC)
	assertCounts(t, "Date,Start,kW", from, day+"07:00-07:59", day+"08:00-08:59", day+"09:00-09:59")
	assertCounts(t, "Date,Start,kW", from, day+"7:00-7:14", day+"7:15-7:29", day+"7:30-7:44")
	assertCounts(t, "Date,Start,kW", from, day+"07:00:00-07:14:59", day+"07:15:00-07:29:59")
}

func TestOffsetsThatChangeAreNotRanges(t *testing.T) {
	assertCounts(t, "Start,kW", time.Date(2026, 11, 1, 3, 30, 0, 0, time.UTC),
		"2026-10-31 22:30-05:00", "2026-11-01 00:30-05:00", "2026-11-01 01:30-06:00", "2026-11-01 03:30-06:00")
}

func TestAZoneFlagPicksTheColumnThatNamesIt(t *testing.T) {
	text := twoRows("Start (local),Start (UTC),kW", "2027-01-15 05:00,2027-01-15 CLOCK,8")
	for _, zone := range []string{"UTC", "+00:00"} {
		s, err := Read(strings.NewReader(text), Options{Zone: zone})
		require.NoError(t, err)
		assert.Equal(t, time.Date(2027, 1, 15, 11, 0, 0, 0, time.UTC), s.Readings[0].From.UTC())
	}
}

func TestAnEndIsTakenFromTheZoneOfItsStart(t *testing.T) {
	text := twoRows("Start (UTC),End (UTC),Start (local),End (local),kW", "2027-01-16 CLOCK,2027-01-16 NEXT,2027-01-15 CLOCK,2027-01-15 NEXT,8")
	s, err := Read(strings.NewReader(text), Options{Zone: "America/Chicago"})
	require.NoError(t, err)
	assert.Equal(t, 15*time.Minute, s.Length)
}

func TestDailyRowsMayHaveOffsets(t *testing.T) {
	assertCounts(t, "Start,kW", time.Date(2027, 1, 15, 6, 0, 0, 0, time.UTC), "2027-01-15 00:00-06:00", "2027-01-16 00:00-06:00")
	assertCounts(t, "Start,kW", time.Date(2027, 1, 15, 11, 0, 0, 0, time.UTC), "2027-01-15T05:00-06:00", "2027-01-16T05:00-06:00")
	assertCounts(t, "Start,kW", time.Date(2027, 1, 15, 11, 0, 0, 0, time.UTC), "2027-01-15 05:00:00-06:00", "2027-01-16 05:00:00-06:00")
}

func TestADaysColumnsNeverOutrankStamps(t *testing.T) {
	for _, c := range []struct {
		heading       string
		first         int
		fits, clashes string
	}{{"%02d:00", 0, "start", "end"}, {"%02d:00", 1, "end", "start"}, {"Hour %d", 0, "start", "end"}} {
		headings := []string{"Date", "Unit"}
		for hour := range 24 {
			headings = append(headings, fmt.Sprintf(c.heading, c.first+hour))
		}
		text := strings.Join(headings, ",") + "\n2027-01-15,kW" + strings.Repeat(",8", 24)
		_, err := Read(strings.NewReader(text), Options{Zone: "UTC", Stamps: c.fits})
		require.NoError(t, err, text)
		_, err = Read(strings.NewReader(text), Options{Zone: "UTC", Stamps: c.clashes})
		assert.ErrorContains(t, err, "against --stamps", text)
	}
}

func TestNoColumnThatChangesTheReadingsIsIgnored(t *testing.T) {
	const stamp = "2027-01-15 CLOCK,"
	chicago := Options{Zone: "America/Chicago"}
	for text, want := range map[string]string{
		twoRows("Start,Zone,kW", stamp+"America/New_York,8"):    "the file says America/New_York",
		twoRows("Start,Zone,kW", stamp+"EST,8"):                 "EST",
		twoRows("Start,Offset,kW", stamp+"-05:00,8"):            "the file says -05:00",
		twoRows("Start,GMT Offset,kW", stamp+"-5,8"):            "the file says -5",
		twoRows("Start,kW,Multiplier", stamp+"8,40"):            `"Multiplier" is 40`,
		twoRows("Start,kW,Multiplier", stamp+`8,"1,000"`):       "--unit",
		twoRows("Start,kW,CT Ratio", stamp+"8,200:5"):           "--unit",
		twoRows("Start,kW,Meter Constant", stamp+"8,40"):        "--unit",
		twoRows("Start,kW,Multiplication Factor", stamp+"8,40"): "--unit",
		twoRows("Start,kW,Meter multiplier", stamp+"8,1.5"):     "--unit",
		twoRows("Start,kW,powerOfTenMultiplier", stamp+"8,1"):   "--unit",
	} {
		_, err := Read(strings.NewReader(text), chicago)
		assert.ErrorContains(t, err, want, text)
	}
	for text, options := range map[string]Options{
		twoRows("Start,Zone,kW", stamp+"America/Chicago,8"):   {},
		twoRows("Start,Offset,kW", stamp+"-06:00,8"):          {},
		twoRows("Start,Zone,kW", stamp+"WEST,8"):              chicago, // a market's zone
		twoRows("Start,Solar Offset,kW", stamp+"-2,8"):        chicago,
		twoRows("Start,kW,Power Factor", stamp+"8,0.9"):       chicago,
		twoRows("Start,Load Zone,kW", stamp+"4,8"):            chicago,
		twoRows("Start,Offset,kW", stamp+"0,8"):               chicago,
		twoRows("Start,kW,Multiplier", stamp+"8,1.00"):        chicago,
		twoRows("Start,kW,powerOfTenMultiplier", stamp+"8,0"): chicago,
		twoRows("Start,kW,Multiplier", stamp+"8,40"):          {Zone: "-06:00", Unit: "kW"},
	} {
		if s, err := Read(strings.NewReader(text), options); assert.NoError(t, err, text) {
			assert.Equal(t, time.Date(2027, 1, 15, 17, 0, 0, 0, time.UTC), s.Readings[0].From.UTC(), text)
			assert.Equal(t, 8.0, s.Readings[0].KW, text)
		}
	}
}
