package contain_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/contain"
)

func TestAPanicIsContainedOnlyOnceItCanBeReported(t *testing.T) {
	parse := func() (failed bool) {
		defer contain.Panic(func() { failed = true })
		panic("a secret prompt")
	}
	assert.Panics(t, func() { parse() })

	var log strings.Builder
	contain.ReportTo(slog.New(slog.NewTextHandler(&log, nil)))
	defer contain.ReportTo(nil)
	before := contain.Count()
	assert.True(t, parse())
	assert.Equal(t, before+1, contain.Count())
	assert.Contains(t, log.String(), "contain_test.go")
	assert.NotContains(t, log.String(), "secret")
}
