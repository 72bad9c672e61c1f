package meterfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCeilingsAreReadAsTheyAreSaved(t *testing.T) {
	const evening = "05 22:00-05 23:00 6000; 05 23:00-06 00:00 4500.5"
	chicago := Options{Zone: "America/Chicago"}
	for name, test := range map[string]struct {
		text    string
		options Options
		want    string
	}{
		"both ends":   {"start,end,limit kW\n2027-01-05 16:00,2027-01-05 17:00,6000\n2027-01-05 17:00,2027-01-05 18:00,4500.5\n", chicago, evening},
		"starts only": {"start,limit_kw\n2027-01-05T17:00-06:00,4500.5\n2027-01-05T16:00-06:00,6000\n", Options{}, evening},
		"a German sheet": {
			"\ufeffNetzanschluss;;\r\n\r\nDate;Period start;Import limit (MW)\r\n05.01.2027;23:00;6\r\n06.01.2027;00:00;4,5005\r\nTotal;;10,5\r\n",
			Options{Zone: "Europe/Berlin"}, evening,
		},
		"numbered hours":      {"date,hour ending,forecast kW,max kW\n1/5/2027,17,1,6000\n1/5/2027,18,1,4500.5\n", Options{Zone: "-06:00", DateOrder: "mdy"}, evening},
		"ends only":           {"ending,cap kW\n2027-01-05 23:00Z,6000\n2027-01-06 00:00Z,4500.5\n", Options{}, evening},
		"times of day":        {"from,to,ceiling\n4:00 PM,5:00 PM,6 MW\n5:00 PM,6:00 PM,4500.5 kW\n", Options{Zone: "-06:00", Date: "2027-01-05"}, evening},
		"uneven steps":        {"start,kW\n2027-01-05 07:00Z,1\n2027-01-05 07:30Z,1\n2027-01-05 09:00Z,0\n2027-01-05 20:00Z,No limit\n", Options{}, "05 07:00-05 09:00 1; 05 09:00-05 20:00 0"},
		"a gap":               {"from,to,kW\n07:00,09:00,1\n22:00,02:00,1\n", Options{Zone: "UTC", Date: "2027-01-05"}, "05 07:00-05 09:00 1; 05 22:00-06 02:00 1"},
		"stops":               {"start_time,stop_time,kW\n07:00,09:00,1\n12:00,13:00,2\n", Options{Zone: "UTC", Date: "2027-01-05"}, "05 07:00-05 09:00 1; 05 12:00-05 13:00 2"},
		"times under dates":   {"Start Date,End Date,kW\n2027-01-05 07:00,2027-01-05 09:00,1\n2027-01-05 12:00,2027-01-05 13:00,2\n", Options{Zone: "UTC"}, "05 07:00-05 09:00 1; 05 12:00-05 13:00 2"},
		"a date for each end": {"start date,start time,end date,end time,kW\n2027-01-05,07:00,2027-01-07,09:00,1\n", Options{Zone: "UTC"}, "05 07:00-07 09:00 1"},
		"a whole day":         {"from,to,kW\n00:00,24:00,1\n", Options{Zone: "UTC", Date: "2027-01-05"}, "05 00:00-06 00:00 1"},
		"the clocks go on":    {"start,end,kW\n2027-03-14 00:00,2027-03-14 06:00,1\n2027-03-14 06:00,2027-03-14 07:00,2\n", chicago, "14 06:00-14 11:00 1; 14 11:00-14 12:00 2"},
		"the clocks go back":  {"start,end,kW\n2027-11-07 00:00,2027-11-07 06:00,1\n", chicago, "07 05:00-07 12:00 1"},
		"an hour comes twice": {
			"date,start,end,kW\n2027-11-07,00:00,01:00,1\n2027-11-07,01:00,02:00,2\n2027-11-07,01:00,02:00,3\n2027-11-07,02:00,03:00,4\n",
			chicago, "07 05:00-07 06:00 1; 07 06:00-07 07:00 2; 07 07:00-07 08:00 3; 07 08:00-07 09:00 4",
		},
	} {
		t.Run(name, func(t *testing.T) {
			ceilings, _, err := ReadCeilings(strings.NewReader(test.text), test.options)
			require.NoError(t, err)
			var got []string
			for _, c := range ceilings {
				got = append(got, fmt.Sprintf("%s-%s %.10g", c.From.UTC().Format("02 15:04"), c.To.UTC().Format("02 15:04"), c.KW))
			}
			assert.Equal(t, test.want, strings.Join(got, "; "))
		})
	}
}

