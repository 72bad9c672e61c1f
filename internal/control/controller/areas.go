package controller

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/control/peering"
	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

var errNoPeer = errors.New("it is not among this site's peers")

// takeCommands serves the peers that have may_command, and the fleet's metrics.
func (p *peers) takeCommands(server *api.Server) {
	p.node.Metrics.MustRegister(collector(func(emit emitter) {
		if p.site.current() != nil {
			emit.gauge(peerProblemsDesc, float64(len(p.problems())))
			emit.gauge(areaShortfallDesc, 1000*server.AreaShortfallKW())
		}
	}))
	peering.Summary.Handle(p.server, func(ctx context.Context, _ config.Peer, _ struct{}) (area.Summary, error) {
		summary, err := server.Summary(ctx)
		return summary, forPeer(err)
	})
	peering.Deliver.Handle(p.server, func(ctx context.Context, from config.Peer, delivery command.Delivery) (struct{}, error) {
		return struct{}{}, forPeer(server.TakePart(ctx, fleet.Location{Site: from.Name, Area: from.Area}, delivery))
	})
	peering.Evidence.Handle(p.server, func(ctx context.Context, _ config.Peer, ask area.EvidenceAsk) ([]byte, error) {
		evidence, err := server.PartEvidence(ctx, ask)
		if err != nil {
			return nil, forPeer(err)
		}
		return json.Marshal(evidence)
	})
}

// forPeer turns each error that a change of leader can cause into ErrNotLeader, so that the calling site looks for the
// leader again.
func forPeer(err error) error {
	if errors.Is(err, ledger.ErrNotLeader) || errors.Is(err, ledger.ErrUnknown) {
		return peering.ErrNotLeader
	}
	return err
}

func (p *peers) Locations() (here fleet.Location, others []fleet.Location) {
	site := p.node.Current()
	return site.Location(), site.PeerLocations()
}

func (p *peers) Summary(ctx context.Context, site string) (area.Summary, error) {
	client := p.client(site)
	if client == nil {
		return area.Summary{}, errNoPeer
	}
	return peering.Summary.Do(ctx, client, struct{}{})
}

func (p *peers) Evidence(ctx context.Context, site string, ask area.EvidenceAsk) (evidence api.Evidence, err error) {
	client := p.client(site)
	if client == nil {
		return evidence, errNoPeer
	}
	text, err := peering.Evidence.Do(ctx, client, ask)
	if err == nil {
		err = json.Unmarshal(text, &evidence)
	}
	return evidence, err
}

func (p *peers) Deliver(ctx context.Context, delivery command.Delivery) error {
	client := p.client(delivery.Site)
	if client == nil {
		return errNoPeer
	}
	_, err := peering.Deliver.Do(ctx, client, delivery)
	return err
}
