package controller

import (
	"bytes"
	"compress/flate"
	"os"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

// The file is from a controller of 0.2.0.
func TestAnotherReleasesMemoryIsDroppedAndTodaysIsKept(t *testing.T) {
	file, err := os.ReadFile("testdata/memory-1.bin")
	require.NoError(t, err)
	var saved struct{ Memory []byte }
	require.NoError(t, cbor.NewDecoder(flate.NewReader(bytes.NewReader(file))).Decode(&saved))
	read := func(memory any) (float64, error) { return 0, cbor.Unmarshal(saved.Memory, memory) }
	_, _, err = inherit(read)
	require.ErrorContains(t, err, "another release")

	p := planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Site: model.DefaultSite()})
	p.SetRoster(plan.Roster{}.Join(plan.Gate{Name: "g", Instances: []plan.Instance{{Pool: fleet.Large, Profile: profiles.Larkspur(fleet.Large)}}}))
	p.Gate(1, report.Gate{Name: "g", Instances: []report.Instance{{Up: true, Slowdown: 1, Started: []report.Started{{PromptTokens: 9}}}}})
	p.Step(1, nil)
	saved.Memory, err = cbor.Marshal(handover{Handover: loop.Handover{Planner: p.Memory(), NormalKW: 7}})
	require.NoError(t, err)
	left, _, err := inherit(read)
	require.NoError(t, err)
	assert.InDelta(t, 7, left.NormalKW, 0)
	assert.Equal(t, p.Memory().Allocator, left.Planner.Allocator)
}
