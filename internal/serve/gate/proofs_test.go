package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestAProofThatStaysOpenDoesNotBarALastResortForGood(t *testing.T) {
	lastResort := &wire.Proposal{Proposal: admit.Proposal{LastResort: true}}
	open := proofs{isolationKnown: true, begunS: 100}
	assert.False(t, open.takesMoved(101, lastResort))
	assert.True(t, open.takesMoved(116, lastResort))
	assert.False(t, open.takesMoved(116, &wire.Proposal{}))
}

func TestOnlyALastResortThatHasTheTimeWaitsForTheIsolationProof(t *testing.T) {
	engine, err := upstream.New("http://127.0.0.1:1", "") // it is never called
	require.NoError(t, err)
	in := &instance{engine: engine}
	in.spec.Profile, err = profiles.Load("larkspur-large")
	require.NoError(t, err)
	turnedAway := func(proposal admit.Proposal) bool { return in.awaitsIsolation(&wire.Proposal{Proposal: proposal}) }
	assert.True(t, turnedAway(admit.Proposal{FirstLeftS: 30}))
	assert.False(t, turnedAway(admit.Proposal{FirstLeftS: 1, LastResort: true}))
	assert.True(t, turnedAway(admit.Proposal{FirstLeftS: 0.3, LastResort: true}))
	assert.False(t, turnedAway(admit.Proposal{LastResort: true, Recovery: true}))
}

func TestAnEngineThatDropsReasoningIsTheLastResortOfAnAnswerThatHasSome(t *testing.T) {
	drops := proofs{seamsKnown: true, seams: chat.Seams{Default: chat.Seam{Text: true}}}
	keeps := proofs{seamsKnown: true, seams: chat.Seams{Default: chat.Seam{Text: true}, On: chat.Seam{Text: true, Reasoning: true}}}
	assert.True(t, drops.takesMoved(0, &wire.Proposal{}))
	assert.True(t, keeps.takesMoved(0, &wire.Proposal{Reasoned: true}))
	assert.False(t, drops.takesMoved(0, &wire.Proposal{Reasoned: true}), "the answer would end in an error there")
	assert.True(t, drops.takesMoved(0, &wire.Proposal{Reasoned: true, Proposal: admit.Proposal{LastResort: true}}))
}
