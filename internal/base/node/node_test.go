package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
)

// siteWithRouter writes a config whose public certificate is the router's own.
func siteWithRouter(t *testing.T) (*pkitest.Site, Flags) {
	t.Helper()
	certificates := pkitest.New(t)
	certificates.Identity(pki.Router, "r1")
	site := config.Default()
	site.Certificates = "."
	site.PublicTLS = config.PublicTLS{Certificate: "r1.pem", Key: "r1.pem"}
	site.Models = config.Models{"large": {"big"}}
	site.Controllers = []config.Controller{{Name: "c1", Raft: "127.0.0.1:1", Feed: "127.0.0.1:2", URL: "https://127.0.0.1:3"}}
	flags := Flags{Name: "r1", ConfigPath: filepath.Join(certificates.Dir, config.FileName), LogLevel: "error"}
	require.NoError(t, site.Write(flags.ConfigPath, "test"))
	return certificates, flags
}

func TestServesHealthReadinessAndMetricsOverTLS(t *testing.T) {
	_, flags := siteWithRouter(t)
	n, err := New(flags, pki.Router)
	require.NoError(t, err)
	var ready atomic.Bool
	n.Ready(func() error {
		if !ready.Load() {
			return errors.New("no roster yet")
		}
		return nil
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- n.ServeOn(ctx, listener) }()

	client := http.Client{Transport: &http.Transport{TLSClientConfig: n.Identity.ClientConfig(pki.Router, "r1"), ForceAttemptHTTP2: true}}
	get := func(path string, wantCode int, wantText string) {
		response, err := client.Get("https://" + listener.Addr().String() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.Equal(t, wantCode, response.StatusCode, path)
		assert.Contains(t, string(body), wantText)
	}
	get("/healthz", http.StatusOK, "ok")
	get("/readyz", http.StatusServiceUnavailable, "no roster yet")
	ready.Store(true)
	get("/readyz", http.StatusOK, "ready")
	get("/metrics", http.StatusOK, "ebbgate_certificate_expiry_timestamp_seconds")
	get("/debug/pprof/", http.StatusNotFound, "")
	client.CloseIdleConnections()
	stop()
	assert.NoError(t, <-served)
}

func TestRefusesAnotherRolesCertificateAndBadFlags(t *testing.T) {
	_, flags := siteWithRouter(t)
	_, err := New(flags, pki.Controller)
	assert.ErrorContains(t, err, "for a router, not a controller")
	_, err = NewStandalone(Flags{SourceAddress: "eth0"}, 1)
	assert.ErrorContains(t, err, "--source-address")
	_, err = NewStandalone(Flags{LogLevel: "loud"}, 1)
	assert.ErrorContains(t, err, "--log-level")
}

func TestARelayDoesNotRunOnAControllersCertificate(t *testing.T) {
	certificates, flags := siteWithRouter(t)
	site, err := config.Load(flags.ConfigPath)
	require.NoError(t, err)
	flags.Name, site.Relays = "relay-1", []config.Relay{{Name: "relay-1", Feed: "127.0.0.1:9"}}
	require.NoError(t, site.Write(flags.ConfigPath, ""))
	certificates.Identity(pki.Controller, flags.Name)
	_, err = New(flags, pki.Controller)
	require.ErrorContains(t, err, "for a controller, not a relay")
	certificates.Identity(pki.Relay, flags.Name)
	_, err = New(flags, pki.Controller)
	assert.NoError(t, err)
}

func TestRenewedPublicCertificateNeedsNoRestart(t *testing.T) {
	certificates, flags := siteWithRouter(t)
	n, err := New(flags, pki.Router)
	require.NoError(t, err)
	n.public.period = time.Millisecond
	shown := func() []byte {
		certificate, _ := n.PublicTLS.GetCertificate(nil)
		return certificate.Leaf.Raw
	}
	eventually := func(what string, holds func() bool) {
		t.Helper()
		require.Eventually(t, holds, 20*time.Second, time.Millisecond, what)
	}
	warns := func(text string) func() bool {
		return func() bool { return strings.Contains(strings.Join(n.About().Problems, "\n"), text) }
	}
	quiet := func() bool { return len(n.About().Problems) == 0 }

	var renewed []byte
	for range 2 {
		renewed = certificates.Identity(pki.Router, "r1").Certificate()
		eventually("handshakes alone bring in a renewal", func() bool { return bytes.Equal(renewed, shown()) })
	}
	eventually("nothing is wrong", quiet)

	path := n.Config.PublicTLS.Key
	require.NoError(t, os.Rename(path, path+".away"))
	eventually("an idle node finds its files gone", warns("cannot read its public_tls files"))
	assert.Equal(t, renewed, shown(), "a broken renewal keeps the old one")
	require.NoError(t, os.Rename(path+".away", path))
	eventually("the warning ends", quiet)

	certificates.IdentityFor(pki.Router, "r1", time.Hour)
	eventually("it warns before the end", warns("its public_tls certificate is valid only until"))
}

func TestSkewStepsOnlyTheWallClock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "skew")
	skewed := newClock(1, path)
	beforeS := skewed.NowS()
	assert.WithinDuration(t, time.Now(), skewed.UTC(), time.Minute)
	require.NoError(t, os.WriteFile(path, []byte("-3h"), 0o600))
	assert.WithinDuration(t, time.Now().Add(-3*time.Hour), skewed.UTC(), time.Minute)
	assert.InDelta(t, beforeS, skewed.NowS(), 60)
}
