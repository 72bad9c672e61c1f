package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestACorrectedBaselineReachesTheCommandThatKeptIt(t *testing.T) {
	for outcome, option := range map[Outcome]func(*Request){Active: alongside, Replaced: func(*Request) {}} {
		s := siteAt(t, 7000)
		s.submit(0, cut("evening", 1000, 900, from(60)))
		s.meterKW = 6000 // The gates have begun it, unknown to the leader.
		s.order(100)
		s.submit(101, cut("deeper", 1200, 900, option))
		byGates := Start{ID: "evening", At: at(60), Baseline: Baseline{KW: 7000, Measured: true, HeldBackS: new(0.0)}}
		agenda := s.Agenda()
		known, err := agenda.Find("evening")
		require.NoError(t, err, "the loop drops news of a command that its agenda lacks")
		require.True(t, known.Takes(byGates))
		_, err = s.Apply(Entry{At: at(102), Started: []Start{byGates}})
		require.NoError(t, err)
		evening := s.find("evening")
		assert.Equal(t, outcome, evening.Outcome)
		assert.Equal(t, 7000.0, evening.Baseline.KW)
		assert.False(t, evening.Takes(byGates), "it is recorded once")
		assert.Equal(t, 7000.0, s.find("deeper").Baseline.KW)
		assert.Equal(t, 5800.0, s.Order(at(103), 103).BaselineKW-s.Order(at(103), 103).CutKW)
	}
}
