//go:build long

package virtual_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestCallersKeysWaitForLongerThanTheTableKeepsAnAnswer(t *testing.T) {
	t.Parallel()
	s := withJobs(t, 2, 3600, "events: [{at_s: 40, curtail: {limit_kw: 1, for_s: 150}}]")
	s.Traffic.Rate = 10
	dir := t.TempDir()
	report, err := virtual.Run(t.Context(), s, virtual.Options{CallersKeyShare: 1, OutDir: dir})
	require.NoError(t, err)
	assert.Greater(t, report.Requests.LongestWaitS, float64(keytable.KeepS))
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
	assert.Zero(t, report.Requests.Doubled+report.Requests.Late)
	history, err := os.ReadFile(filepath.Join(dir, record.HistoryFile))
	require.NoError(t, err)
	assert.Zero(t, strings.Count(string(history), `"retries"`), "no router gave up on a key")
}
