package openadr

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

const noon = "2027-01-05T12:00:00Z"

var noonTime = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func parse(t *testing.T, id, fields string) event {
	e, err := readEvent(fmt.Appendf(nil, `{"id": %q, "modificationDateTime": "2027-01-05T11:50:00Z", %s}`, id, fields))
	require.NoError(t, err)
	return e
}

func standingAt(t *testing.T, now time.Time, events ...string) ([]directive, error) {
	v := &VEN{cfg: Config{Grid: config.Grid{
		ClientName: "site", SimpleKW: []float64{1, 2, 3}, RelativeSetpoint: config.PositiveCuts, ControlSetpoint: config.NegativeCuts,
	}}}
	var all []directive
	for i, fields := range events {
		directives, err := v.read(parse(t, fmt.Sprint("e", i), fields), now)
		if err != nil {
			return nil, err
		}
		all = append(all, directives...)
	}
	return resolve(all, now, now.Add(horizon)), nil
}

// describe gives each directive as "from..to kW", in minutes from noon, with < for a ceiling.
func describe(directives []directive) string {
	var parts []string
	for _, d := range directives {
		kind := map[bool]string{true: "<"}[d.isCeiling]
		parts = append(parts, fmt.Sprintf("%g..%g %s%g", d.from.Sub(noonTime).Minutes(), d.to.Sub(noonTime).Minutes(), kind, d.kw))
	}
	return strings.Join(parts, ", ")
}

func TestReadingEvents(t *testing.T) {
	level := func(period string, level int) string {
		return fmt.Sprintf(`{"id": 0, "intervalPeriod": {%s}, "payloads": [{"type": "SIMPLE", "values": [%d]}]}`, period, level)
	}
	for name, test := range map[string]struct {
		events []string
		want   string
	}{
		"joined late":    {[]string{asks("2027-01-05T05:45:00-06:00", "PT10M", simpleLevel, 1, 2, 3)}, "-5..5 2, 5..15 3"},
		"now, date only": {[]string{asks("0001-01-01", "PT1H", capacityLimit, 0)}, "-10..50 <0"},
		"several values": {[]string{asks(noon, "PT1H30M", dispatchSetpoint, "5,6,7")}, "0..30 <5, 30..60 <6, 60..90 <7"},
		"cut short":      {[]string{asks(noon, "PT1H", simpleLevel, 1, 2, 3) + `, "duration": "PT90M"`}, "0..60 1, 60..90 2"},
		"repeated":       {[]string{asks("2027-01-05T09:00:00Z", "PT1H", simpleLevel, 1, 2) + `, "duration": "PT5H30M"`}, "0..60 2, 60..120 1, 120..150 2"},
		"default length": {[]string{asks(noon, "PT1H", simpleLevel, 1) + `, "duration": "PT0S", "priority": null`}, "0..60 1"},
		"weeks":          {[]string{asks(noon, "P1W", simpleLevel, 1)}, "0..10080 1"},
		"signs":          {[]string{asks(noon, "PT1H", controlSetpoint, -5, 5), asks(noon, "PT1H", relativeSetpoint, 7)}, "0..60 5, 0..60 7"},
		"watts": {[]string{asks(noon, "PT1H", capacityLimit, 5e6) + `, "payloadDescriptors": [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": "W"}]`},
			"0..60 <5000"},
		"own periods": {[]string{`"intervalPeriod": {"start": "` + noon + `", "duration": "PT10M"}, "intervals": [` +
			level(`"start": "0001-01-01"`, 1) + "," + level(`"start": "2027-01-05T13:00:00Z", "duration": "PT5M"`, 2) + "," + level(`"start": "0001-01-01T00:00:00"`, 3) + "]"},
			"0..10 1, 60..65 2, 65..75 3"},
		"priority splits": {[]string{
			asks(noon, "PT3H", simpleLevel, 3) + `, "priority": 5`, asks("2027-01-05T13:00:00Z", "PT30M", simpleLevel, 1, 0) + `, "priority": 0`,
		}, "0..60 3, 60..90 1, 120..180 3"},
		"ties and other types all stand": {[]string{
			asks(noon, "PT1H", simpleLevel, 1), asks(noon, "PT1H", simpleLevel, 2), asks(noon, "PT1H", capacityLimit, 9) + `, "priority": 0`,
		}, "0..60 1, 0..60 2, 0..60 <9"},
		"subscription fills the gaps": {[]string{asks(noon, "PT2H", capacitySubscription, 5), asks(noon, "PT1H", capacityLimit, 9)}, "0..60 <9, 60..120 <5"},
		"subscriptions have priorities": {[]string{
			asks(noon, "PT1H", capacitySubscription, 5), asks(noon, "PT1H", capacitySubscription, 6) + `, "priority": 1`,
		}, "0..60 <6"},
		"a reservation raises the subscription, not a limit": {[]string{
			asks(noon, "PT4H", capacitySubscription, 50), asks("2027-01-05T12:30:00Z", "PT1H", "IMPORT_CAPACITY_RESERVATION", 7, 0, 8),
			asks("2027-01-05T15:00:00Z", "PT10M", capacityLimit, 40),
		}, "0..30 <50, 30..90 <57, 90..150 <50, 150..180 <58, 180..190 <40, 190..210 <58, 210..240 <50"},
		"a reservation is restated, under the User Guide's names": {[]string{
			asks(noon, "PT1H", "CAPACITY_SUBSCRIPTION", 50), asks(noon, "PT1H", "CAPACITY_RESERVATION", 7),
			asks(noon, "PT30M", "CAPACITY_RESERVATION", 9) + `, "modificationDateTime": "2027-01-05T11:55:00Z"`,
		}, "0..30 <59, 30..60 <57"},
		"a reservation alone":      {[]string{asks(noon, "PT1H", "IMPORT_CAPACITY_RESERVATION", 7)}, ""},
		"as OpenLEADR writes them": {[]string{asks("0001-01-01T00:00:00+00:00", "P0Y0M0.5DT0.5H1.5M0S", simpleLevel, 1)}, "-10..741.5 1"},
	} {
		directives, err := standingAt(t, noonTime, test.events...)
		require.NoError(t, err, name)
		assert.Equal(t, test.want, describe(directives), name)
	}
}

