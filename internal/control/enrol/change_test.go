package enrol_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
)

// enrolAt keeps a gate enrolled with whichever controller is current, until the test ends.
func enrolAt(t *testing.T, controller *atomic.Pointer[pki.Identity], pin pki.Pin) *enrol.Client {
	client := joinAt(t, controller, pin)
	go func() { assert.NoError(t, client.Renew(t.Context())) }()
	return client
}

func joinAt(t *testing.T, controller *atomic.Pointer[pki.Identity], pin pki.Pin) *enrol.Client {
	gate, err := pki.NewApplicant(pki.Peer{Role: pki.Gate, Name: "pod"})
	require.NoError(t, err)
	client := &enrol.Client{
		Identity: gate, Pin: pin, Token: func() (string, error) { return joinToken, nil }, Controllers: []string{"c"},
		Dial: dialTo(t, controller), Log: slog.New(slog.DiscardHandler),
	}
	require.NoError(t, client.Join(t.Context()))
	return client
}

var joinKey, joinToken = auth.NewKey("pods", auth.Join)

func dialTo(t *testing.T, controller *atomic.Pointer[pki.Identity]) func(context.Context, string, string) (net.Conn, error) {
	credentials := filepath.Join(t.TempDir(), "credentials.yaml")
	require.NoError(t, auth.WriteFile(credentials, joinKey))
	keys, err := auth.Open(credentials)
	require.NoError(t, err)
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		id := controller.Load()
		server := enrol.Server{
			Identity: id, Keys: keys, Log: slog.New(slog.DiscardHandler), Claim: func(context.Context, pki.Application) error { return nil },
		}
		near, far := net.Pipe()
		go server.Serve(ctx, tls.Server(far, id.WithEnrolment(id.ServerConfig(pki.Roles...))))
		return near, nil
	}
}

func TestAGateRenewsBeforeTheCertificateOfItsControllerEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := pkitest.New(t)
		var controller atomic.Pointer[pki.Identity]
		controller.Store(site.IdentityFor(pki.Controller, "c", 10*time.Minute))
		pin, err := pki.ReadPin(site.Dir)
		require.NoError(t, err)
		client := enrolAt(t, &controller, pin)
		time.Sleep(7 * time.Minute)
		assert.Len(t, client.Problems(), 1)

		controller.Store(site.Identity(pki.Controller, "c"))
		time.Sleep(4 * time.Minute)
		assert.NoError(t, handshake(t, site.Identity(pki.Router, "r"), client.Identity))
		assert.Empty(t, client.Problems())
	})
}

func TestAGateFollowsAChangeOfAuthorityWithinSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, next := pkitest.New(t), pkitest.New(t)
		router := next.Identity(pki.Router, "r") // as after the last change, it trusts only the new one
		var both []byte
		for _, site := range []*pkitest.Site{old, next} {
			text, err := os.ReadFile(filepath.Join(site.Dir, "ca.crt"))
			require.NoError(t, err)
			both = append(both, text...)
		}
		var controller atomic.Pointer[pki.Identity]
		controller.Store(old.Identity(pki.Controller, "c"))
		next.Identity(pki.Controller, "c")
		require.NoError(t, os.WriteFile(filepath.Join(next.Dir, "ca.crt"), both, 0o600))
		pin, err := pki.ReadPin(next.Dir)
		require.NoError(t, err)
		client := enrolAt(t, &controller, pin)

		restarted, err := pki.Load(next.Dir, "c")
		require.NoError(t, err)
		controller.Store(restarted)
		near, far := net.Pipe() // its feed connects again
		_ = near.SetDeadline(time.Now().Add(time.Second))
		go func() { _ = tls.Server(far, restarted.ServerConfig(pki.Gate)).HandshakeContext(t.Context()) }()
		_ = tls.Client(near, client.Identity.ClientConfigForAny(pki.Controller)).HandshakeContext(t.Context())
		near.Close()
		time.Sleep(3 * time.Second)
		assert.NoError(t, handshake(t, router, client.Identity))
	})
}

// The steps are the runbook's. The gate has only the pin that it started with, and one controller is always a step behind.
func TestAGateFollowsEachStepOfAChangeOfAuthorityOnItsFirstPin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, next := pkitest.New(t), pkitest.New(t)
		pin, err := pki.ReadPin(old.Dir)
		require.NoError(t, err)
		first, last, router := old.Identity(pki.Controller, "c"), next.Identity(pki.Controller, "c"), next.Identity(pki.Router, "r")
		trustEachOther(t, old, next)
		steps := []*pki.Identity{first, old.Identity(pki.Controller, "c"), next.Identity(pki.Controller, "c"), last}

		var leader, laggard atomic.Pointer[pki.Identity]
		leader.Store(first)
		client := joinAt(t, &leader, pin)
		toLeader, toLaggard := client.Dial, dialTo(t, &laggard)
		client.Controllers, client.Leader = []string{"laggard", "laggard", "laggard", "leader"}, func() pki.Stage { return leader.Load().Stage() }
		client.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == "leader" {
				return toLeader(ctx, network, address)
			}
			return toLaggard(ctx, network, address)
		}
		laggard.Store(first)
		go func() { assert.NoError(t, client.Renew(t.Context())) }()
		for step, controller := range steps[1:] {
			laggard.Store(leader.Swap(controller))
			assert.Len(t, client.Problems(), 1, "step %d", step+1)
			time.Sleep(3 * time.Second)
			require.Empty(t, client.Problems(), "step %d", step+1)
		}
		require.NoError(t, handshake(t, router, client.Identity))

		leader.Store(first) // a thief of the old key
		laggard.Store(first)
		time.Sleep(time.Minute)
		assert.Equal(t, last.Stage(), client.Identity.Stage(), "the old pin no longer counts")
	})
}

func trustEachOther(t *testing.T, sites ...*pkitest.Site) {
	var all []byte
	for _, site := range sites {
		text, err := os.ReadFile(filepath.Join(site.Dir, "ca.crt"))
		require.NoError(t, err)
		all = append(all, text...)
	}
	for _, site := range sites {
		require.NoError(t, os.WriteFile(filepath.Join(site.Dir, "ca.crt"), all, 0o600))
	}
}

// Package feed tests the way by neighbours itself.
func TestAGateOnADetourKeepsItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := pkitest.New(t)
		var controller atomic.Pointer[pki.Identity]
		controller.Store(site.Identity(pki.Controller, "c"))
		pin, err := pki.ReadPin(site.Dir)
		require.NoError(t, err)
		client := joinAt(t, &controller, pin)
		around := client.Dial
		client.Detour = func(ctx context.Context, _ int) (net.Conn, error) { return around(ctx, "", "") }
		client.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		ctx, cancel := context.WithTimeout(t.Context(), enrol.Lifetime+time.Hour)
		defer cancel()
		assert.NoError(t, client.Renew(ctx))
	})
}
