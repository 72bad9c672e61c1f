package scenario_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const bareSite = "fleet: {large: 1000, small: 0, routers: 2, machines: 1000}\nduration_s: 100\ntrace: t.csv\n"

func TestFeedsKeepTheirShareAtAnyScale(t *testing.T) {
	full, err := scenario.Read(strings.NewReader(bareSite+`limit_kw: 5000
feeds: [{name: a, machines: 0-249, limit_kw: 1400}, {name: b, machines: 200-999, meter: true}, {name: c, machines: 999}]
events: [{at_s: 1, curtail: {feed: a, limit_kw: 1000, for_s: 9}}, {at_s: 2, feed: b, release: true}]`), ".")
	require.NoError(t, err)
	s, err := full.Scaled(0.1)
	require.NoError(t, err)
	assert.Equal(t, []scenario.Feed{
		{Name: "a", Machines: scenario.MachineRange{End: 25}, LimitKW: 140},
		{Name: "b", Machines: scenario.MachineRange{First: 20, End: 100}, Meter: true},
		{Name: "c", Machines: scenario.MachineRange{First: 99, End: 100}},
	}, s.Feeds)
	assert.InDelta(t, 500, s.LimitKW, 1e-9)
	assert.Equal(t, 250, full.Feeds[0].Machines.End, "the original is as it was")
	assert.Equal(t, map[string]string{"rack": "r4", "feed-a": "yes", "feed-b": "yes"}, s.Labels(24))
	assert.Equal(t, []string{"a", "b"}, []string{s.Events[0].FeedName(), s.Events[1].FeedName()})
}

func TestBadFeedsAreRefusedByName(t *testing.T) {
	const feedA = "feeds: [{name: a, machines: 0-9}]\n"
	for text, want := range map[string]string{
		"between_cuts: thrifty":                                                     `between_cuts: is "thrifty"`,
		"feeds: [{name: a}]":                                                        "feeds[0].machines: give a range within 0-999",
		"feeds: [{name: a, machines: 0-1000}]":                                      "feeds[0].machines: give a range within 0-999",
		"feeds: [{name: a, machines: 9-3}]":                                         "such as 0-249",
		"feeds: [{name: 'a,b', machines: 1}]":                                       "feeds[0].name",
		"feeds: [{name: a, machines: 1, limit_kw: -1}]":                             "feeds[0].limit_kw",
		"feeds: [{name: a, machines: 1}, {name: a, machines: 2}]":                   "also called a",
		feedA + "events: [{at_s: 1, curtail: {feed: b, cut_kw: 1, for_s: 9}}]":      "not among the scenario's feeds",
		feedA + "events: [{at_s: 1, feed: a, kill: router/1}]":                      "feed: has no meaning for kill",
		feedA + "events: [{at_s: 1, curtail: {feed: a, offer_share: 1, for_s: 9}}]": "the offer is the site's",
	} {
		_, err := scenario.Read(strings.NewReader(bareSite+text), ".")
		assert.ErrorContains(t, err, want, text)
	}
}
