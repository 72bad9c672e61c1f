package attempt_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func TestARouterThatAllGatesRefuseHandsItsClientsBackIfThePlanHasThemAtWork(t *testing.T) {
	for role, position := range map[plan.Role]reach.Position{plan.Open: reach.CutOff, plan.Out: reach.Mainland} {
		s := newSite(4, 1)
		s.SetPlan(plan.Held{Plan: &plan.Plan{Numbering: 1, Roles: slices.Repeat([]plan.Role{role}, 4)}, MadeAtS: s.nowS})
		for range 20 {
			for _, gate := range s.Reach.Tick() {
				s.Avoid(s.nowS, gate, reach.DialRefused)
			}
		}
		s.Reach.Tick()
		assert.Equal(t, position, s.Reach.Position())
	}
}

func TestBrokenConnectionsFailARequestOnlyIfItsGatesDieOrTheyBreakAtOnce(t *testing.T) {
	private := wire.Key{2}.WithPrivate(true)
	for name, c := range map[string]struct {
		key     wire.Key
		everyS  float64
		dies    bool
		streams int
		outcome wire.Outcome
	}{
		"keyed":    {private, 0.5, false, 100, wire.Cancelled},
		"no key":   {wire.Key{}, 0.5, false, 100, wire.Cancelled},
		"at once":  {private, 0.01, false, 33, wire.Interrupted},
		"it kills": {wire.Key{}, 0.5, true, 6, wire.Failed},
	} {
		k := newSite(20, 1)
		r, runs, streams := k.begin(attempt.Spec{Key: c.key}), []wire.RunID{}, 0
		for r.State != ended && streams < 100 {
			switch {
			case r.State == proposing:
				k.reply(r, fleet.Admitted)
			case r.State == streaming:
				k.nowS += c.everyS
				runs, streams = append(runs, r.Source.Run), streams+1
				r.Failed(k.nowS, event.Failure{Cause: fleet.CauseLinkBroken}, event.Progress{})
			case c.dies:
				r.Unanswered(k.nowS, reach.DialRefused)
			default:
				r.Unanswered(k.nowS, reach.LinkBroken) // the next connection breaks too
				r.Attached(k.nowS, wire.Attached{Fate: map[bool]wire.Fate{true: wire.Joined, false: wire.Void}[r.Keyed()]})
			}
		}
		r.Cancel()
		assert.Equal(t, c.streams, streams, name)
		assert.Equal(t, c.outcome, r.End.Outcome, name)
		assert.Equal(t, c.dies, k.Reach.Down() > 0, name)
		assert.Equal(t, r.Keyed(), len(slices.Compact(runs)) == 1, "%s: only a keyed run outlives its link", name)
	}
}

func TestAProposalWhoseConnectionBreaksIsMadeAgain(t *testing.T) {
	s := newSite(1, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	r.Unanswered(s.nowS, reach.LinkBroken)
	require.Equal(t, proposing, r.State)
	s.reply(r, fleet.Admitted)
	assert.Equal(t, streaming, r.State)
	assert.Zero(t, s.Reach.Down())
}
