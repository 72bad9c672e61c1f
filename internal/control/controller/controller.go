// Package controller is the controller process. It joins the ledger of commands,
// the control API, the feed, the meter and the planner, and plans while it leads.
package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/dashboard"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// diskProbePeriod is real time, since disks do not follow the site's clock.
const diskProbePeriod = 4 * time.Second

// Listeners are plain TCP listeners, which Run closes. A relay has no Raft, and only a voter with a peer address has Peer.
type Listeners struct {
	HTTP, Feed, Raft, Peer net.Listener
}

// Close closes the listeners that are open.
func (l Listeners) Close() {
	for _, listener := range []net.Listener{l.HTTP, l.Feed, l.Raft, l.Peer} {
		if listener != nil {
			listener.Close()
		}
	}
}

// Addresses returns where the config says that the named controller listens. A relay has no Raft address.
func Addresses(site *config.Config, name string) (feedAddress, raftAddress string, err error) {
	if relay, isRelay := site.Relay(name); isRelay {
		return relay.Feed, "", nil
	}
	own, err := site.Controller(name)
	return own.Feed, own.Raft, err
}

// Run is a controller, or a relay if the config lists it as one, until ctx ends.
// A leader then hands over before it stops serving, so that plans do not pause for an election.
func Run(ctx context.Context, n *node.Node, dataDir string, listeners Listeners) error {
	defer listeners.Close()
	if n.Identity.Role == pki.Relay {
		return runRelay(ctx, n, listeners)
	}
	if dataDir == "" {
		return errors.New("a voting controller needs --data-dir, on a disk that keeps its contents across restarts")
	}
	keys, err := n.OpenKeys()
	if err != nil {
		return err
	}
	meters, err := openMeters(n.Config)
	if err != nil {
		return err
	}
	commands, err := openLedger(n, dataDir, listeners.Raft)
	if err != nil {
		return err
	}
	revoker := enrol.NewRevoker(n.Identity, keys, filepath.Join(dataDir, "join-tokens.json"), n.Log)
	hub := newHub(n, filepath.Join(dataDir, "feed"), nil)
	hub.Revoked, hub.ToldRevoked = revoker.FromLeader, revoker.FromNode
	hub.Restored = func() (restored bool) {
		commands.View(func(s *command.State) { restored = s.Restored != "" })
		return restored
	}
	site := newSite(n, hub, commands, settingsOf(n.Config))
	server := api.New(api.Config{
		Removed: func(pool fleet.Pool) bool { return n.Current().Models[pool] == nil },
		Ledger:  commands, Site: site, Timelines: site, Peers: site.peers, Keys: keys, Clock: n.Clock, Log: n.Log,
		EnergyPrice: func() *config.EnergyPrice { return n.Current().EnergyPrice }, SlowMachines: site.slowMachines,
	})
	n.Metrics.MustRegister(site.healthMetrics(server))
	site.recorder, hub.Enrol = server, newEnrolment(n, keys, revoker, server).Serve
	site.peers.takeCommands(server)
	site.peers.shareRevocations(revoker)
	n.Warn(func() []string {
		if err := commands.Unarchived(); err != nil {
			return []string{err.Error()}
		}
		return nil
	})
	server.Warn(commands.Damage)
	server.Warn(site.duplicates)
	server.Warn(site.silentRelays)
	rests := newRests(n, site)
	server.Warn(rests.warning)
	server.Warn(func() error { return n.Current().CheckRoster(site.Roster()) })
	runGrid, err := gridLink(n, commands, server)
	if err != nil {
		return errors.Join(err, commands.Close())
	}
	dashboard.Register(n.Mux, dashboard.Config{
		Site: site, Server: server, Ledger: commands, Controllers: n.Config.Controllers,
	})
	table := newKeyTable(n, dataDir, commands)
	hub.Keys, site.keysStand = table.Serve, table.Stands
	server.Warn(table.Warning)
	server.Warn(site.peers.warning)
	// Kubernetes asks this before it stops the pod.
	n.Mux.HandleFunc("GET /spared", func(_ http.ResponseWriter, r *http.Request) {
		asking, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		commands.AwaitSpared(asking)
	})
	n.Ready(commands.Ready)
	n.Ready(site.ready)
	n.Ready(table.Ready)

	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	running.Go(func() { hub.Serve(serving, listeners.Feed) })
	running.Go(func() { site.run(serving) })
	running.Go(func() { server.Run(serving) })
	running.Go(func() { site.peers.run(serving, listeners.Peer) })
	running.Go(func() { runGrid(serving) })
	running.Go(func() { rests.run(serving) })
	running.Go(func() { n.WatchConfig(serving, site.reloader()) })
	running.Go(func() { keys.Watch(serving, n.Log) })
	running.Go(func() { revoker.Run(serving) })
	for feed, meter := range meters {
		running.Go(func() { site.readMeter(serving, n, feed, meter) })
	}
	stopTable := runKeyTable(serving, table)
	// The ledger closes last: requests in flight need it, and the key table shares its port.
	err = n.ServeOn(ctx, listeners.HTTP)
	stopTable()
	err = errors.Join(err, commands.Close())
	stop()
	running.Wait()
	return err
}

func runRelay(ctx context.Context, n *node.Node, listeners Listeners) error {
	hub := newHub(n, "", n.Config.VoterFeeds())
	n.Ready(func() error { return plansFlow(hub, n.Clock.NowS()) })
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { n.WatchConfig(ctx, relayReloader) })
	running.Go(func() { hub.Serve(ctx, listeners.Feed) })
	return n.ServeOn(ctx, listeners.HTTP)
}

func plansFlow(hub *feed.Hub, nowS float64) error {
	if hub.View().Held.Stale(nowS) {
		return errors.New("no plans are arriving from a leader")
	}
	return nil
}

func newHub(n *node.Node, stateDir string, above []string) *feed.Hub {
	hub := feed.NewHub(feed.Options{
		Clock: n.Clock, Identity: n.Identity, Dialer: n.Dialer, Log: n.Log, StateDir: stateDir, Controllers: above, About: n.About,
	})
	n.Warn(hub.Problems)
	n.Metrics.MustRegister(hubMetrics(hub, n.Clock))
	return hub
}

func voters(site *config.Config) (names []string) {
	for _, member := range site.Controllers {
		names = append(names, member.Name)
	}
	return names
}

func openLedger(n *node.Node, dataDir string, listener net.Listener) (*ledger.Ledger, error) {
	commands, err := ledger.Open(ledger.Config{
		Name: n.Name, Members: voters(n.Config), Dir: dataDir, Clock: n.Clock, Boot: clock.Boot, Log: n.Log, ProbePeriod: diskProbePeriod,
		Listener: tls.NewListener(listener, n.Identity.ServerConfig(pki.Controller)),
		Dial: func(ctx context.Context, name string) (net.Conn, error) {
			member, err := n.Config.Controller(name)
			if err != nil {
				return nil, err
			}
			dialer := tls.Dialer{NetDialer: n.Dialer, Config: n.Identity.ClientConfig(pki.Controller, name)}
			return dialer.DialContext(ctx, "tcp", member.Raft)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	return commands, nil
}
