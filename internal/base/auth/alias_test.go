package auth_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
)

func TestOnlyASiteWithTheSameSecretKnowsAnAlias(t *testing.T) {
	key, _ := auth.NewKey("acme", auth.Chat)
	namesake, _ := auth.NewKey("acme", auth.Chat)
	assert.NotContains(t, key.Alias(), key.Name)
	assert.NotContains(t, key.SHA256, key.Alias())
	ring, err := auth.New(key)
	require.NoError(t, err)
	assert.Equal(t, "acme", ring.FindAlias(key.Alias()).Name)
	assert.Nil(t, ring.FindAlias(namesake.Alias()))
	assert.Nil(t, ring.Find(key.Alias()))
}
