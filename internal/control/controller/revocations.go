package controller

import (
	"context"
	"errors"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
	"github.com/ebbgate/ebbgate/internal/control/peering"
)

// These are real times. A peer that refuses the call is asked seldom, since a refusal sends the next lease
// looking for its leader.
const revocationsPeriod, refusedPeriod = 2 * time.Second, time.Minute

// shareRevocations answers other sites from the revoker, and gives it their lists.
func (p *peers) shareRevocations(revoker *enrol.Revoker) {
	p.revoker = revoker
	peering.Revoked.Handle(p.server, func(context.Context, config.Peer, struct{}) (pki.Revocations, error) {
		if p.site.current() == nil {
			return nil, peering.ErrNotLeader
		}
		return revoker.ForPeers(), nil
	})
}

// followRevocations keeps a peer's list of revoked tokens up to date, until ctx ends.
func (p *peers) followRevocations(ctx context.Context, client *peering.Client) {
	for period := time.Duration(0); clock.Wait(ctx, period); {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		listed, err := peering.Revoked.Do(asking, client, struct{}{})
		cancel()
		period = revocationsPeriod
		if err == nil {
			p.revoker.FromPeer(client.Peer.Name, listed)
		} else if _, refused := errors.AsType[peering.RefusedError](err); refused {
			period = refusedPeriod
		}
	}
}
