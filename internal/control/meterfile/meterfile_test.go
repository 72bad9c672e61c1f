package meterfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestEveryFormGivesTheSameTwoIntervals(t *testing.T) {
	const plain = "interval start,kW\n2027-01-15T17:00Z,6002\n2027-01-15T17:15Z,5000\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))
	require.NoError(t, err)
	for name, c := range map[string]struct {
		text    string
		options Options
	}{
		"plain":          {text: plain},
		"UTF-16, tabs":   {text: utf16},
		"marked, quoted": {text: "\ufeff\"IntervalEnd\",\"Demand (MW)\"\r\n\"2027-01-15 18:15:00+01:00\",6.002\r\n2027-01-15 18:30:00+01:00,5\r\n\r\nTotal,11\r\n"},
		"title, date apart, unit column": {
			"Name,Larkspur\nAccount,12\n\nTYPE,DATE,START TIME,END TIME,USAGE,UNITS,COST\nUsage,1/15/2027,9:00 AM,9:14 AM,\"1,500.5\",kWh,$3\nUsage,1/15/2027,9:15 AM,9:29 AM,\"1,250\",kWh,$3\n",
			Options{Zone: "America/Los_Angeles"},
		},
		"German spreadsheet, newest first": {
			"sep=;\nTime;Bezug\n15.01.2027 18:30;1.250\n15.01.2027 18:15;1.500,5\n",
			Options{Zone: "Europe/Berlin", Stamps: "end", Column: "bezug", Unit: "kWh"},
		},
		"export, both units, a gap": {text: "From (UTC),Peak kW,Import kWh,Export kWh\n15-Jan-27 17:00,9,1500.5,0\n15-Jan-27 17:15,9,1250,0\n15-Jan-27 17:30,9,N/A,0\n"},
		"midnight is 24:00":         {"Date,Period ending,kw\n2027-01-15,23:45,6002\n2027-01-15,24:00,5000\n", Options{Zone: "+06:30"}},
		"spreadsheet's days":        {"start,W\n46402.7083333,6002000\n46402.71875,5e6\n", Options{Zone: "UTC"}},
		"a unit with spaces":        {text: strings.Replace(plain, "kW", "Demand (K W)", 1)},
		"Unix time":                 {text: "start,kw\n1800032400,6002\n1800033300,5000\n"},
	} {
		s, err := Read(strings.NewReader(c.text), c.options)
		require.NoError(t, err, name)
		require.Len(t, s.Readings, 2, name)
		assert.Equal(t, 15*time.Minute, s.Length, name)
		assert.Equal(t, time.Date(2027, 1, 15, 17, 0, 0, 0, time.UTC), s.Readings[0].From.UTC(), name)
		assert.InDeltaSlice(t, []float64{6002, 5000}, []float64{s.Readings[0].KW, s.Readings[1].KW}, 1e-6, name)
	}
}

func TestTheHourThatComesTwice(t *testing.T) {
	s, err := Read(strings.NewReader("start,kW\n2026-11-01 00:00,1\n2026-11-01 01:00,2\n2026-11-01 01:00,3\n2026-11-01 02:00,4\n"), Options{Zone: "America/Chicago"})
	require.NoError(t, err)
	from := time.Date(2026, 11, 1, 6, 30, 0, 0, time.UTC)
	kw, coverage := s.MeanKW(from, from.Add(time.Hour))
	assert.Equal(t, []float64{2.5, 1}, []float64{kw, coverage})
}

func TestRowsFarApartLastOnlyAsLongAsTheySay(t *testing.T) {
	for name, text := range map[string]string{
		"two columns": "start,end,kW\n2027-01-15 23:45,2027-01-16 00:00,1\n2027-01-16 23:45,2027-01-17 00:00,1\n",
		"times apart": "date,start,end,kW\n1/15/2027,11:45 PM,12:00 AM,1\n1/16/2027,11:45 PM,11:59 PM,1\n",
		"one cell":    "date,interval start,kW\n2027-01-15,17:00 - 17:15,1\n2027-01-16,17:00 - 17:15,1\n",
	} {
		s, err := Read(strings.NewReader(text), Options{Zone: "UTC"})
		require.NoError(t, err, name)
		assert.Equal(t, 15*time.Minute, s.Length, name)
	}
	uneven := "start,end,kW\n2027-01-15 17:00,2027-01-15 17:15,1\n2027-01-16 17:00,2027-01-16 18:00,1\n"
	_, err := Read(strings.NewReader(uneven), Options{Zone: "UTC"})
	assert.ErrorContains(t, err, "line 3 lasts 1h")
}

