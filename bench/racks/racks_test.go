package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func TestADipEndsAtItsLastSampleUnderNineTenths(t *testing.T) {
	r := result{report: &score.Report{Commands: []score.Command{{BaselineKW: 1000, CutKW: 100}}}}
	for afterS, cutKW := range []float64{0, 10, 20, 30, 40, 50, 60, 70, 80, 95, 99, 85, 95, 100} {
		r.power = append(r.power, record.Power{AtS: commandS + float64(afterS), TrueKW: 1000 - cutKW})
	}
	least, backS := r.dip(commandS)
	assert.InDelta(t, 0.85, least, 1e-9, "the first ten seconds are the command's own")
	assert.InDelta(t, 11, backS, 1e-9)
}

func TestEachStrikeTakesOtherWholeRacks(t *testing.T) {
	drill, err := newScenario(&settings{scale: 1, cutKW: 1000, traffic: "../../scenarios/production.yaml"}, faults[1], 1)
	require.NoError(t, err)
	assert.Equal(t, scenario.Targets{"machine/150-199", "router/6-7"}, drill.Events[1].Isolate)
	assert.Equal(t, scenario.Targets{"machine/650-699", "router/26-27"}, drill.Events[2].Isolate)
}
