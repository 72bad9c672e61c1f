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
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// enrolAt keeps a gate enrolled with whichever controller is current, until the test ends.
func enrolAt(t *testing.T, controller *atomic.Pointer[pki.Identity], pin pki.Pin) *enrol.Client {
	client := joinAt(t, controller, pin)
	go func() { assert.NoError(t, client.Renew(t.Context())) }()
	return client
}

func joinAt(t *testing.T, controller *atomic.Pointer[pki.Identity], pin pki.Pin) *enrol.Client {
	key, token := auth.NewKey("pods", auth.Join)
	credentials := filepath.Join(t.TempDir(), "credentials.yaml")
	require.NoError(t, auth.WriteFile(credentials, key))
	keys, err := auth.Open(credentials)
	require.NoError(t, err)
	gate, err := pki.NewApplicant("pod")
	require.NoError(t, err)
	log := slog.New(slog.DiscardHandler)
	client := &enrol.Client{
		Identity: gate, Pin: pin, Token: func() (string, error) { return token, nil }, Controllers: []string{"c"}, Log: log,
		Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			id := controller.Load()
			server := enrol.Server{Identity: id, Keys: keys, Log: log, Claim: func(context.Context, pki.Application) error { return nil }}
			near, far := net.Pipe()
			go server.Serve(ctx, tls.Server(far, id.WithEnrolment(id.ServerConfig(pki.Roles...))))
			return near, nil
		},
	}
	require.NoError(t, client.Join(t.Context()))
	return client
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

// A detour has no way to carry a renewal, so to the client it is only a dial that fails. A fix must give this test its neighbours.
func TestAGateOnADetourKeepsItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := pkitest.New(t)
		var controller atomic.Pointer[pki.Identity]
		controller.Store(site.Identity(pki.Controller, "c"))
		pin, err := pki.ReadPin(site.Dir)
		require.NoError(t, err)
		client := joinAt(t, &controller, pin)
		client.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		ctx, cancel := context.WithTimeout(t.Context(), enrol.Lifetime+time.Hour)
		defer cancel()
		knownbug.Expect(t, "S10", func(t knownbug.T) { assert.NoError(t, client.Renew(ctx)) })
	})
}
