package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFlagsLeadingZerosDoNotMakeItOctal(t *testing.T) {
	add, _, err := newRoot().Find([]string{"keys", "add"})
	require.NoError(t, err)
	for text, want := range map[string]int{"010": 10, "009": 9, "0": 0, "00": 0, "100": 100, "-010": -10} {
		require.NoError(t, add.ParseFlags([]string{"--max-concurrent=" + text}))
		got, err := add.Flags().GetInt("max-concurrent")
		require.NoError(t, err)
		assert.Equal(t, want, got, text)
	}
}
