package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSpansWithoutOthers(t *testing.T) {
	spans := Spans{{0, 10}, {20, 30}, {40, 50}}
	assert.Equal(t, spans, spans.Without(nil))
	assert.Empty(t, spans.Without(spans))
	assert.Equal(t, Spans{{0, 1}, {4, 7}, {23, 30}}, spans.Without(Spans{{2, 3}, {8, 22}, {35, 60}}))
}
