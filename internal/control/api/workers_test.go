package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAWorkerThatNoDecoderMatchesIsNamed(t *testing.T) {
	roster := plan.Roster{}.Join(plan.Gate{Name: "g", Instances: []plan.Instance{
		{Name: "decoder", Pool: fleet.Large, Model: "m", Revision: "@a"},
		{Name: "matched", Pool: fleet.Large.Workers(), Model: "m", Revision: "@a"},
		{Name: "stray", Pool: fleet.Large.Workers(), Model: "m", Revision: "@b"},
	}})
	var status Status
	status.warnOfLoneRevisions(&roster)
	require.Len(t, status.Warnings, 1)
	assert.Regexp(t, "^stray: no decoder has", status.Warnings[0])
}