func TestUnusableEventsNameTheCause(t *testing.T) {
	for fields, cause := range map[string]string{
		asks(noon, "1h", simpleLevel, 1):                    "not an ISO 8601 duration",
		asks(noon, "-PT1H", simpleLevel, 1):                 "negative",
		asks("2027-01-05T12:00:00", "PT1H", simpleLevel, 1): "with its zone",
		asks(noon, "PT1H", simpleLevel, 4):                  "not a level",
		asks(noon, "PT1H", simpleLevel, `{"x": 1, "y": 2}`): "not a level",
		asks(noon, "PT1H", capacityLimit, -1):               "not a usable power",
		asks(noon, "PT1H", capacityLimit, `"5"`):            "not a usable power",
		`"intervals": [{"id": 0, "payloads": []}]`:          "no start",

		asks(noon, "PT1H", capacityLimit, 80) + `, "payloadDescriptors": [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": "PERCENT"}]`: "not KW",
	} {
		_, err := standingAt(t, noonTime, fields)
		assert.ErrorContains(t, err, cause)
	}
}

func TestAnEventWithNoLengthGetsTheReportsThatItCounts(t *testing.T) {
	e := parse(t, "e", `"intervalPeriod": {"start": "0001-01-01", "duration": "PT0H"}, "reportDescriptors": [{"payloadType": "DEMAND"}]`)
	table, err := timetableOf(e, "site")
	require.NoError(t, err)
	s := seriesOf(e.ReportDescriptors[0], table, time.Minute)
	assert.Equal(t, 1, s.due(noonTime))
	assert.Equal(t, span{e.changed(), e.changed().Add(time.Minute)}, s.covers(0)[0].span)
}

func TestRandomStartIsBoundedAndTheSameOnEveryLeader(t *testing.T) {
	fields := strings.Replace(asks("2027-01-05T13:00:00Z", "PT1H", simpleLevel, 1, 2), `"duration"`, `"randomizeStart": "PT10M", "duration"`, 1)
	first, err := standingAt(t, noonTime, fields)
	require.NoError(t, err)
	second, err := standingAt(t, noonTime.Add(time.Minute), fields)
	require.NoError(t, err)
	assert.Equal(t, first, second)
	assert.WithinDuration(t, noonTime.Add(time.Hour), first[0].from, 10*time.Minute)
	assert.NotEqual(t, noonTime.Add(time.Hour), first[0].from)
	assert.Equal(t, span{first[0].to, first[0].from.Add(2 * time.Hour)}, second[1].span)
}

