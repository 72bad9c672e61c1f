package pki_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

func TestAnAuthorityIsUnusedOnlyOnceAndNeverInACopy(t *testing.T) {
	original, freshHost := t.TempDir(), t.TempDir()
	_, err := pki.CreateAuthority(original)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(freshHost, os.DirFS(original)))
	assert.True(t, pki.ClaimFirstUse(original))
	assert.False(t, pki.ClaimFirstUse(original))
	assert.False(t, pki.ClaimFirstUse(freshHost))
}
