package command

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestEveryScheduledCommandStartsWithNoController(t *testing.T) {
	const commands = 48 // a day of half hours
	s := newSite(t)
	for i := range commands {
		s.submit(0, cut(fmt.Sprint("c", i), 500, 600, from(float64(100+1800*i))))
	}
	_, starts := s.foresee(0)
	require.NotEmpty(t, starts)
	knownbug.Expect(t, "D9", func(t knownbug.T) { assert.Len(t, starts, commands) })
}
