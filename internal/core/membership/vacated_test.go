package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func (s *site) startInPool(name string, pool fleet.Pool, contextTokens int) *node {
	n := s.startGate(name, "", 1)
	n.gate.Instances[0].Pool, n.gate.Instances[0].Profile.ContextTokens = pool, contextTokens
	return n
}

func TestAPoolsContextIsKeptOnlyWhileItHasNoInstances(t *testing.T) {
	s := newSite(t)
	s.startGates("stays", 3)
	leaving := []*node{s.startInPool("a", "coder", 4000), s.startInPool("b", "coder", 2000), s.startInPool("worker", fleet.Large.Workers(), 1000)}
	s.run(5)
	assert.Empty(t, s.record.Vacated)
	for _, n := range leaving {
		n.About.Stopping = true
	}
	s.run(5)
	s.startGates("later", 1)
	s.run(5)
	require.Len(t, s.record.Gates, 4)
	roster := s.record.Roster()
	assert.Equal(t, []plan.PoolContext{{Pool: "coder", Tokens: 4000}}, Import(&roster).Vacated)

	s.startInPool("c", "coder", 1000)
	s.run(5)
	assert.Empty(t, s.record.Vacated)
	assert.Nil(t, s.record.Apply(time.Time{}, &Change{Leave: []string{"c"}}).Vacated, "an entry of 0.6.0 replays as it did")
}