func TestARandomStartLosesNoneOfACall(t *testing.T) {
	for _, start := range []string{"0001-01-01", noonTime.Add(time.Minute).Format(time.RFC3339)} {
		fields := strings.Replace(asks(start, "PT5M", simpleLevel, 1), `"duration"`, `"randomizeStart": "PT10M", "duration"`, 1)
		for i := range 20 {
			e, err := readEvent(fmt.Appendf(nil, `{"id": "e%d", "createdDateTime": %q, %s}`, i, noonTime.Format(time.RFC3339), fields))
			require.NoError(t, err)
			table, err := timetableOf(e, "larkspur")
			require.NoError(t, err)
			assert.WithinRange(t, table.slots[0].from, noonTime, noonTime.Add(11*time.Minute), start)
			assert.Equal(t, table.slots[0].from.Add(5*time.Minute), table.end, start)
		}
	}
}

func TestEndlessEventsAreAlwaysCoveredAndNeverRunTwice(t *testing.T) {
	longtest.Only(t)
	for fields, step := range map[string]time.Duration{
		asks("0001-01-01", "P9999Y", simpleLevel, 1):                                      24 * time.Hour,
		asks("2020-01-01T00:00:00Z", "PT12H", simpleLevel, 1, 2) + `,"duration":"P9999Y"`: 5 * time.Hour,
		asks("2020-01-01T00:00:00Z", "PT4S", simpleLevel, 1, 2) + `,"duration":"P9999Y"`:  time.Second,
	} {
		var state command.State
		for i := range 400 {
			now := noonTime.Add(time.Duration(i) * step)
			for due, _ := state.Due(now); due || state.Lapsed(now); due, _ = state.Due(now) {
				_, _ = state.Apply(command.Entry{At: now, Baseline: command.Baseline{KW: 9}})
			}
			if current, _ := state.Current(now); i > 0 {
				require.True(t, current.Started(), "step %d", i)
			}
			directives, err := standingAt(t, now, fields)
			require.NoError(t, err)
			todo := reconcile(demands{pieces: chop(directives, now, 1)}, historyOf(state.Commands), config.Grid{}, now, 1)
			require.Empty(t, todo.release)
			if i > 0 {
				require.LessOrEqual(t, len(todo.submit), 1)
			}
			for _, request := range todo.submit {
				_, err := state.Apply(command.Entry{At: now, By: Sender, ClockScale: 1, Submit: &request, Baseline: command.Baseline{KW: 9}})
				require.NoError(t, err)
			}
		}
	}
}

// The cases are those drawn in section 7.5 of the User Guide, on six intervals of an hour.
func TestReportSchedules(t *testing.T) {
	for descriptor, want := range map[string]string{
		``:                      "6h:[10 11 12 13 14 15]",
		`, "historical": false`: "0h:[10 11 12 13 14 15]",
		`, "startInterval": 1, "numIntervals": 3`:                                                   "4h:[11 12 13]",
		`, "startInterval": 0, "numIntervals": 2, "frequency": 2, "repeat": 3`:                      "2h:[10 11] 4h:[12 13] 6h:[14 15]",
		`, "startInterval": 0, "numIntervals": 3, "frequency": 1, "repeat": 2, "historical": false`: "0h:[10 11 12] 1h:[11 12 13]",
		`, "frequency": 4, "repeat": -1`:                                                            "4h:[10 11 12 13] 6h:[14 15]",
		`, "numIntervals": 2`:                                                                       "6h:[14 15]",
	} {
		e := parse(t, "e", asks(noon, "PT1H", "PRICE", 1, 1, 1, 1, 1, 1)+`, "reportDescriptors": [{"payloadType": "USAGE"`+descriptor+`}]`)
		table, err := timetableOf(e, "site")
		require.NoError(t, err)
		s := seriesOf(e.ReportDescriptors[0], table, time.Minute)
		var got []string
		for hour, sent := -1, 0; hour < 10; hour++ {
			for ; sent < s.due(noonTime.Add(time.Duration(hour)*time.Hour)); sent++ {
				var ids []int
				for _, covered := range s.covers(sent) {
					ids = append(ids, covered.id)
				}
				got = append(got, fmt.Sprintf("%dh:%v", hour, ids))
			}
		}
		assert.Equal(t, want, strings.Join(got, " "), descriptor)
	}
}
