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

	"github.com/ebbgate/ebbgate/internal/base/auth"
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

func TestInitAndJoinTokenMakeATokenForEachRole(t *testing.T) {
	dir := t.TempDir()
	execute := func(cmd *cobra.Command, args ...string) (string, error) {
		var out bytes.Buffer
		cmd.SetOut(&out)
		cmd.SetErr(io.Discard)
		cmd.SetArgs(args)
		err := cmd.ExecuteContext(t.Context())
		return out.String(), err
	}
	roleIn := func(environment string) auth.Role {
		keys, err := auth.Open(filepath.Join(dir, "credentials.yaml"))
		require.NoError(t, err)
		key := keys.Find(strings.TrimPrefix(strings.Fields(environment)[0], tokenVariable+"="))
		require.NotNil(t, key)
		return key.Role
	}
	_, err := execute(newInit(), "--dir", dir, "--controllers", "c0", "--large-model", "m", "--enrol")
	require.NoError(t, err)
	for file, role := range map[string]auth.Role{"join.env": auth.Join, "router-join.env": auth.JoinRouter} {
		environment, err := os.ReadFile(filepath.Join(dir, file))
		require.NoError(t, err)
		assert.Equal(t, role, roleIn(string(environment)))
	}
	path := filepath.Join(dir, config.FileName)
	environment, err := execute(newJoinToken(), "more", "--role", "router", "--config", path)
	require.NoError(t, err)
	assert.Equal(t, auth.JoinRouter, roleIn(environment))
	_, err = execute(newJoinToken(), "other", "--role", "controller", "--config", path)
	assert.ErrorContains(t, err, "use gate or router")
}
