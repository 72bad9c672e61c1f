package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseIndexes(t *testing.T) {
	indexes, err := parseIndexes("0-2, 8")
	require.NoError(t, err)
	assert.Equal(t, []int{0, 1, 2, 8}, indexes)
	for _, bad := range []string{"x", "-1", "3-1", "1-", "0-2000000000"} {
		_, err := parseIndexes(bad)
		assert.Error(t, err, bad)
	}
}
