package node

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestThreadsComeAtOnceAndGoSlowly(t *testing.T) {
	var th threadChooser
	assert.Equal(t, 1, th.threads(0.15, 8))
	assert.Equal(t, 8, th.threads(0.25, 8))
	for range 3 * calmLooks {
		assert.Equal(t, 8, th.threads(0.15, 8))
	}
	for range calmLooks - 1 {
		assert.Equal(t, 8, th.threads(0.05, 8))
	}
	assert.Equal(t, 1, th.threads(0.05, 8))
}
