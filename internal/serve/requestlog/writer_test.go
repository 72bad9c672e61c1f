package requestlog

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func flush(t *testing.T, w *Writer) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	w.Run(stopped, slog.New(slog.DiscardHandler))
}

func lines(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

func TestALogThatIsMovedStartsAgainWithAHeader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "requests.csv")
	w, err := Open(path)
	require.NoError(t, err)
	w.Add(Row{
		Time: time.Unix(60, 0), AtS: 60, RequestID: "a", KeyName: "shop", Class: "large", CommandID: "=1+1,2", OutputTokens: 3, Outcome: Completed,
		Late: true, Instance: "=c/0", Moves: []Move{{1, "engine_slow", "a/0", 2.5}, {2, "evicted", "b/0", 0}}, SearchS: 0.0001, MovingS: 0.25,
	})
	flush(t, w)
	require.NoError(t, os.Rename(path, path+".1"))
	w.Add(Row{RequestID: "b"})
	flush(t, w)

	old, current := lines(t, path+".1"), lines(t, path)
	assert.Equal(t, []string{
		strings.Join(Header, ","),
		`1,1970-01-01T00:01:00.000Z,60.000,a,shop,large,,,0,3,,,,"'=1+1,2",,0.000,completed,,0,,0,,0,,,1,1,0,,,,` +
			`,1,'=c/0,1.000 engine_slow a/0 x2.50; 2.000 evicted b/0,,,,0.250,,,,,,`,
	}, old)
	assert.Len(t, current, 2)
	assert.Equal(t, old[0], current[0])
}

func TestAFailingDiskLosesRowsAndCountsThem(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "logs")
	path := filepath.Join(dir, "requests.csv")
	_, err := Open(path)
	require.ErrorContains(t, err, path)

	require.NoError(t, os.Mkdir(dir, 0o700))
	w, err := Open(path)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(dir))
	for range maxQueuedRows + 5 {
		w.Add(Row{})
	}
	assert.EqualValues(t, 5, w.Dropped())
	flush(t, w)
	assert.EqualValues(t, maxQueuedRows+5, w.Dropped())
}
