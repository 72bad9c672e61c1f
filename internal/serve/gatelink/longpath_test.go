package gatelink

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestACompressedBodyMustGiveJustTheSizeThatWasDeclared(t *testing.T) {
	body := bytes.Repeat([]byte("a prompt "), 1<<20)
	packed := pack(body)
	whole, err := unpack(packed, len(body))
	require.NoError(t, err)
	assert.True(t, bytes.Equal(body, whole))
	for _, declared := range []int{0, len(packed), len(body) - 1, len(body) + 1} {
		_, err = unpack(packed, declared)
		require.ErrorIs(t, err, errMalformed)
	}
	_, err = unpack(packed[:len(packed)/2], len(body))
	require.ErrorIs(t, err, errMalformed)
}
