package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAGateIsStillListedAfterItsHostReboots(t *testing.T) {
	listed := digestOf(&plan.Gate{Name: "gate", Hardware: 1})
	assert.Equal(t, listed, digestOf(&plan.Gate{Name: "gate", Hardware: 2, Engines: 3}))
	assert.NotEqual(t, listed, digestOf(&plan.Gate{Name: "gate", Hardware: 1, Address: "elsewhere:1"}))
}
