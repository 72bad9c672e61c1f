package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// It may be cut off or killed at any time, and then leaves the roster by its last word.
func TestAGateThatHasNotHandedOverMayHaveAnyKey(t *testing.T) {
	g := new(Gate)
	g.draining.Store(true)
	assert.Equal(t, attempt.AnyUnpassed, g.About(report.About{}).Unpassed)
	g.unpassed.Store(new(""))
	assert.Empty(t, g.About(report.About{}).Unpassed)
}
