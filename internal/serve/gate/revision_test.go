package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestAGatesRevisionNamesOnlyTheWeightsThatItFirstFound(t *testing.T) {
	in := &instance{gate: &Gate{Options: Options{Revision: "v1"}}}
	assert.Equal(t, "v1", in.running("aaaa"))
	assert.Equal(t, "v1", in.running("aaaa@1111"), "it has only said more of itself")
	assert.False(t, fleet.Continues("v1", in.running("bbbb@1111")))
	assert.False(t, fleet.Continues("v1", in.running("aaaa@2222")))
	assert.Equal(t, "v1", in.running("aaaa@1111"))
}
