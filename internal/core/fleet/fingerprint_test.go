package fleet_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// logits stand for one set of weights. They have a row for each prompt.
type logits [12][200]float64

// newLogits gives each prompt's tokens a Zipf law, as language has, with an exponent of its own.
func newLogits(dice *rand.Rand) (model logits) {
	for prompt := range model {
		exponent := 1 + dice.Float64()
		for rank, token := range dice.Perm(len(model[prompt])) {
			model[prompt][token] = -exponent * math.Log(float64(rank+1))
		}
	}
	return model
}

func (l logits) moved(dice *rand.Rand, spread float64) logits {
	for prompt := range l {
		for token := range l[prompt] {
			l[prompt][token] += spread * dice.NormFloat64()
		}
	}
	return l
}

func (l logits) fingerprint() fleet.Fingerprint {
	prompts := make([][]fleet.TokenLogprob, len(l))
	for prompt, row := range l {
		total := 0.0
		for _, logit := range row {
			total += math.Exp(logit)
		}
		for token, logit := range row {
			prompts[prompt] = append(prompts[prompt], fleet.TokenLogprob{Token: strconv.Itoa(token), Logprob: logit - math.Log(total)})
		}
	}
	return fleet.NewFingerprint(prompts)
}

func TestAFingerprintAllowsForRoundingButNotForOtherWeights(t *testing.T) {
	const models = 100
	dice := rand.New(rand.NewPCG(1, 2))
	// bfloat16 holds a logit of 16 to 32 in steps of 0.125.
	for _, c := range []struct {
		spread float64
		want   int
	}{{0.02, models}, {0.125, models}, {0.5, 0}, {3, 0}} {
		matches := 0
		for range models {
			model := newLogits(dice)
			if model.fingerprint().Matches(model.moved(dice, c.spread).fingerprint()) {
				matches++
			}
		}
		assert.Equal(t, c.want, matches, "logits that differ by %v", c.spread)
	}
}

func TestAnAnswerGoesOnOnlyWhereTheFingerprintMatches(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	model := newLogits(dice)
	own, rounded, other := model.fingerprint(), model.moved(dice, 0.1).fingerprint(), newLogits(dice).fingerprint()
	assert.NotEqual(t, own, rounded)
	withAdapter := func(revision string) string { return fleet.Revision(revision, "lora") }
	for _, c := range []struct {
		begun, next string
		want        bool
	}{
		{own.In("v1@path"), rounded.In("v1@path"), true},
		{own.In("v1@path"), other.In("v1@path"), false},
		{own.In("v1@path"), own.In("v1@elsewhere"), false},
		{own.In("v1@path"), "v1@path", false},
		{"v1@path", own.In("v1@path"), true}, // it began at a gate of 0.7.0
		{withAdapter("v1@path"), withAdapter(own.In("v1@path")), true},
		{withAdapter(own.In("v1@path")), withAdapter(rounded.In("v1@path")), true},
		{withAdapter(own.In("v1@path")), withAdapter(other.In("v1@path")), false},
		{withAdapter(own.In("v1@path")), rounded.In("v1@path"), false},
	} {
		assert.Equal(t, c.want, fleet.Continues(c.begun, c.next), "%s to %s", c.begun, c.next)
	}
}

func TestACanarysNameNeedsNoFingerprint(t *testing.T) {
	dice := rand.New(rand.NewPCG(5, 6))
	model := newLogits(dice)
	own, rounded, other := model.fingerprint(), model.moved(dice, 0.1).fingerprint(), newLogits(dice).fingerprint()
	for _, name := range []string{"v1@path@setup", "path@setup", "v1"} {
		assert.Zero(t, fleet.NewWeights(map[string]float64{name: 0.1}).Of(own.In("v1@path@setup")), name)
	}
	byFingerprint := fleet.NewWeights(map[string]float64{own.In("v1@path"): 0.1})
	assert.Equal(t, []int{0, 1}, []int{byFingerprint.Of(rounded.In("v1@path")), byFingerprint.Of(other.In("v1@path"))})
}
