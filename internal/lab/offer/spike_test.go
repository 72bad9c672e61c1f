//go:build long

package offer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// The spike's block is neither the quietest nor the busiest.
const spiky = `
fleet: {large: 20, small: 80, routers: 2, machines: 10}
duration_s: 360
traffic:
  rate: 36
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
events:
  - {at_s: 130, traffic: {rate: 200}}
  - {at_s: 134, traffic: {rate: 36}}
  - {at_s: 240, traffic: {rate: 44}}
`

func TestABidIsFirmThroughASpikeOfSeconds(t *testing.T) {
	t.Parallel()
	for _, spike := range []struct{ perS, leastKW float64 }{{100, 5}, {200, 0}} {
		s, err := scenario.Read(strings.NewReader(spiky), "")
		require.NoError(t, err)
		s.Events[0].Traffic.Rate = &spike.perS
		hours, err := scenarioDay(t, s, nil, Options{HoldS: 100, Margin: 0.05, Parallel: 2})
		require.NoError(t, err)
		require.GreaterOrEqual(t, hours[0].BidKW, spike.leastKW)
		if hours[0].BidKW == 0 {
			continue
		}
		s.DurationS = 155
		s.Events = append(s.Events[:2], scenario.Event{AtS: 90, Curtail: &scenario.Command{CutKW: hours[0].BidKW, ForS: 60}})
		require.NoError(t, s.Complete())
		report, err := virtual.Run(t.Context(), s, virtual.Options{})
		require.NoError(t, err)
		assert.True(t, report.Commands[0].Firm, report.Summary())
	}
}

func TestNeitherChanceNorALastingRiseIsASpike(t *testing.T) {
	s, err := scenario.Read(strings.NewReader(rising), "")
	require.NoError(t, err)
	s.DurationS, s.Events[0].AtS, s.Traffic.Rate = 1200, 1000, 2
	source, err := OfScenario(t.Context(), s, Options{})
	require.NoError(t, err)
	defer source.Close()
	d, err := survey(t.Context(), source, PartOfScenario(s).Whole(), Options{})
	require.NoError(t, err)
	_, found := worstSpike(d.blocks)
	assert.False(t, found)
}
