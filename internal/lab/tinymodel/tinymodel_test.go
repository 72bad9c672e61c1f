package tinymodel_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
)

// That llama.cpp loads the file and recites the cycle is tested in e2e.
func TestTheModelIsTheSameEveryTime(t *testing.T) {
	var first, second bytes.Buffer
	require.NoError(t, tinymodel.Write(&first))
	require.NoError(t, tinymodel.Write(&second))
	assert.Equal(t, "GGUF", first.String()[:4])
	assert.True(t, bytes.Equal(first.Bytes(), second.Bytes()))
}

func TestEachCharacterHasOneSuccessor(t *testing.T) {
	seen := map[rune]bool{}
	for _, character := range tinymodel.Cycle {
		assert.False(t, seen[character], "%q", character)
		seen[character] = true
	}
	assert.Equal(t, tinymodel.Cycle+"ab", tinymodel.Recite(len(seen)+2))
}
