package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

func TestThePinIsPrintedWithNoNewToken(t *testing.T) {
	dir := t.TempDir()
	printed := func(cmd *cobra.Command, args ...string) string {
		var out bytes.Buffer
		cmd.SetOut(&out)
		cmd.SetErr(io.Discard)
		cmd.SetArgs(args)
		require.NoError(t, cmd.ExecuteContext(t.Context()))
		return out.String()
	}
	credentials := func() []byte {
		text, err := os.ReadFile(filepath.Join(dir, "credentials.yaml"))
		require.NoError(t, err)
		return text
	}
	printed(newInit(), "--dir", dir, "--controllers", "c0", "--large-model", "m")
	path := filepath.Join(dir, config.FileName)
	_, pinLine, _ := strings.Cut(printed(newJoinToken(), "gates", "--config", path), "\n")
	before := credentials()
	assert.Equal(t, pinLine, printed(newJoinToken(), "--pin-only", "--config", path))
	assert.Equal(t, before, credentials())
}