func TestNoRowOfCeilingsIsGuessedOrPassedOver(t *testing.T) {
	for text, want := range map[string]string{
		"start,kW\n07:00,1\n08:00,\n09:00,1\n":                        "line 3 has no figure",
		"start,end,Curtailment (MW)\n07:00,09:00,0\n":                 "looks like how much to cut",
		"start,end,limit %\n07:00,09:00,60\n":                         "is a share",
		"start,duration,kW\n07:00,30,1\n09:00,30,1\n":                 `"duration" may say how long`,
		"start,bis,kW\n07:00,07:30,1\n09:00,09:30,1\n":                `"bis" may say how long`,
		"start,end,kW\n07:00,,1\n16:00,20:00,2\n":                     "line 2 has no end",
		"start,end,kW\n23:00,02:00,1\n02:00,05:00,2\n":                "may be of the next day",
		"site,start,end,kW\nA,07:00,09:00,1\nB,10:00,11:00,2\n":       `differ under "site"`,
		"start,end,kW,status\n07:00,09:00,1,Cancelled\n":              `line 2 says "Cancelled"`,
		"start,kW\n07:00,1\n,2\n09:00,1\n":                            "line 3 has a ceiling, but no time",
		"start,kW\n07:00,1\nnoon,2\n17:00,1\n":                        "line 3 has a ceiling, but no time",
		"kW,start\n1,07:00\n2,\n1,09:00\n":                            "line 3 has a ceiling, but no time",
		"start,kW\n07:00,1\n08:00,2\n10:00,1\n":                       "line 4 does not say how long it lasts",
		"start,kW\n07:00,1\n":                                         "line 2 does not say how long it lasts",
		"start,kW\n07:00,1\n07:00,2\n08:00,1\n":                       "lines 2 and 3 give different ceilings",
		"start,end,kW\n07:00,09:00,1\n08:00,10:00,2\n":                "line 3 starts before line 2 ends",
		"start,end,kW\n07:00,later,1\n":                               `the end "later" is not a time`,
		"start,end,kW\n07:00,09:00,-1\n":                              "is negative",
		"start,end,limit kWh\n07:00,09:00,1\n":                        "a ceiling is a power",
		"start,end,limit\n07:00,09:00,1\n":                            "does not say its unit",
		"start,end,kW\n07:00,09:00,none\n":                            "no row has a ceiling",
		"start,end,limit,unit\n07:00,09:00,1,kW\n09:00,10:00,1,kVA\n": "line 3",
		"start,end,kW\n2027-01-05 07:00,2027-01-05 09:00,1\n":         "leave out --date",
	} {
		_, _, err := ReadCeilings(strings.NewReader(text), Options{Zone: "UTC", Date: "2027-01-05"})
		assert.ErrorContains(t, err, want, text)
	}
	_, _, err := ReadCeilings(strings.NewReader("start,end,kW\n07:00,09:00,1\n"), Options{Zone: "UTC"})
	assert.ErrorContains(t, err, "give --date")
	_, _, err = ReadCeilings(strings.NewReader("start date,end date,kW\n2027-01-05 07:00,2027-01-06,1\n"), Options{Zone: "UTC"})
	assert.ErrorContains(t, err, "add a time of day")
}
