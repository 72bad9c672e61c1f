package virtual

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/lab/fitted"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

func TestKeysAreClaimedInARunWithNoFault(t *testing.T) {
	s, err := scenario.Load("larkspur-peak")
	require.NoError(t, err)
	s, err = s.Scaled(0.01)
	require.NoError(t, err)
	s.DurationS, s.Events = 2, nil
	run, err := record.Describe(s)
	require.NoError(t, err)
	profiles, err := fitted.Profiles(s.Engines)
	require.NoError(t, err)
	arrivals, err := traffic.Open(s)
	require.NoError(t, err)
	defer arrivals.Close()

	w := newWorld(s, run, profiles, Policy{}.withDefaults(), record.Tee{}, arrivals)
	require.NoError(t, w.play(t.Context()))
	require.NotEmpty(t, w.spareRequests)
	for _, r := range w.spareRequests {
		require.Len(t, r.memos, attempt.RegistrarCount)
		for _, kept := range r.memos {
			assert.NotNil(t, kept.Pointer)
		}
	}
}
