package cli

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

func TestARouterSeeksTheKeyTableAtControllersThatAReloadAdds(t *testing.T) {
	site, path := config.Default(), filepath.Join(t.TempDir(), config.FileName)
	site.Models = config.Models{"large": {"big"}}
	addControllers := func(names ...string) {
		for _, name := range names {
			host := name + ".invalid"
			site.Controllers = append(site.Controllers, config.Controller{Name: name, Raft: host + ":1", Feed: host + ":2", URL: "https://" + host})
		}
		require.NoError(t, site.Write(path, "test"))
	}
	addControllers("c0")
	n, err := node.Open(node.Flags{Name: "r", ConfigPath: path, LogLevel: "error"})
	require.NoError(t, err)
	var dialled sync.Map
	table := keygroup.NewClient(keygroup.ClientOptions{
		Addresses: site.VoterFeeds(), Clock: n.Clock, Log: n.Log,
		Dial: func(_ context.Context, address string) (net.Conn, error) {
			dialled.Store(address, true)
			return nil, net.ErrClosed
		},
	})
	rt := router.New(router.Options{
		Identity: pkitest.New(t).Identity(pki.Router, "r"), Dialer: n.Dialer, Classes: n.Config.ClassTable(), Clock: n.Clock, Log: n.Log, Metrics: n.Metrics,
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { table.Run(t.Context()) })
	running.Go(func() { reloadRouter(n, rt, table)(t.Context()) })

	addControllers("c1", "c2")
	require.Eventually(t, func() bool {
		_, sought := dialled.Load("c2.invalid:2")
		return sought
	}, 30*time.Second, 10*time.Millisecond)
}
