package lengths

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryLengthLiesInItsBin(t *testing.T) {
	for tokens := range uint32(300_000) {
		bin := Bin(tokens)
		require.True(t, Edge(bin) <= float64(tokens) && float64(tokens) < Edge(bin+1), "length %d, bin %d", tokens, bin)
	}
	assert.Equal(t, BinCount-1, Bin(math.MaxUint32))
}

func TestHistogramSplitsAtItsQuantiles(t *testing.T) {
	var h Histogram
	for value := range uint32(4096) {
		h.Add(value)
	}
	h.Fade(0.3)
	assert.InEpsilon(t, 1024, h.Quantile(0.25), 0.01)
	assert.InEpsilon(t, 3072, h.MeanBetween(0.5, 1), 0.01)
	assert.Zero(t, new(Histogram).Quantile(0.5))
}

// serve runs answers of drawn lengths, 20 new ones and 10 tokens each a tick, and returns the lengths drawn.
func serve(table *LifeTable, ticks int, draw func() uint32) []uint32 {
	var drawn, lengths, ages []uint32
	var census Census
	for range ticks {
		var nextLengths, nextAges []uint32
		for range 20 {
			drawn = append(drawn, draw())
			nextLengths, nextAges = append(nextLengths, drawn[len(drawn)-1]), append(nextAges, 0)
		}
		for i, length := range lengths {
			if ages[i]+10 >= length {
				census.End(length)
			} else {
				nextLengths, nextAges = append(nextLengths, length), append(nextAges, ages[i]+10)
			}
		}
		for _, age := range ages {
			census.Was(age)
		}
		for _, age := range nextAges {
			census.Is(age)
		}
		table.Take(&census)
		lengths, ages = nextLengths, nextAges
	}
	return drawn
}

func TestLifeTableLearnsATailThatIsStillRunning(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var table LifeTable
	drawn := serve(&table, 300, func() uint32 { return uint32(400 * math.Exp(0.7*random.NormFloat64())) })
	slices.Sort(drawn)

	survival := table.Survival(nil)
	for _, share := range []float64{0.1, 0.5, 0.9, 0.98} {
		assert.InEpsilon(t, drawn[int(share*float64(len(drawn)))], survival.Quantile(share), 0.06, "quantile %v", share)
	}
}

func TestLifeTableFindsACap(t *testing.T) {
	var table LifeTable
	serve(&table, 400, func() uint32 { return 1024 })
	survival := table.Survival(nil)
	assert.InEpsilon(t, 1024, survival.MeanTokens, 0.05)
	assert.InDelta(t, 0, survival.Beyond(1030)/survival.Beyond(900), 0.01)
	assert.InDelta(t, 1, survival.Beyond(900)/survival.Beyond(100), 0.01)
	assert.InDelta(t, 0.5, survival.Past(500)/survival.MeanTokens, 0.03)
}

func TestLifeTableDoesNotTakeTheFirstToEndForAll(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var table LifeTable
	serve(&table, 50, func() uint32 { return random.Uint32N(5000) })
	assert.InDelta(t, 0.92, table.Survival(nil).Beyond(400), 0.05, "nothing is older than 500 tokens yet")
	assert.Greater(t, table.Survival(nil).Past(500), 1000.0)
}

func TestATailIsRememberedLongerThanTheBulk(t *testing.T) {
	table := LifeTable{Shift: 1}
	learn := func(answers int, tokens uint32) {
		for range answers {
			table.End(0, tokens)
			table.Fade(1, 1000)
		}
	}
	learn(20, 8000)
	learn(5000, 100)
	assert.InDelta(t, 1, table.Survival(nil).Beyond(5200)/table.Survival(nil).Beyond(200), 0.05)
	learn(1000, 1000)
	assert.Greater(t, table.Survival(nil).Beyond(800), 0.6, "a change shows within one band's worth of answers")
}
