package reach_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestASilentGateIsLeftInTimeWhenItAndItsRouterAreShortOfCPU(t *testing.T) {
	var link reach.Liveness
	var shared reach.SharedFailure
	link.Tick(reach.Traffic{AwakeTicks: 1, Busy: true, Heard: true, Strained: true, PeerStrained: true}, &shared)
	for !link.Overdue(&shared, 0) {
		require.Less(t, link.SilentS(), 60.0)
		link.Tick(reach.Traffic{AwakeTicks: 1, Busy: true, Strained: true}, &shared)
	}
	knownbug.Expect(t, "T6", func(t knownbug.T) { assert.Less(t, link.SilentS(), fleet.RecoveryGapS) })
}
