package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestACorrectedBaselineReachesTheCommandThatKeptIt(t *testing.T) {
	s := siteAt(t, 7000)
	s.submit(0, cut("evening", 1000, 900, from(60)))
	s.meterKW = 6000 // The gates have begun it, unknown to the leader.
	s.order(100)
	s.submit(101, cut("deeper", 1200, 900, alongside))
	byGates := Start{ID: "evening", At: at(60), Baseline: Baseline{KW: 7000, Measured: true, HeldBackS: new(0.0)}}
	_, err := s.Apply(Entry{At: at(102), Started: []Start{byGates}})
	require.NoError(t, err)
	require.Equal(t, 7000.0, s.find("evening").Baseline.KW)
	knownbug.Expect(t, "C3", func(t knownbug.T) { assert.Equal(t, 7000.0, s.find("deeper").Baseline.KW) })
}
