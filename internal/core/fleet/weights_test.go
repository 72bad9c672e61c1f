package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestTheMostExactNameGivesARevisionItsWeight(t *testing.T) {
	weights := fleet.NewWeights(map[string]float64{"fp8": 0.1, "v2": 0.2, "fp8@v3": 0.3, "v3": 0})
	for revision, share := range map[string]float64{"fp8": 0.1, "fp8@v1": 0.1, "fp8@v2": 0.2, "@v2": 0.2, "fp8@v3": 0.3, "@v3": 0, "@v22": 0.4, "": 0.4} {
		assert.InDelta(t, share, weights[weights.Of(revision)].Share, 1e-9, revision)
	}
}
