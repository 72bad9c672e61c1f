package auth_test

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
)

func TestAKeysWaitIsCheckedAndKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.yaml")
	write := func(role auth.Role, mayWaitS float64) error {
		key, _ := auth.NewKey("jobs", role)
		key.MayWaitS = mayWaitS
		return auth.EditFile(path, func([]auth.Key) ([]auth.Key, error) { return []auth.Key{key}, nil })
	}
	require.NoError(t, write(auth.Chat, 90.5))
	for _, bad := range []float64{-1, 86401, math.NaN(), math.Inf(1)} {
		require.ErrorContains(t, write(auth.Chat, bad), "may_wait_s must be from 0 to 86400")
	}
	require.ErrorContains(t, write(auth.View, 1), "only to the chat role")
	keys, err := auth.ReadFile(path)
	require.NoError(t, err)
	assert.InDelta(t, 90.5, keys[0].MayWaitS, 0)
}
