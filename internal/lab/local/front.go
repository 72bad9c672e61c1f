package local

import (
	"context"
	"path/filepath"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/node"
)

// FrontRouter puts Options.Network between a router and the clients that go by the manifest, and returns its new URL.
func (c *Cluster) FrontRouter(ctx context.Context, index int) (string, error) {
	listener, err := node.Listen(ctx, "proxy", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	router := c.Routers[index]
	c.proxies.Go(func() {
		c.options.Network.Proxy(c.proxyCtx, listener, router.Name, strings.TrimPrefix(router.URL, "http://"))
	})
	router.frontURL = "http://" + listener.Addr().String()
	return router.frontURL, writeJSON(filepath.Join(c.Dir, ManifestFile), c.Manifest())
}
