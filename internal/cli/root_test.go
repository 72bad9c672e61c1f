package cli

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestASignalIsCalledAnInterruption(t *testing.T) {
	assert.Equal(t, "starting routers: interrupted", explain(fmt.Errorf("starting routers: %w", context.Canceled)))
}
