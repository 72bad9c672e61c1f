package cli

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/serve/gate"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

func reloadRouter(n *node.Node, rt *router.Router, table *keygroup.Client) func(context.Context) {
	return func(ctx context.Context) {
		n.WatchConfig(ctx, node.Reloader{
			Apply: func(next *config.Config) error {
				rt.SetClasses(next.ClassTable())
				table.SetAddresses(n.FeedsOr(next.VoterFeeds()))
				return nil
			},
			Fixed: func(c *config.Config) config.Config {
				fixed := c.Membership()
				fixed.Credentials = c.Credentials
				fixed.PublicTLS = c.PublicTLS
				fixed.AllowedOrigins = c.AllowedOrigins
				return fixed
			},
		})
	}
}

func reloadGate(n *node.Node, g *gate.Gate, machineType string) func(context.Context) {
	inUse := newProfileWatch(g.Machine.Engines)
	n.Warn(inUse.problems)
	return func(ctx context.Context) {
		go n.Clock.Every(ctx, n.Clock.Seconds(profileLookPeriod), inUse.look)
		n.WatchConfig(ctx, node.Reloader{
			Apply: func(next *config.Config) error {
				if _, err := next.Gate(n.Name, machineType); err != nil {
					return err
				}
				return g.SetClasses(next.ClassTable())
			},
			Fixed: func(c *config.Config) config.Config {
				fixed := c.Membership()
				own, _ := c.Gate(n.Name, machineType) // Apply has checked
				fixed.JoinTokens = c.JoinTokens
				fixed.Gates = map[string]config.Gate{n.Name: {Machine: own}}
				fixed.Models = config.Models{}
				for _, engine := range g.Machine.Engines {
					fixed.Models[engine.Pool] = c.Models[engine.Pool]
				}
				return fixed
			},
		})
	}
}
