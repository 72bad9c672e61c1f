package wan_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/wan"
)

// sites are four with nothing in them but a clock, and something to do at every tick.
type sites struct {
	*wan.Network
	nowS  [4]float64
	ticks [4]int
	tick  func(site int)
}

const tickS = 1.0 / 256

func newSites(t *testing.T, events string) *sites {
	t.Helper()
	const site = "scenario: /<shipped>/larkspur-peak.yaml"
	m, err := scenario.ReadMultiSite(strings.NewReader(fmt.Sprintf(`duration_s: 300
sites: [{name: a, area: s, %[1]s}, {name: b, area: s, %[1]s}, {name: c, area: e, %[1]s}, {name: d, area: w, %[1]s}]
round_trip_ms: {s: {s: 7.8125, e: 31.25, w: 62.5}, w: {e: 125}}
events: [%s]`, site, events)), ".")
	require.NoError(t, err)
	return &sites{Network: wan.New(m)}
}

func (s *sites) advance(t *testing.T, untilS float64) {
	s.Advance(untilS, func(site int, toS float64) {
		assert.GreaterOrEqual(t, toS, s.nowS[site], "time went back")
		for ; float64(s.ticks[site])*tickS <= toS; s.ticks[site]++ {
			s.nowS[site] = float64(s.ticks[site]) * tickS
			s.tick(site)
		}
		s.nowS[site] = toS
	})
}

// The delays are multiples of the tick, so that many messages tie with each other and with ticks. Each one draws from its
// receiver's dice, so any change of order changes all that follows.
func TestTheOrderOfEventsDependsOnNothingButTheSeed(t *testing.T) {
	play := func(cores int, strideS float64) (logs [4][]float64) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		s := newSites(t, "{at_s: 1, loss: site/a, percent: 5, back_after_s: 1}")
		var dice [4]*rand.Rand
		for site := range dice {
			dice[site] = rand.New(rand.NewPCG(1, uint64(site)))
		}
		var pass func(site, hops int)
		pass = func(site, hops int) {
			logs[site] = append(logs[site], s.nowS[site], float64(hops))
			if to := (site + 1 + dice[site].IntN(3)) % 4; hops < 4 {
				s.Port(site).Send(s.nowS[site], to, func() { pass(to, hops+1) })
			}
		}
		s.tick = func(site int) { pass(site, 0) }
		for untilS := strideS; untilS <= 4; untilS += strideS {
			s.advance(t, untilS)
		}
		return logs
	}
	want := play(1, 4)
	require.Greater(t, len(want[0]), 8000)
	for _, cores := range []int{1, 2, 8} {
		for _, strideS := range []float64{1, tickS} {
			assert.True(t, assert.ObjectsAreEqual(want, play(cores, strideS)), "%d cores, strides of %g s", cores, strideS)
		}
	}
}

// delays sends a message at each tick of the second second, and returns how long each that arrived took.
func delays(t *testing.T, events string, from, to int) (takenS []float64) {
	s := newSites(t, events)
	lastS := 0.0
	s.tick = func(site int) {
		if sentS := s.nowS[site]; site == from && 1 <= sentS && sentS < 2 {
			s.Port(from).Send(sentS, to, func() {
				assert.Greater(t, sentS, lastS, "a link keeps its order")
				lastS, takenS = sentS, append(takenS, s.nowS[to]-sentS)
			})
		}
	}
	s.advance(t, 10)
	return takenS
}

func TestLinksDelayLoseAndPartition(t *testing.T) {
	const a, b, c, d = 0, 1, 2, 3
	all := func(delayS float64) []float64 { return slices.Repeat([]float64{delayS}, 256) }
	assert.Equal(t, all(0.0625), delays(t, "", c, d))
	assert.Equal(t, all(0.015625+0.125), delays(t, "{at_s: 0, delay: [site/c], from: sites, delay_ms: 125}", a, c))

	const island = "{at_s: 0, isolate: [site/a, site/b], from: sites}"
	assert.Empty(t, delays(t, island, a, c))
	assert.Empty(t, delays(t, island, d, b))
	assert.Len(t, delays(t, island, a, b), 256, "those cut off together still reach each other")
	assert.Len(t, delays(t, island, c, d), 256)
	assert.Len(t, delays(t, "{at_s: 1.25, isolate: site/a, back_after_s: 0.5}", a, c), 128)
	assert.Len(t, delays(t, "{at_s: 0, isolate: site/a, from: site/d}", a, c), 256)
	assert.Empty(t, delays(t, "{at_s: 0, isolate: site/a, one_way: out}", a, c))
	assert.Len(t, delays(t, "{at_s: 0, isolate: site/a, one_way: out}", c, a), 256)

	lossy := delays(t, "{at_s: 0, loss: site/a, percent: 2}", a, c)
	assert.Len(t, lossy, 256, "a lost packet is sent again")
	assert.InDelta(t, 0.015625, slices.Min(lossy), 1e-9)
	assert.Greater(t, slices.Max(lossy), 0.2)
}

func TestAClientCrossesAPartition(t *testing.T) {
	s := newSites(t, "{at_s: 0, isolate: site/a}")
	s.tick = func(int) {}
	arrivedS := 0.0
	s.Port(0).Post(0, 1.5, 2, func() { arrivedS = s.nowS[2] })
	s.advance(t, 1)
	assert.Equal(t, 1, s.Posted())
	s.advance(t, 2)
	assert.Zero(t, s.Posted())
	assert.InDelta(t, 1.5, arrivedS, 1e-12)
}
