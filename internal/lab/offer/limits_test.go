//go:build long

package offer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// bidder returns the bid of 16 instances under some settings. Half are of the machine type a, and have the revision v2.
func bidder(t *testing.T) func(settings string) (Hour, error) {
	t.Helper()
	const least = `
format: 1
models: {large: [m]}
controllers: [{name: c, raft: 'c:1', feed: 'c:2', url: 'http://c:3'}]
machine_types:
  a: {labels: {row: a}, engines: [{name: e, url: "http://127.0.0.1:1", pool: large, profile: larkspur-large, revision: v2}]}
  b: {engines: [{name: e, url: "http://127.0.0.1:1", pool: large, profile: larkspur-large}]}
`
	source := kept(t, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC), func(yield func(traffic.Arrival, error) bool) {
		for i := range 1200 {
			yield(traffic.Arrival{AtS: float64(i) / 10, PromptTokens: 300, OutputTokens: 150}, nil)
		}
	})
	return func(settings string) (Hour, error) {
		c, err := config.Read("site.yaml", strings.NewReader(least+settings))
		require.NoError(t, err)
		site, err := SiteOfConfig(c, Sizing{Fleet: scenario.Fleet{Routers: 1}, Machines: map[string]int{"a": 8, "b": 8}})
		if err != nil {
			return Hour{}, err
		}
		hours, err := pastHours(t, source, site, Options{HoldS: 60})
		require.NoError(t, err)
		return hours[0], nil
	}
}

func TestABidLeavesOutWhatCanariesKeepBusy(t *testing.T) {
	bid := bidder(t)
	free, err := bid("")
	require.NoError(t, err)
	for _, canaries := range []string{"canaries: {large: {v2: 0.4}}", "canaries: {large: {named-by-its-gates: 0.4}}"} {
		rolling, err := bid(canaries)
		require.NoError(t, err)
		assert.Less(t, rolling.BidKW, 0.7*free.BidKW, canaries)
		assert.Positive(t, rolling.BidKW, canaries)
	}
}

func TestABidLeavesOutWhatStandingLimitsHoldBack(t *testing.T) {
	bid := bidder(t)
	free, err := bid("")
	require.NoError(t, err)
	require.Greater(t, free.BaselineKW, 52.0)
	for _, limit := range []string{"limit_kw: 48", "feeds: [{name: a, labels: {row: a}, limit_kw: 18}]"} {
		limited, err := bid(limit)
		require.NoError(t, err)
		assert.Less(t, limited.BidKW, free.BidKW-4, limit)
		assert.Positive(t, limited.BidKW, limit)
	}
	_, err = bid("feeds: [{name: z, labels: {row: z}, limit_kw: 18}]")
	assert.ErrorContains(t, err, "the feed z")
}

func TestACommittedBidAllowsForARiseInTraffic(t *testing.T) {
	s, err := scenario.Read(strings.NewReader(`
fleet: {large: 24, routers: 1, machines: 6}
duration_s: 600
traffic:
  rate: 10
  classes: {large: 1}
  prompt_tokens: {mean: 400, sigma: 0.3, max: 2048}
  output_tokens: {mean: 200, sigma: 0.3, max: 512}
events:
  - {at_s: 240, traffic: {rate: 50}}
`), "")
	require.NoError(t, err)
	s.CommitmentKW = new(5.0)
	options, site := Options{HoldS: 400, Margin: 0.05, Parallel: 2}, PartOfScenario(s).Whole()
	site.CommitmentKW = s.CommitmentKW
	source, err := OfScenario(t.Context(), s, options)
	require.NoError(t, err)
	defer source.Close()
	hours, err := pastHours(t, source, site, options)
	require.NoError(t, err)
	require.Greater(t, hours[0].MostKW, *s.CommitmentKW)

	s.Events = append(s.Events, scenario.Event{AtS: 150, Curtail: &scenario.Command{CutKW: *s.CommitmentKW, ForS: 400}})
	require.NoError(t, s.Complete())
	report, err := virtual.Run(t.Context(), s, virtual.Options{})
	require.NoError(t, err)
	require.False(t, report.Commands[0].Firm, "the whole commitment must be out of reach")
	assert.LessOrEqual(t, hours[0].BidKW, max(report.Commands[0].LeastKW, 0))
	assert.True(t, hours[0].UnderCommitment)
}
