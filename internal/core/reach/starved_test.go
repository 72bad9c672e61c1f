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
	assert.Less(t, link.SilentS(), fleet.RecoveryGapS)
}

func TestAStarvedLinkIsKeptWhileOthersShowThatSilencesPass(t *testing.T) {
	for name, c := range map[string]struct {
		otherHeard func(tick int) bool
		wantS      float64
	}{
		"the other is prompt":           {func(int) bool { return true }, 2},
		"the other is silent too":       {func(tick int) bool { return tick < 600 }, 15},
		"the other keeps stalling":      {func(tick int) bool { return tick%10 == 0 }, 15},
		"the other has just stalled":    {func(tick int) bool { return tick < 585 || tick >= 595 }, 5.9},
		"the other stalled a while ago": {func(tick int) bool { return tick < 10 || tick >= 20 }, 2},
	} {
		var link, other reach.Liveness
		var shared reach.SharedFailure
		for tick := 0; !link.Overdue(&shared, 0); tick++ {
			for l, heard := range map[*reach.Liveness]bool{&link: tick < 600, &other: c.otherHeard(tick)} {
				l.Tick(reach.Traffic{AwakeTicks: 1, Busy: true, Heard: heard, Strained: true, PeerStrained: heard}, &shared)
			}
			shared.Tick(reach.Clear)
		}
		assert.InDelta(t, c.wantS, link.SilentS(), 0.2, name)
	}
}

func TestAFrozenRackIsLeftInTimeWhenItAndItsRouterAreShortOfCPU(t *testing.T) {
	var rack [3]reach.Liveness
	var shared reach.SharedFailure
	for tick := 0; !rack[0].Overdue(&shared, 0); tick++ {
		require.Less(t, tick, 600)
		for at := range rack {
			rack[at].Tick(reach.Traffic{AwakeTicks: 1, Busy: true, Heard: tick == 0, Strained: true, PeerStrained: tick == 0}, &shared)
		}
		shared.Tick(reach.Clear)
	}
	knownbug.Expect(t, "T6", func(t knownbug.T) { assert.Less(t, rack[0].SilentS(), fleet.RecoveryGapS) })
}
