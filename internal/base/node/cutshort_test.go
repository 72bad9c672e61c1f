package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

// savedConfig is a small config as Ebbgate itself writes it, with more settings if given.
func savedConfig(t *testing.T, more string) (path string, text []byte) {
	t.Helper()
	const site = `format: 1
controllers:
  - {name: c1, raft: "c1:7001", feed: "c1:7002", url: "http://c1:7000"}
models: {large: [big], small: [tiny]}
`
	path = filepath.Join(t.TempDir(), config.FileName)
	c, err := config.Read(path, bytes.NewBufferString(site+more))
	require.NoError(t, err)
	require.NoError(t, c.Write(path, "A site."))
	text, err = os.ReadFile(path)
	require.NoError(t, err)
	return path, text
}

func TestAConfigThatStopsInsideANewLastSettingIsNotTakenUp(t *testing.T) {
	path, text := savedConfig(t, "")
	loaded, err := config.Load(path)
	require.NoError(t, err)
	file := newConfigFile(path, loaded)
	require.NoError(t, os.WriteFile(path, append(text, "commitment_kw: 12"...), 0o600)) // of 1200
	require.True(t, file.reread())
	_, err = file.load()
	assert.Error(t, err)
}

func TestANodeDoesNotStartOnTheFirstPartOfAConfig(t *testing.T) {
	path, text := savedConfig(t, "commitment_kw: 1200\n")
	require.Contains(t, string(text), "1200")
	var takenBytes []int
	for size := range bytes.Index(text, []byte("1200")) + len("120") + 1 {
		require.NoError(t, os.WriteFile(path, text[:size], 0o600))
		if _, err := config.Load(path); err == nil {
			takenBytes = append(takenBytes, size)
		}
	}
	assert.Empty(t, takenBytes)
}

func TestSettingsMayBeAddedAfterAConfigsLastLine(t *testing.T) {
	path, text := savedConfig(t, "")
	require.NoError(t, os.WriteFile(path, append(text, "commitment_kw: 1200"...), 0o600))
	_, err := config.Load(path)
	assert.NoError(t, err)
}
