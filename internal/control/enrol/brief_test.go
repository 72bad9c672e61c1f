package enrol_test

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
)

func TestATokenThatLastsOnlyForOneEnrolmentIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVoter(t, pkitest.New(t).Identity(pki.Controller, "c"), t.TempDir())
		synctest.Wait()
		c.setKeys(joinKey)
		gate, err := pki.NewApplicant(pki.Peer{Role: pki.Gate, Name: "pod"})
		require.NoError(t, err)
		server := enrol.Server{Identity: c.Identity, Keys: c.keys, Revoker: c.revoker, Log: quiet}
		server.Claim = func(context.Context, pki.Application) error { return nil }
		client := &enrol.Client{Identity: gate, Pin: c.Pin(), Token: func() (string, error) { return joinToken, nil }, Controllers: []string{"c"}, Log: quiet}
		client.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
			near, far := net.Pipe()
			go server.Serve(ctx, tls.Server(far, c.WithEnrolment(c.ServerConfig(pki.Roles...))))
			return near, nil
		}
		require.NoError(t, client.Join(t.Context()))

		c.setKeys()
		_, err = c.keys.Reload()
		require.NoError(t, err)
		time.Sleep(shutOutWithin)
		require.ErrorIs(t, c.reportOf(gate), pki.ErrRevoked)
	})
}
