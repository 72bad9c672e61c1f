package controller

import (
	"context"
	"fmt"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func newEnrolment(n *node.Node, keys *auth.Keyring, server *api.Server) *enrol.Server {
	return &enrol.Server{Identity: n.Identity, Keys: keys, Log: n.Log, Claim: func(ctx context.Context, gate pki.Application) error {
		if _, _, unlisted := Addresses(n.Config, gate.Name); unlisted == nil {
			return enrol.FinalError(fmt.Sprintf("%s is a controller's name", gate.Name))
		}
		err := server.ClaimName(ctx, gate)
		if api.IsRetired(err) {
			return enrol.FinalError(err.Error())
		}
		return err
	}}
}

// Claim implements api.Site.
func (s *site) Claim(gate pki.Application) error {
	if last := s.planned(); last != nil {
		return last.lead.Claim(gate)
	}
	return ledger.ErrNotLeader
}

// Nodes implements api.Site.
func (s *site) Nodes() []report.Node {
	nodes := []report.Node{{Name: s.name, About: s.about()}}
	if last := s.planned(); last != nil {
		nodes = append(nodes, last.lead.Nodes()...)
	}
	return nodes
}

// Keepers implements api.Site.
func (s *site) Keepers(gates []string) ([]string, bool) {
	if last := s.planned(); last != nil {
		return last.lead.Keepers(gates), true
	}
	return nil, false
}

// silentRelays warns of the config's relays that are not heard.
func (s *site) silentRelays() error {
	last := s.current()
	if last == nil {
		return nil
	}
	var relays []string
	for _, relay := range s.config.Relays {
		relays = append(relays, relay.Name)
	}
	if silent := last.lead.SilentRelays(relays); len(silent) > 0 {
		return fmt.Errorf("relays are silent, so their nodes load the other controllers: %s", strings.Join(silent, ", "))
	}
	return nil
}
