package config_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func readWith(text string) (*config.Config, error) {
	const least = "format: 1\nmodels: {large: [m]}\ncontrollers: [{name: c, raft: 'c:1', feed: 'c:2', url: 'http://c:3'}]\n"
	return config.Read("ebbgate.yaml", strings.NewReader(least+text))
}

func TestBetweenCutsSetsTheDefaultsOfAllowancesAndCommitment(t *testing.T) {
	for text, want := range map[string]struct {
		allowed    fleet.Allowances
		readyForKW *float64
	}{
		"":                   {fleet.DefaultAllowances(), nil},
		"commitment_kw: 0":   {fleet.DefaultAllowances(), new(0.0)},
		"between_cuts: save": {fleet.Allowances{Median: 1.6, Long: 1.6, Tail: 1.6}, new(0.0)},
		"between_cuts: save\nlatency_allowance: {tail: 3}\ncommitment_kw: 5": {fleet.Allowances{Median: 1.6, Long: 1.6, Tail: 3}, new(5.0)},
	} {
		site, err := readWith(text)
		require.NoError(t, err, text)
		assert.Equal(t, want.allowed, site.Allowances(), text)
		assert.Equal(t, want.readyForKW, site.BetweenCuts.ReadyForKW(site.Commitment.KW), text)
	}
}

func TestABadChoiceBetweenCutsIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"between_cuts: thrifty":                 `between_cuts: is "thrifty": use ready or save`,
		"between_cuts: save\nplacement: spread": "leave out placement: spread",
		"latency_allowance: {median: 0}":        "latency_allowance.median: is 0",
	} {
		_, err := readWith(text)
		assert.ErrorContains(t, err, want, text)
	}
}
