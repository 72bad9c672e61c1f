package knownbug_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// spy keeps what a test would have been told.
type spy struct {
	testing.TB
	errors, logs string
}

func (s *spy) Errorf(format string, args ...any) { s.errors += fmt.Sprintf(format, args...) }
func (s *spy) Logf(format string, args ...any)   { s.logs += fmt.Sprintf(format, args...) }

func TestABugThatShowsIsLoggedAndOneThatHasGoneIsReported(t *testing.T) {
	shown, gone := &spy{TB: t}, &spy{TB: t}
	knownbug.Expect(shown, "X1", func(t knownbug.T) { require.Fail(t, "the wrong answer") })
	knownbug.Expect(gone, "X2", func(knownbug.T) {})

	assert.Empty(t, shown.errors)
	assert.Contains(t, shown.logs, "the wrong answer")
	assert.Contains(t, gone.errors, "X2 no longer shows")
}
