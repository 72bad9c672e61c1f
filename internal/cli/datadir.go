package cli

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// defaultDataDir is empty if the node has nowhere to write.
func defaultDataDir() string {
	dir, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	if cache, err := os.UserCacheDir(); dir == "" && err == nil {
		dir = filepath.Join(cache, "ebbgate")
	}
	return dir
}

// routerDataDir is empty if none is given or can be made. The default is named for the site,
// since another site's plan would pass for one that the controllers have lost.
func routerDataDir(given string, identity *pki.Identity) string {
	if given != "" || defaultDataDir() == "" {
		return given
	}
	dir := filepath.Join(defaultDataDir(), "routers", identity.Site()+"-"+identity.Name)
	if os.MkdirAll(dir, 0o700) != nil {
		return ""
	}
	return dir
}
