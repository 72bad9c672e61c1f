package config

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestACommitmentIsANumberOrAWeek(t *testing.T) {
	read := func(text string) (*Config, error) {
		const site = "format: 1\nmodels: {large: [l]}\ncontrollers: [{name: a, raft: 'a:1', feed: 'a:2', url: 'http://a'}]\n"
		return Read(FileName, strings.NewReader(site+text))
	}
	flat, err := read("commitment_kw: 1200\n")
	require.NoError(t, err)
	assert.Equal(t, Commitment{KW: new(1200.0)}, flat.Commitment)
	assert.Nil(t, flat.Week())

	weekly, err := read("time_zone: Europe/Berlin\ncommitment_kw:\n  default: 300\n  mon-fri 14:00-20:00: 1200\n")
	require.NoError(t, err)
	assert.Equal(t, 1200.0, weekly.Week().KW(time.Date(2027, 1, 5, 13, 0, 0, 0, time.UTC)))
	assert.NotEqual(t, flat.Digest, weekly.Digest)

	for text, want := range map[string]string{
		"commitment_kw: 1.2MW":                      "expected a number",
		"commitment_kw: [1, 2]":                     "is a list",
		"commitment_kw: {mon: 5}":                   "time_zone: is needed",
		"time_zone: Local":                          "time_zone",
		"time_zone: UTC\ncommitment_kw: {}":         "has no spans",
		"time_zone: UTC\ncommitment_kw: {noon: 5}":  "not a span",
		"time_zone: UTC\ncommitment_kw: {mon: 5kW}": "expected a number",
	} {
		_, err := read(text)
		assert.ErrorContains(t, err, want, text)
	}
}
