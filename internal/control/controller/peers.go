package controller

import (
	"context"
	"net"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/peering"
	"github.com/ebbgate/ebbgate/internal/core/membership"
)

// peers is a controller's dealings with other sites.
type peers struct {
	node   *node.Node
	site   *site
	server *peering.Server
}

func newPeers(n *node.Node, s *site) *peers {
	p := &peers{node: n, site: s, server: &peering.Server{Identity: n.Identity, Config: n.Current, Log: n.Log}}
	peering.Routers.Handle(p.server, p.listRouters)
	return p
}

// run serves other sites on the listener, unless that is nil, until ctx ends.
func (p *peers) run(ctx context.Context, listener net.Listener) {
	if listener != nil {
		p.server.Serve(ctx, listener)
	}
}

func (p *peers) listRouters(context.Context, config.Peer, struct{}) (addresses []string, err error) {
	if p.site.current() == nil {
		return nil, peering.ErrNotLeader
	}
	for _, node := range p.site.Nodes() {
		if node.Router && node.PeerAddress != "" && node.SilentS < membership.LiveS {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	return addresses, nil
}
