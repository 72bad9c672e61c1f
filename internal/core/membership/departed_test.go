package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// startWorker starts a gate with two workers.
func (s *site) startWorker(name, token string, engines uint64) *node {
	n := s.startGate(name, token, 2)
	n.gate.Engines = engines
	for i := range n.gate.Instances {
		n.gate.Instances[i].Pool = fleet.Large.Workers()
	}
	return n
}

// departedGates names the gate of each departed worker.
func (s *site) departedGates() (gates []string) {
	for _, worker := range s.record.Departed {
		gates = append(gates, worker.Gate)
	}
	return gates
}

func TestAWorkerIsRememberedHoweverItsGateLeaves(t *testing.T) {
	for name, leave := range map[string]func(*site, *node){
		"stopped": func(_ *site, n *node) { n.About.Stopping = true },
		"silent":  func(s *site, n *node) { s.silence(n) },
		"retired": func(s *site, _ *node) { s.Retire(s.nowS, []string{"worker", "decoder"}) },
	} {
		for _, token := range []string{"", "pods"} {
			s := newSite(t)
			s.startGates("stays", 3)
			worker, decoder := s.startWorker("worker", token, 0), s.startGate("decoder", token, 1)
			s.run(5)
			leave(s, worker)
			leave(s, decoder)
			s.run(2 * DropS)
			require.Len(t, s.record.Gates, 3, name)
			roster := s.record.Roster()
			require.Len(t, Import(&roster).Departed, 1, name)
			assert.Equal(t, "worker", roster.Departed[0].Gate, name)
			assert.Greater(t, roster.Departed[0].LeftAtMS, int64(5000), name)
		}
	}
}

func TestAWorkerIsForgottenOnceAGateOfItsNameOrEnginesIsListed(t *testing.T) {
	s := newSite(t)
	s.startGates("stays", 3)
	workers := []*node{s.startWorker("a", "pods", 1), s.startWorker("b", "pods", 2), s.startWorker("c", "pods", 3)}
	s.run(5)
	s.silence(workers...)
	s.run(2 * DropS)
	require.Len(t, s.record.Departed, 3)
	s.startWorker("a", "pods", 0)
	s.startWorker("new-b", "pods", 2)
	s.run(5)
	require.Len(t, s.record.Departed, 1)
	assert.Equal(t, "c", s.record.Departed[0].Gate)
}

func TestAWorkerThatItsGateDropsIsRemembered(t *testing.T) {
	for name, awayS := range map[string]float64{"restarted": 2, "left and returned": 2 * DropS} {
		s := newSite(t)
		s.startGates("stays", 3)
		drops, moves := s.startWorker("drops", "", 0), s.startWorker("moves", "", 0)
		s.run(5)
		s.silence(drops, moves)
		s.run(awayS)
		s.startGate("drops", "", 1)
		moves = s.startWorker("moves", "", 0)
		moves.Address, moves.gate.Address = "elsewhere:1", "elsewhere:1"
		s.run(5)
		require.Equal(t, "elsewhere:1", s.member("moves").Address, name)
		require.Len(t, s.record.Departed, 1, name)
		assert.Equal(t, "drops", s.record.Departed[0].Gate, name)
	}
}

func TestAGateThatDropsOneOfItsWorkersIsRememberedUntilItHasBoth(t *testing.T) {
	for name, awayS := range map[string]float64{"restarted": 2, "left and returned": 2 * DropS} {
		s := newSite(t)
		s.startGates("stays", 3)
		gate := s.startWorker("drops", "", 1)
		s.run(5)
		s.silence(gate)
		s.run(awayS)
		gate = s.startWorker("drops", "", 1)
		gate.gate.Instances = gate.gate.Instances[:1]
		s.run(5)
		s.startGates("later", 1)
		s.run(5)
		require.Len(t, s.member("drops").Instances, 1, name)
		knownbug.Expect(t, "LK1", func(t knownbug.T) { assert.Contains(t, s.departedGates(), "drops", name) })

		s.silence(gate)
		s.run(awayS)
		s.startWorker("drops", "", 1)
		s.run(5)
		assert.Empty(t, s.departedGates(), name)
	}
}

func TestAWorkerThatItsGateExchangesForAnotherIsRemembered(t *testing.T) {
	s := newSite(t)
	s.startGates("stays", 3)
	gate := s.startWorker("exchanges", "", 1)
	s.run(5)
	s.silence(gate)
	s.run(2)
	gate = s.startWorker("exchanges", "", 2)
	gate.Address, gate.gate.Address = "elsewhere:1", "elsewhere:1"
	s.run(5)
	require.EqualValues(t, 2, s.member("exchanges").Engines)
	knownbug.Expect(t, "LK1", func(t knownbug.T) { assert.Contains(t, s.departedGates(), "exchanges") })
}

// Ledgers hold such entries, so a new rule needs a new format.
func TestAnEntryReplaysWithAnyOneWorkerClearingAllOfItsGates(t *testing.T) {
	pool := fleet.Large.Workers()
	gate := Gate{}
	gate.Name, gate.Instances = "drops", []plan.Instance{{Pool: pool, Revision: "a"}}
	change := &Change{Join: Gates{gate}, Departed: []plan.DepartedWorker{{Gate: "drops", Pool: pool, Revision: "a"}, {Gate: "drops", Pool: pool, Revision: "b"}}}
	assert.Empty(t, new(Record).Apply(time.Unix(1, 0), change).Departed)
}
