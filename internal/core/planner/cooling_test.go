package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestACutThatWaitsForCoolingSaysSo(t *testing.T) {
	deepest := newSite()
	deepestKW := deepest.command(1000, 600)
	deepest.run(30)

	s := newSite()
	s.configure(model.Site{CoolingShare: 0.2})
	s.meter = noMeter
	s.run(40)
	s.command(1.1*deepestKW(), 600)
	s.run(1)
	assert.Contains(t, s.last.Status.Reason, "running answers")
	s.run(19)
	require.Equal(t, planner.Short, s.last.Status.State)
	assert.Contains(t, s.last.Status.Reason, "cooling has yet to follow")
}
