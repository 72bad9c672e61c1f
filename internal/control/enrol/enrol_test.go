package enrol_test

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
)

// handshake returns what a router makes of a gate.
func handshake(t *testing.T, router, gate *pki.Identity) error {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		_ = tls.Server(far, gate.ServerConfig(pki.Router)).HandshakeContext(t.Context())
	}()
	_ = near.SetDeadline(time.Now().Add(time.Second)) // a pipe has no buffer for the alert
	return tls.Client(near, router.ClientConfig(pki.Gate, gate.Name)).HandshakeContext(t.Context())
}

func TestACertificateRenewsUntilItsTokenIsRevoked(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.CreateAuthority(dir)
		require.NoError(t, err)
		issue := func(role pki.Role, name string) *pki.Identity {
			_, err := authority.Issue(pki.Peer{Role: role, Name: name}, pki.DefaultLifetime)
			require.NoError(t, err)
			id, err := pki.Load(dir, name)
			require.NoError(t, err)
			return id
		}
		controllers, router := map[string]*pki.Identity{"a": issue(pki.Controller, "a"), "b": issue(pki.Controller, "b")}, issue(pki.Router, "r")
		key, token := auth.NewKey("pods", auth.Join)
		credentials := filepath.Join(dir, "credentials.yaml")
		require.NoError(t, auth.WriteFile(credentials, key))
		keys, err := auth.Open(credentials)
		require.NoError(t, err)
		pin, err := pki.ReadPin(dir)
		require.NoError(t, err)
		gate, err := pki.NewApplicant(pki.Peer{Role: pki.Gate, Name: "pod"})
		require.NoError(t, err)
		require.Error(t, handshake(t, router, gate))

		log := slog.New(slog.DiscardHandler)
		var claims atomic.Int64
		var allDead atomic.Bool
		client := &enrol.Client{
			Identity: gate, Pin: pin, Token: func() (string, error) { return token, nil }, Controllers: []string{"a", "b", "dead"}, Log: log,
			Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
				id := controllers[address]
				if id == nil || allDead.Load() {
					return nil, errors.New("refused")
				}
				server := enrol.Server{Identity: id, Keys: keys, Log: log, Claim: func(_ context.Context, gate pki.Application) error {
					if !gate.Renewal {
						claims.Add(1)
					}
					return nil
				}}
				near, far := net.Pipe()
				go server.Serve(ctx, tls.Server(far, id.WithEnrolment(id.ServerConfig(pki.Roles...))))
				return near, nil
			},
		}
		require.NoError(t, client.Join(t.Context()))
		var drainsFor time.Duration
		client.Expiring = func(error) { drainsFor = max(drainsFor, time.Until(gate.Expires())) }
		ended := make(chan error)
		go func() { ended <- client.Renew(t.Context()) }()
		time.Sleep(enrol.Lifetime + time.Hour)
		require.NoError(t, handshake(t, router, gate))
		assert.Empty(t, client.Problems())
		assert.EqualValues(t, 1, claims.Load(), "either controller knows a renewal from a new gate")

		require.NoError(t, auth.WriteFile(credentials))
		time.Sleep(2 * time.Hour)
		assert.Len(t, client.Problems(), 1)
		require.NoError(t, handshake(t, router, gate))
		allDead.Store(true) // which spares the test three days of handshakes
		require.ErrorContains(t, <-ended, "has expired")
		assert.InDelta(t, 2, drainsFor.Hours(), 0.2, "the node is told to drain while it can still make connections")
		require.Error(t, handshake(t, router, gate))
	})
}
