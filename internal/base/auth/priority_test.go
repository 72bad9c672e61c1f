package auth_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
)

func TestAKeyStandsOnlyBelowPrioritiesThatSomeKeyHas(t *testing.T) {
	standings := func(priorities ...auth.Priority) (ranks []uint8, shared []bool) {
		operator, _ := auth.NewKey("operator", auth.Command)
		keys, secrets := []auth.Key{operator}, []string{}
		for n, priority := range priorities {
			key, secret := auth.NewKey(string(rune('a'+n)), auth.Chat)
			key.Priority = priority
			keys, secrets = append(keys, key), append(secrets, secret)
		}
		ring, err := auth.New(keys...)
		require.NoError(t, err)
		for _, secret := range secrets {
			standing := ring.Find(secret).Standing()
			ranks, shared = append(ranks, standing.Rank), append(shared, standing.Among != 0)
		}
		return ranks, shared
	}
	ranks, shared := standings(auth.Low)
	assert.Equal(t, []uint8{0}, ranks)
	assert.Equal(t, []bool{false}, shared)
	ranks, shared = standings("", auth.Normal, "LOW", auth.High)
	assert.Equal(t, []uint8{1, 1, 2, 0}, ranks)
	assert.Equal(t, []bool{true, true, false, false}, shared)

	key, _ := auth.NewKey("a", auth.Chat)
	key.Priority = "urgent"
	_, err := auth.New(key)
	assert.ErrorContains(t, err, "use high, normal or low")
}
