package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestAnAnswerContinuesOnlyOnItsOwnWeights(t *testing.T) {
	for _, test := range []struct {
		begun, next [2]string
		continues   bool
	}{
		{[2]string{"v1", "a"}, [2]string{"v1", "a"}, true},
		{[2]string{"v1", "a"}, [2]string{"v1", "b"}, false},
		{[2]string{"v1", "a"}, [2]string{"v1", "ab"}, false},
		{[2]string{"v1", "a"}, [2]string{"v2", "a"}, false},
		{[2]string{"v1", "a"}, [2]string{"v1", ""}, false},
		{[2]string{"v1", ""}, [2]string{"v1", "a"}, true},
		{[2]string{"v1", ""}, [2]string{"v10", "a"}, false},
		{[2]string{"", ""}, [2]string{"", "a"}, true},
		{[2]string{"", ""}, [2]string{"v1", ""}, false},
	} {
		begun, next := fleet.Revision(test.begun[0], test.begun[1]), fleet.Revision(test.next[0], test.next[1])
		assert.Equal(t, test.continues, fleet.Continues(begun, next), "%q to %q", begun, next)
	}
}
