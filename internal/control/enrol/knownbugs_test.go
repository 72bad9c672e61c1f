package enrol_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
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

func TestANodeIsShutOutSoonAfterItsTokenIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := pkitest.New(t)
		var controller atomic.Pointer[pki.Identity]
		id := site.Identity(pki.Controller, "c")
		controller.Store(id)
		client := joinAt(t, &controller, id.Pin())
		none, err := auth.New()
		require.NoError(t, err)
		client.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
			near, far := net.Pipe()
			server := enrol.Server{Identity: id, Keys: none, Log: slog.New(slog.DiscardHandler)}
			go server.Serve(ctx, tls.Server(far, id.WithEnrolment(id.ServerConfig(pki.Roles...))))
			return near, nil
		}
		go func() { assert.NoError(t, client.Renew(t.Context())) }()
		time.Sleep(2 * time.Hour)
		require.NotEmpty(t, client.Problems(), "its renewal has been refused")
		refusal := handshake(t, site.Identity(pki.Router, "r"), client.Identity)
		knownbug.Expect(t, "LK6", func(t knownbug.T) { assert.Error(t, refusal) })
	})
}
