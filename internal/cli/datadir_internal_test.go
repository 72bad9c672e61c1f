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
	dir := routerDataDir("", router)
	assert.DirExists(t, dir)
	assert.Equal(t, dir, routerDataDir("", site.Identity(pki.Router, "a")))
	assert.NotEqual(t, dir, routerDataDir("", site.Identity(pki.Router, "b")))
	assert.NotEqual(t, dir, routerDataDir("", pkitest.New(t).Identity(pki.Router, "a")))
	assert.Equal(t, "given", routerDataDir("given", router))

	t.Setenv("STATE_DIRECTORY", os.DevNull)
	assert.Empty(t, routerDataDir("", router))
}
