package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func TestAnAdaptersContextCanBeReleasedByAnyDecoderOfItsRevision(t *testing.T) {
	decoder := plan.Instance{Pool: fleet.Large, Revision: "v1", AdapterVersions: map[string]string{"sql": "aaaa"}}
	worker := &instance{gate: &Gate{life: t.Context()}, spec: decoder}
	held := worker.newContext(wire.Model{Pool: fleet.Large, Revision: decoder.RevisionFor("sql")}, &gatelink.Prefill{})
	assert.True(t, (&wire.Proposal{Only: &held.Model}).Suits(&decoder))
}

func TestAGatesRevisionNamesOnlyTheWeightsThatItFirstFound(t *testing.T) {
	in := &instance{gate: &Gate{Options: Options{Revision: "v1"}}}
	assert.Equal(t, "v1", in.running("aaaa"))
	assert.Equal(t, "v1", in.running("aaaa@1111"), "it has only said more of itself")
	assert.False(t, fleet.Continues("v1", in.running("bbbb@1111")))
	assert.False(t, fleet.Continues("v1", in.running("aaaa@2222")))
	assert.Equal(t, "v1", in.running("aaaa@1111"))
}

func TestAGatesRevisionStandsOnlyWhileItsEngineComputesAsItFirstDid(t *testing.T) {
	computing := func(token string) fleet.Fingerprint {
		return fleet.NewFingerprint([][]fleet.TokenLogprob{{{Token: token, Logprob: -1}}})
	}
	in := &instance{gate: &Gate{Options: Options{Revision: "v1"}}, firstFingerprint: computing("a"), fingerprint: computing("a")}
	in.gate.Machine.Engines = make([]config.Engine, 1)
	first := in.revisionOf("v1")
	assert.Equal(t, "@v1", first)
	in.fingerprint = computing("b")
	assert.False(t, fleet.Continues(first, in.revisionOf("v1")))
	assert.False(t, fleet.Continues(in.revisionOf("v1"), first))
}
