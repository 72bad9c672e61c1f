package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// No host has the address to listen on, so a verb that did not refuse it would fail at once for another reason.
func TestEveryVerbThatTakesKeysRefusesToListenInTheClear(t *testing.T) {
	t.Setenv("EBBGATE_ALLOW_PLAIN_HTTP", "")
	other := httptest.NewTLSServer(http.NotFoundHandler())
	defer other.Close()
	dir := t.TempDir()
	_, problem, code := verb(t, "init --large-model m --controllers c0 --dir "+dir)
	require.Zero(t, code, problem)
	for name, text := range map[string]string{
		"secret":    "a secret that is long enough to be a token",
		"hook.yaml": "token_file: secret\nmachines: {a: {url: '" + other.URL + "', username: u, password_file: secret}}",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	site, data := " --config "+filepath.Join(dir, "ebbgate.yaml"), " --data-dir "+t.TempDir()
	for _, line := range []string{
		"router --name r0" + site + data,
		"controller --name c0" + site + data,
		"connect " + other.URL,
		"redfish-hook " + filepath.Join(dir, "hook.yaml") + data,
	} {
		_, problem, code := verb(t, line+" --listen 192.0.2.1:8080")
		assert.Equal(t, 1, code, line)
		assert.Contains(t, problem, "would travel in the clear", line)
	}
}
