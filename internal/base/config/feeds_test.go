package config_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

func TestAFeedHasTheMachinesWithAllOfItsLabels(t *testing.T) {
	site, err := readWith("feeds: [{name: aisle, labels: {hall: east, rack: [r1, 2]}, limit_kw: 90, meter: {url: 'http://m/'}}]")
	require.NoError(t, err)
	feed := site.FeedTable()[0]
	assert.InDelta(t, 90, feed.LimitKW, 0)
	assert.True(t, feed.Metered)
	assert.True(t, feed.Has(map[string]string{"hall": "east", "rack": "2", "ups": "a"}))
	assert.False(t, feed.Has(map[string]string{"hall": "west", "rack": "r1"}))
	assert.False(t, feed.Has(map[string]string{"rack": "r1"}))
}

func TestBadLabelsAndLimitsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"limit_kw: 0":                           "limit_kw: is 0",
		"ramp_up_kw_per_s: 0":                   "ramp_up_kw_per_s: is 0",
		"limit_kw: .nan":                        "limit_kw: is NaN",
		"feeds: [{labels: {a: b}}]":             "feeds[0].name",
		"feeds: [{name: a}]":                    "feeds[0].labels: must choose",
		"feeds: [{name: a, labels: {row: }}]":   `feeds[0].labels: "row" needs a key and a value`,
		"feeds: [{name: a, labels: {row: []}}]": `feeds[0].labels: "row" needs a key and a value`,
		"feeds: [{name: a, labels: {row: a}}, {name: a, labels: {row: b}}]":    "feeds[1].name: an earlier feed",
		"feeds: [{name: a, labels: {row: a}, limit_kw: -5}]":                   "feeds[0].limit_kw: is -5",
		"feeds: [{name: a, labels: {row: a}, limit_kw: 5, other_load_kw: 6}]":  "other_load_kw alone would pass",
		"feeds: [{name: a, labels: {row: a}, meter: {url: 'modbus://m:502'}}]": "feeds[0].meter.url",
	} {
		_, err := readWith(text)
		assert.ErrorContains(t, err, want, text)
	}
}

func TestALimitWithNoValueIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"format: 1\nramp_up_kw_per_s:\n":       "line 2: ramp_up_kw_per_s has no value",
		"format: 1\nlimit_kw:\n":               "line 2: limit_kw has no value",
		"feeds:\n  - name: a\n    limit_kw:\n": "line 3: limit_kw has no value",
	} {
		_, err := config.Read("ebbgate.yaml", strings.NewReader(text))
		assert.ErrorContains(t, err, want)
	}
}

func TestAMeterThatIsOnlyAURLIsToldWhatItLacks(t *testing.T) {
	_, err := config.Read("ebbgate.yaml", strings.NewReader("meter: http://meter/power\n"))
	assert.ErrorContains(t, err, "line 1: expected keys and values")
}
