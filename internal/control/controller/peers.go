package controller

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
	"github.com/ebbgate/ebbgate/internal/control/peering"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// askTimeout, in real time, leaves most of a lease's term in which to find the successor of a leader that has fallen silent.
const askTimeout = 1200 * time.Millisecond

// portsPeriodS is how often the routers are searched for a port for peers. A site may have thousands of nodes.
const portsPeriodS = 1.0

// peers holds a controller's connections to other sites. Every controller answers them, but only the one that plans asks
// them for room.
type peers struct {
	node    *node.Node
	site    *site
	server  *peering.Server
	revoker *enrol.Revoker

	// portless is set while routers report to this leader, and none of them listens for other sites.
	portless atomic.Bool

	mu      sync.Mutex
	clients map[string]*peering.Client
	// failing has the peers whose last ask failed, while this controller plans.
	failing map[string]failure
	// mismatches has the lease.Grant.Mismatch of each peer's last answer.
	mismatches map[string]string
}

// failure is the last of a run of failed asks, the first of which was sent at sinceS.
type failure struct {
	error
	sinceS float64
}

func newPeers(n *node.Node, s *site) *peers {
	p := &peers{
		node: n, site: s, server: &peering.Server{Identity: n.Identity, Config: n.Current, Log: n.Log},
		clients: map[string]*peering.Client{}, failing: map[string]failure{}, mismatches: map[string]string{},
	}
	peering.Routers.Handle(p.server, p.listRouters)
	peering.Lease.Handle(p.server, p.grant)
	return p
}

// run asks other sites for room, and serves them on the listener unless that is nil, until ctx ends.
func (p *peers) run(ctx context.Context, listener net.Listener) {
	var running sync.WaitGroup
	defer running.Wait()
	if listener != nil {
		running.Go(func() { p.server.Serve(ctx, listener) })
	}
	running.Go(func() { peering.EachPeer(ctx, p.node.Identity, p.node.Dialer, p.node.Current, p.keep) })
	running.Go(func() {
		p.node.Clock.Every(ctx, portsPeriodS, func() {
			addresses, live := p.routers()
			p.portless.Store(live > 0 && addresses == nil)
		})
	})
	p.node.Clock.Every(ctx, lease.RenewS, func() {
		p.site.mu.Lock()
		asks := p.site.loop.Asks(p.node.Clock.NowS())
		p.site.mu.Unlock()
		if len(asks) == 0 {
			p.mu.Lock()
			clear(p.failing)
			clear(p.mismatches)
			p.mu.Unlock()
		}
		for _, ask := range asks {
			running.Go(func() { p.ask(ctx, ask) })
		}
	})
}

func (p *peers) keep(ctx context.Context, client *peering.Client) {
	p.mu.Lock()
	p.clients[client.Peer.Name] = client
	p.mu.Unlock()
	p.followRevocations(ctx, client)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.clients, client.Peer.Name)
	delete(p.failing, client.Peer.Name)
	delete(p.mismatches, client.Peer.Name)
}

// client returns the way to a peer's leader, or nil if the config has no such peer.
func (p *peers) client(name string) *peering.Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.clients[name]
}

func (p *peers) ask(ctx context.Context, ask lease.Ask) {
	client := p.client(ask.To)
	if client == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	grant, err := peering.Lease.Do(ctx, client, ask)
	if err == nil {
		p.site.mu.Lock()
		p.site.loop.Granted(p.node.Clock.NowS(), ask.To, &grant)
		p.site.mu.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(p.mismatches, ask.To); grant.Mismatch != "" && p.clients[ask.To] == client {
		p.mismatches[ask.To] = grant.Mismatch
	}
	was, failed := p.failing[ask.To]
	switch {
	case err == nil || p.clients[ask.To] != client:
		delete(p.failing, ask.To)
	case failed:
		p.failing[ask.To] = failure{err, was.sinceS}
	default:
		p.failing[ask.To] = failure{err, ask.SentS}
		p.node.Log.Info("a peer gave no lease", "peer", ask.To, "error", err)
	}
}

func (p *peers) grant(_ context.Context, from config.Peer, ask lease.Ask) (lease.Grant, error) {
	if p.portless.Load() {
		return lease.Grant{}, errors.New("none of its routers takes other sites' requests: start them with --peer-listen")
	}
	p.site.mu.Lock()
	defer p.site.mu.Unlock()
	grant, leads := p.site.loop.Asked(p.node.Clock.NowS(), from.Name, &ask)
	if !leads {
		return grant, peering.ErrNotLeader
	}
	return grant, nil
}

func (p *peers) listRouters(context.Context, config.Peer, struct{}) (addresses []string, err error) {
	if p.site.current() == nil {
		return nil, peering.ErrNotLeader
	}
	addresses, _ = p.routers()
	return addresses, nil
}

// routers counts the live routers, and lists the addresses at which they take other sites' requests. It returns none
// unless this controller plans, and the site has peers.
func (p *peers) routers() (addresses []string, live int) {
	if len(p.node.Current().Peers) == 0 || p.site.current() == nil {
		return nil, 0
	}
	for _, node := range p.site.Nodes() {
		if node.Router && node.SilentS < membership.LiveS {
			if live++; node.PeerAddress != "" {
				addresses = append(addresses, node.PeerAddress)
			}
		}
	}
	return addresses, live
}

// troubles maps each peer that gives no lease to the reason. It leaves out failures that may pass by themselves, until
// they outlast a lease.
func (p *peers) troubles() map[string]error {
	p.mu.Lock()
	defer p.mu.Unlock()
	troubles := map[string]error{}
	for name, failed := range p.failing {
		if _, refused := errors.AsType[peering.RefusedError](failed.error); refused || p.node.Clock.NowS()-failed.sinceS > lease.TermS {
			troubles[name] = failed.error
		}
	}
	return troubles
}

// problems has a line for each peer that takes less work than it could, for a reason that an operator must look into.
func (p *peers) problems() (lines []string) {
	for name, trouble := range p.troubles() {
		lines = append(lines, fmt.Sprintf("no work can be sent to %s: %v", name, trouble))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, mismatch := range p.mismatches {
		lines = append(lines, fmt.Sprintf("a pool's work cannot be sent to %s: %.500s", name, mismatch))
	}
	slices.Sort(lines)
	return lines
}

// warning joins the problems into one warning for status.
func (p *peers) warning() error {
	if lines := p.problems(); lines != nil {
		return errors.New(strings.Join(lines, "; "))
	}
	return nil
}

// explained copies the planner's statuses, and adds why a peer's leader does not answer, which the planner cannot know.
func (p *peers) explained(statuses []planner.PeerStatus) []planner.PeerStatus {
	statuses, troubles := slices.Clone(statuses), p.troubles()
	for at, status := range statuses {
		if trouble := troubles[status.Site]; trouble != nil && status.Reason != "" {
			statuses[at].Reason = trouble.Error()
		}
	}
	return statuses
}
