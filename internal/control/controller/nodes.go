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
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// rosterLedger implements feed.Ledger.
type rosterLedger struct{ commands }

func (l rosterLedger) Membership() (record *membership.Record, epoch uint64) {
	l.View(func(s *command.State) { record, epoch = s.Membership, s.Epoch })
	return record, epoch
}

func (l rosterLedger) ChangeMembership(ctx context.Context, change *membership.Change) error {
	_, err := l.Apply(ctx, command.Entry{Membership: change})
	return err
}

func newEnrolment(n *node.Node, keys *auth.Keyring, revoker *enrol.Revoker, server *api.Server) *enrol.Server {
	return &enrol.Server{Identity: n.Identity, Keys: keys, Revoker: revoker, Log: n.Log, Claim: func(ctx context.Context, applicant pki.Application) error {
		if _, _, unlisted := Addresses(n.Config, applicant.Name); unlisted == nil {
			return enrol.FinalError(fmt.Sprintf("%s is a controller's name", applicant.Name))
		}
		err := server.ClaimName(ctx, applicant)
		if api.IsRetired(err) {
			return enrol.FinalError(err.Error())
		}
		return err
	}}
}

// Claim implements api.Site.
func (s *site) Claim(node pki.Application) error {
	last := s.planned()
	if last == nil {
		return ledger.ErrNotLeader
	}
	applicant := membership.Applicant{Role: membership.RoleGate, Name: node.Name, Token: node.Token, Key: string(node.Key)}
	if node.Role == pki.Router {
		applicant.Role = membership.RoleRouter
	}
	return feed.Ask(last.lead, func(t *membership.Tracker, nowS float64) error { return t.Claim(nowS, applicant) })
}

// Nodes implements api.Site.
func (s *site) Nodes() []report.Node {
	nodes := []report.Node{{Name: s.name, About: s.about()}}
	if last := s.planned(); last != nil {
		nodes = append(nodes, feed.Ask(last.lead, (*membership.Tracker).Nodes)...)
	}
	return nodes
}

// Keepers implements api.Site.
func (s *site) Keepers(gates []string) ([]string, bool) {
	if last := s.planned(); last != nil {
		return feed.Ask(last.lead, func(t *membership.Tracker, nowS float64) []string { return t.Keepers(nowS, gates) }), true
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
	silent := feed.Ask(last.lead, func(t *membership.Tracker, nowS float64) []string { return t.SilentHubs(nowS, relays) })
	if len(silent) > 0 {
		return fmt.Errorf("relays are silent, so their nodes load the other controllers: %s", strings.Join(silent, ", "))
	}
	return nil
}

var absentDesc = describe("absent_gates", "Gates with certificate files that have left the roster, and have not been retired.")

// rosterMetrics counts absent gates, so that a dead machine still shows after it has left the roster.
func (s *site) rosterMetrics(emit emitter) {
	if last := s.current(); last != nil {
		emit.gauge(absentDesc, float64(len(last.roster.Absent)))
	}
}
