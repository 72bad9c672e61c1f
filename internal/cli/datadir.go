package cli

import (
	"cmp"
	"errors"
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

// gateDataDir need not exist. Gates may share it, since each keeps its files under its engines' addresses.
func gateDataDir(given string) string {
	return cmp.Or(given, defaultDataDir(), filepath.Join(os.TempDir(), "ebbgate"))
}

// routerDataDir is empty, with the reason, if none is given or can be made. The default is named for the site,
// since another site's plan would pass for one that the controllers have lost.
func routerDataDir(given string, identity *pki.Identity) (string, error) {
	if given != "" {
		return given, nil
	}
	if defaultDataDir() == "" {
		return "", errors.New("neither $STATE_DIRECTORY nor $HOME is set")
	}
	return nodeDir(filepath.Join(defaultDataDir(), "routers"), identity)
}

// nodeDir makes a directory in parent that no other node shares, even of another site.
func nodeDir(parent string, identity *pki.Identity) (string, error) {
	dir := filepath.Join(parent, identity.Site()+"-"+identity.Name)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	return dir, nil
}
