package controller

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"os"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

// The file is from a controller that had watched a 54 kW site for a minute.
func TestAMemoryOfFormat1GivesASoundPlanner(t *testing.T) {
	file, err := os.ReadFile("testdata/memory-1.bin")
	require.NoError(t, err)
	var saved struct{ Memory []byte }
	require.NoError(t, cbor.NewDecoder(flate.NewReader(bytes.NewReader(file))).Decode(&saved))
	settings := planner.Settings{Classes: fleet.DefaultClasses(), Site: model.DefaultSite()}
	read := func(memory any) (float64, error) { return 0, cbor.Unmarshal(saved.Memory, memory) }
	left, _, err := inherit(read, settings)
	require.NoError(t, err)
	assert.Greater(t, len(left.History), 30)
	assert.NotEqual(t, 1.0, left.Planner.Pools[0].BusyGain)

	p := planner.New(settings)
	roster := plan.Roster{}.Join(plan.Gate{Name: "g", Instances: []plan.Instance{{Pool: fleet.Large, Profile: profiles.Larkspur(fleet.Large)}}})
	p.SetRoster(roster)
	p.Restore(0, left.Planner)
	for nowS := plan.PeriodS; nowS < 3; nowS += plan.PeriodS {
		p.Gate(nowS, report.Gate{Name: "g", Instances: []report.Instance{{Up: true, Slowdown: 1}}})
		_, err := json.Marshal(p.Step(nowS, nil).Status)
		require.NoError(t, err, "every figure must be a number")
	}

	left.Planner, left.NormalKW = p.Memory(), 7
	saved.Memory, err = cbor.Marshal(left)
	require.NoError(t, err)
	again, _, err := inherit(read, settings)
	require.NoError(t, err)
	assert.InDelta(t, 7, again.NormalKW, 0, "today's format is not taken for the first")
}
