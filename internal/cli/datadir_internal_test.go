package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
)

func TestARouterKeepsItsPlanByDefaultAndApartFromOtherSites(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	site := pkitest.New(t)
	router := site.Identity(pki.Router, "a")
	dirOf := func(given string, identity *pki.Identity) string {
		dir, err := routerDataDir(given, identity)
		assert.Equal(t, dir == "", err != nil, "it says why there is none")
		return dir
	}
	dir := dirOf("", router)
	assert.DirExists(t, dir)
	assert.Equal(t, dir, dirOf("", site.Identity(pki.Router, "a")))
	assert.NotEqual(t, dir, dirOf("", site.Identity(pki.Router, "b")))
	assert.NotEqual(t, dir, dirOf("", pkitest.New(t).Identity(pki.Router, "a")))
	assert.Equal(t, "given", dirOf("given", router))

	t.Setenv("STATE_DIRECTORY", os.DevNull)
	assert.Empty(t, dirOf("", router))
}
