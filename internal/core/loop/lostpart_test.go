package loop_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/loop"
)

func TestAPartThatWasLostLendsItsBaselineToAnyRevision(t *testing.T) {
	lost := loop.LostBaselines{"area-1:south-1:peak": {KW: 1000}}
	for id, wantKW := range map[string]float64{"area-2:south-1:peak": 1000, "area:south-1:peak": 1000, "area-1:south-2:peak": 800} {
		assert.InDelta(t, wantKW, lost.For(command.Request{ID: id, Area: "south"}, command.Baseline{KW: 800}).KW, 0, id)
	}
}
