package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCertsReplacesNoCertificateOfAnotherRole(t *testing.T) {
	dir := t.TempDir()
	site := " --config " + filepath.Join(dir, "ebbgate.yaml")
	for _, line := range []string{"init --large-model m --controllers a,b,c --dir " + dir, "certs controller a" + site} {
		_, problem, code := verb(t, line)
		require.Zero(t, code, problem)
	}
	_, problem, code := verb(t, "certs router r a"+site)
	assert.Equal(t, 1, code)
	assert.Contains(t, problem, "is the certificate of a controller")
	assert.NoFileExists(t, filepath.Join(dir, "certs", "r.pem"))
}
