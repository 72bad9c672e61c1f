package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

func TestAReplacedProfileAsksForARestart(t *testing.T) {
	text, err := os.ReadFile("../../profiles/larkspur-large.yaml")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "large.yaml")
	require.NoError(t, os.WriteFile(path, text, 0o600))
	w := newProfileWatch([]config.Engine{{Profile: path}, {Profile: path}, {Profile: "larkspur-small"}})
	problemsWith := func(text []byte) []string {
		require.NoError(t, os.WriteFile(path, text, 0o600))
		w.look()
		return w.problems()
	}
	assert.Equal(t, []string{"needs a restart to take up the change to the profile large.yaml"},
		problemsWith(regexp.MustCompile(`idle_w: [\d.]+`).ReplaceAll(text, []byte("idle_w: 900"))))
	assert.Len(t, problemsWith([]byte("name: [")), 1)
	assert.Empty(t, problemsWith(text))
}
