package command

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAContinuedCommandKeepsItsBaselineAcrossAGap(t *testing.T) {
	began := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	resumes := began.Add(time.Hour)
	var s State
	for _, r := range []Request{
		{ID: "first", CutKW: new(10.0), ForS: 60, Alongside: true, FreshBaseline: true},
		{ID: "rest", CutKW: new(10.0), ForS: 60, Alongside: true, FreshBaseline: true, StartAt: resumes, BaselineOf: "first"},
	} {
		_, err := s.Apply(Entry{At: began, ClockScale: 1, Submit: &r, Baseline: Baseline{KW: 100, Measured: true}})
		require.NoError(t, err)
	}
	_, err := s.Apply(Entry{At: resumes.Add(-time.Minute)})
	require.NoError(t, err)
	lower := Baseline{KW: 80, Measured: true}
	agenda := s.Agenda()
	aims, starts := agenda.Foresee(resumes, 0, Baseline{}, func(float64) float64 { return lower.KW })
	assert.Equal(t, 90.0, aims[0].KW, "for nodes with no controller")
	assert.Len(t, starts, 1)
	agenda.Advance(resumes, nil, func(float64) Baseline { return lower })
	_, err = s.Apply(Entry{At: resumes, Baseline: lower})
	require.NoError(t, err)
	for _, state := range []*State{&s, &agenda.State} {
		rest, err := state.Find("rest")
		require.NoError(t, err)
		assert.Equal(t, Frozen{KW: 100, Source: FromMeter, InheritedFrom: "first"}, rest.Baseline)
	}
}
