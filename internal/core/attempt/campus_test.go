package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// newCampus returns a site of 12,000 gates, with the further ones that are named.
func newCampus(instancesEach int, names ...string) *site {
	for at := range 12_000 {
		names = append(names, fmt.Sprint("gate-", at))
	}
	gates := make([]plan.Gate, len(names))
	for at, name := range names {
		gates[at].Name = name
		for range instancesEach {
			gates[at].Instances = append(gates[at].Instances, bigInstance)
		}
	}
	s := newSite(0, 1)
	s.roster = s.roster.Join(gates...)
	s.SetRoster(s.roster)
	return s
}

func (s *site) resumeAt(gateName string) *request {
	r := &request{Spec: attempt.Spec{Class: &fleet.DefaultClasses()[0], Key: wire.Key{2}.WithPrivate(true)}}
	r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 1, Handle: wire.NewHandle(gateName, 1)})
	return r
}

func TestEveryResumeAtACampusGoesToItsRunsGate(t *testing.T) {
	s := newCampus(1)
	assert.LessOrEqual(t, len(s.Watched()), 2*campus.WindowGates)
	for _, member := range s.roster.Members {
		r := s.resumeAt(member.Name)
		require.Equal(t, member.Name, r.Gate.Name)
		r.Cancel()
	}
}

func TestAResumeAsksBothGatesWhoseNamesHaveOneHash(t *testing.T) {
	byHash := map[uint32]string{}
	var namesakes []string
	for at := 0; namesakes == nil; at++ {
		name := fmt.Sprint("machine-", at)
		hash := wire.NewHandle(name, 1).GateHash()
		if other, taken := byHash[hash]; taken {
			namesakes = []string{other, name}
		}
		byHash[hash] = name
	}
	s := newCampus(1, namesakes...)
	r := s.resumeAt(namesakes[0])
	asked := []string{r.Gate.Name}
	r.Attached(s.nowS, wire.Attached{Fate: wire.Void})
	assert.ElementsMatch(t, namesakes, append(asked, r.Gate.Name))
	r.Attached(s.nowS, wire.Attached{Fate: wire.Void})
	assert.Equal(t, proposing, r.State)
}

func TestDistantGatesThatFailAreRememberedButMakeNoIsland(t *testing.T) {
	s := newCampus(1)
	var distant []reach.Gate
	for at := range s.roster.Members {
		if gate := wire.GateOf(&s.roster.Members[at]); !s.Reach.Watches(gate) {
			distant = append(distant, gate)
			s.Avoid(s.nowS, gate, reach.NoReply)
		}
	}
	last := distant[len(distant)-1]
	assert.True(t, s.Reach.IsDown(last))
	assert.Less(t, s.Reach.Down(), 300)
	for range 10 {
		for _, gate := range s.Pings(s.nowS) {
			assert.Equal(t, reach.Mainland, s.Reach.Position())
			s.Ponged(s.nowS, gate, 0.001)
		}
	}
	assert.Zero(t, s.Reach.Down())
}

// A router holds its lock for SetGates, and not for NewGates.
func BenchmarkAChangedRosterAtACampus(b *testing.B) {
	s := newCampus(4)
	b.Run("NewGates", func(b *testing.B) {
		for b.Loop() {
			local.NewGates(s.roster)
		}
	})
	b.Run("SetGates", func(b *testing.B) {
		for gates := local.NewGates(s.roster); b.Loop(); {
			s.SetGates(gates)
		}
	})
}
