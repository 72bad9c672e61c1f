package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// It may be cut off or killed at any time, and then leaves the roster by its last word.
func TestAGateThatHasNotHandedOverMayHaveAnyKey(t *testing.T) {
	g := new(Gate)
	g.draining.Store(true)
	assert.Equal(t, plan.AnyUnpassed, g.About(report.About{}).Unpassed)
	g.will.Store(&plan.Will{})
	assert.Empty(t, g.About(report.About{}).Unpassed)
}

func TestAWillNamesTheGatesThatAloneTookASeal(t *testing.T) {
	e := &estate{soleHeirs: map[string]bool{}}
	e.settle(bequest{legacy: &attempt.Legacy{Seal: &attempt.Seal{}}}, true, "sole")
	e.settle(bequest{legacy: &attempt.Legacy{Seal: &attempt.Seal{}}}, true, "")
	e.settle(bequest{legacy: &attempt.Legacy{}}, true, "took no seal")
	assert.Equal(t, attempt.PackHeirs([]string{"sole"}), e.will(true).Heirs)
	assert.Empty(t, e.will(false).Heirs, "it may have forgotten a seal")
}
