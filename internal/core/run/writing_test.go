package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

var largeBatch = run.Work{MayPause: true, VectorBytes: 90 << 20}

func TestAnEngineMayStopToWriteALargeReplyButNotForGood(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		batch, bystander := r.start(largeBatch, nothing), r.start(run.Work{MayPause: true}, nothing)
		r.frozen, r.mute = true, true
		r.pass(health.CheckTimeoutS + 1)
		r.Probed(false)
		r.pass(2)
		assert.Equal(t, run.Prefilling, batch.State())
		assert.Equal(t, run.Prefilling, bystander.State())
		assert.False(t, r.wasOut)
		r.endsWithin(20, batch, fleet.CauseEngineSilent)
	})
}

func TestALargeReplyHidesNoDeadEngine(t *testing.T) {
	r := newRig(t, countsTokens)
	r.start(largeBatch, nothing)
	r.dead = true
	r.pass(1.5)
	assert.Equal(t, health.Down, r.Health())
}