func TestWhatIsUnclearIsNamed(t *testing.T) {
	const rows = "2027-01-15T17:00Z,1\n2027-01-15T17:15Z,1\n"
	for text, cause := range map[string]string{
		"":                              "empty",
		"PK\x03\x04\x00":                "save it as CSV",
		rows:                            "headings",
		"time,kW\n" + rows:              "--stamps",
		"start,usage\n" + rows:          "--unit",
		"start,A kW,B kW\n" + rows:      "--column",
		"start,kW\n2027-01-15 17:00,1":  "--zone",
		"start,kW\n01/05/2027 17:00Z,1": "--date-order",
		"start,kW\n2027-01-15T17:00Z,1": "length of an interval",
		"start,kW\n2027-13-45 17:00Z,1": "line 2",
		"start;kW\n" + strings.ReplaceAll(rows, ",1", ";1.250"): "--decimal",
		"start,kW\n" + rows + "2027-01-15T17:30Z,1,5":           "line 4 has more cells",
		"start,kW\n" + rows + "2027-01-15T17:30Z,x":             "line 4",
		"start,kW\n" + rows + "2027-01-15T17:15Z,2":             "lines 3 and 4",
		"start,kW\n" + rows + "2027-01-15T17:35Z,2":             "as long",
		"date" + strings.Repeat(",00:30", 48):                   "one for each interval",
	} {
		_, err := Read(strings.NewReader(text), Options{})
		assert.ErrorContains(t, err, cause, text)
	}
}

// eachHour is a day's cells, with the hour's number from 1.
func eachHour(separator string, cell func(hour int) string) string {
	var cells []string
	for hour := 1; hour <= 24; hour++ {
		cells = append(cells, cell(hour))
	}
	return strings.Join(cells, separator)
}

func TestNumberedHoursAndRowsOfADay(t *testing.T) {
	numbered := func(format string, offset int) func(int) string {
		return func(hour int) string { return fmt.Sprintf(format, hour+offset, 100+hour) }
	}
	label := func(format string, offset int) string {
		return eachHour(",", func(hour int) string { return fmt.Sprintf(format, hour+offset) })
	}
	kw := eachHour(",", func(hour int) string { return fmt.Sprint(100 + hour) })
	halves := eachHour(",", func(hour int) string { return time.Date(1, 1, 1, hour, 0, 0, 0, time.UTC).Format("3:04 PM") })
	for name, text := range map[string]string{
		"hour ending":          "Date,Hour Ending,kW\n" + eachHour("\n", numbered("2027-01-15,%d,%d", 0)),
		"HE":                   "Operating Day,HE,kWh\n" + eachHour("\n", numbered("1/15/2027,HE%02d,%d", 0)),
		"hundreds":             "Date,HourEnding,kW,Repeated Hour Flag\n" + eachHour("\n", numbered("2027-01-15,%02d00,%d,N", 0)),
		"hour ending, a clock": "Date,Hour Ending,kW\n" + eachHour("\n", numbered("2027-01-15,%d:00,%d", 0)),
		"with a total":         "Date,Hour Ending,kW\n" + eachHour("\n", numbered("2027-01-15,%d.0,%d", 0)) + "\nTotal,300,2700",
		"hour beginning":       "Date,Hour Beginning,kW\n" + eachHour("\n", numbered("2027-01-15,%d,%d", -1)),
		"a day, HE": "Account,Date,UOM," + label("HE%d", 0) + ",Total\n7,2027-01-15,kWh," + kw +
			",9999\n7,2027-01-15,kVArh," + label("%d", 0) + ",1",
		"a day, numbers": "Meter 7\nDate," + label("%d (kW)", 0) + "\n1/15/2027," + kw + "\nTotal," + kw,
		"a day, starts":  "Date,Unit," + label("%02d:00", -1) + "\n2027-01-15,kW," + kw,
		"a day, ends":    "Date,Unit," + halves + "\n2027-01-15,kW," + kw,
	} {
		s, err := Read(strings.NewReader(text), Options{Zone: "America/Chicago"})
		require.NoError(t, err, name)
		require.Len(t, s.Readings, 24, name)
		assert.Equal(t, time.Hour, s.Length, name)
		assert.Equal(t, time.Date(2027, 1, 15, 23, 0, 0, 0, time.UTC), s.Readings[17].From.UTC(), name)
		assert.Equal(t, 118.0, s.Readings[17].KW, name)
	}
	for want, text := range map[string]string{
		"not one of a day's 24 hours":  "Date,Hour Ending,kW\n2026-11-01,24,1\n2026-11-01,25,1\n",
		"do not divide one day evenly": "Date," + label("%d", 0) + ",25\n2026-11-01," + kw + ",1\n",
		"give --unit":                  "Date," + label("%d", 0) + "\n2026-11-02," + kw + "\n",
	} {
		_, err := Read(strings.NewReader(text), Options{Zone: "America/Chicago"})
		assert.ErrorContains(t, err, want)
	}
}

func TestNumberedHoursWhenTheClocksChange(t *testing.T) {
	for _, rows := range []string{
		"11-01,1,1\n2026-11-01,2,2\n2026-11-01,2*,3\n2026-11-01,3,4", "03-08,1,1\n2026-03-08,2,2\n2026-03-08,4,3\n2026-03-08,5,4",
	} {
		s, err := Read(strings.NewReader("Date,Hour Ending,kW\n2026-"+rows), Options{Zone: "America/Chicago"})
		require.NoError(t, err)
		from, to := s.Span()
		kw, coverage := s.MeanKW(from, to)
		assert.Equal(t, []float64{4, 2.5, 1}, []float64{to.Sub(from).Hours(), kw, coverage})
	}
}
