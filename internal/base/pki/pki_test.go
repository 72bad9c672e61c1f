package pki_test

import (
	"crypto/tls"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
)

// handshake returns who the server saw, and each end's verdict.
func handshake(t *testing.T, server, client *tls.Config) (seen pki.Peer, serverErr, clientErr error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed := make(chan error)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err == nil {
			defer conn.Close()
		}
		dialed <- err
	}()
	raw, err := listener.Accept()
	require.NoError(t, err)
	conn := tls.Server(raw, server)
	defer conn.Close()
	serverErr = conn.Handshake()
	return pki.PeerOf(conn.ConnectionState()), serverErr, <-dialed
}

func TestConnectionsCheckRoleNameAndSite(t *testing.T) {
	site := pkitest.New(t)
	gate, router := site.Identity(pki.Gate, "g1"), site.Identity(pki.Router, "r1")

	seen, serverErr, clientErr := handshake(t, gate.ServerConfig(pki.Router), router.ClientConfig(pki.Gate, "g1"))
	require.NoError(t, serverErr)
	require.NoError(t, clientErr)
	assert.Equal(t, pki.Peer{Role: pki.Router, Name: "r1"}, seen)

	_, serverErr, _ = handshake(t, gate.ServerConfig(pki.Controller), router.ClientConfigForAny(pki.Gate))
	assert.ErrorIs(t, serverErr, pki.ErrWrongPeer, "a client of the wrong role")
	_, _, clientErr = handshake(t, gate.ServerConfig(pki.Router), router.ClientConfigForAny(pki.Controller))
	assert.ErrorIs(t, clientErr, pki.ErrWrongPeer, "a gate that poses as a controller")
	_, _, clientErr = handshake(t, gate.ServerConfig(pki.Router), router.ClientConfig(pki.Gate, "g2"))
	assert.ErrorIs(t, clientErr, pki.ErrWrongPeer, "another gate")

	trusting := pkitest.New(t).Identity(pki.Router, "r1").ClientConfigForAny(pki.Gate)
	trusting.VerifyConnection = nil
	_, serverErr, _ = handshake(t, gate.ServerConfig(pki.Router), trusting)
	assert.ErrorContains(t, serverErr, "unknown authority", "another site's router")
	trusting.Certificates = nil
	_, serverErr, _ = handshake(t, gate.ServerConfig(pki.Router), trusting)
	assert.ErrorContains(t, serverErr, "certificate", "no certificate")
}

func TestOnlyTheSitesControllersSignPlans(t *testing.T) {
	site := pkitest.New(t)
	controller, gate := site.Identity(pki.Controller, "c1"), site.Identity(pki.Gate, "g1")
	reader, stranger := site.Identity(pki.Router, "r1"), pkitest.New(t).Identity(pki.Controller, "c1")
	plan := []byte("close everything")

	require.NoError(t, reader.VerifyFrom(pki.Peer{Role: pki.Controller}, controller.Certificate(), plan, controller.Sign(plan)))
	assert.Error(t, reader.VerifyFrom(pki.Peer{Role: pki.Controller}, controller.Certificate(), []byte("open everything"), controller.Sign(plan)))
	assert.Error(t, reader.VerifyFrom(pki.Peer{Role: pki.Controller}, controller.Certificate(), plan, gate.Sign(plan)))
	assert.ErrorIs(t, reader.VerifyFrom(pki.Peer{Role: pki.Controller}, gate.Certificate(), plan, gate.Sign(plan)), pki.ErrWrongPeer)
	relay := site.Identity(pki.Relay, "relay-1")
	assert.ErrorIs(t, reader.VerifyFrom(pki.Peer{Role: pki.Controller}, relay.Certificate(), plan, relay.Sign(plan)), pki.ErrWrongPeer)
	assert.Error(t, reader.VerifyFrom(pki.Peer{Role: pki.Controller}, stranger.Certificate(), plan, stranger.Sign(plan)))
	assert.Error(t, reader.VerifyFrom(pki.Peer{Role: pki.Controller}, nil, plan, nil))
}

func TestAuthorityKeepsItsKeyAndRefusesBadRequests(t *testing.T) {
	site := pkitest.New(t)
	_, err := pki.CreateAuthority(site.Dir)
	require.ErrorIs(t, err, fs.ErrExist)
	authority, err := pki.EnsureAuthority(site.Dir)
	require.NoError(t, err)

	_, err = authority.Issue(pki.Peer{Role: pki.Gate, Name: "../g1"}, time.Hour)
	assert.ErrorContains(t, err, "not a node name")
	_, err = authority.Issue(pki.Peer{Role: "admin", Name: "g1"}, time.Hour)
	assert.ErrorContains(t, err, "unknown role")

	path, err := authority.Issue(pki.Peer{Role: pki.Gate, Name: "g1"}, -time.Hour)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	assert.Equal(t, fs.FileMode(0o600), info.Mode())
	_, err = pki.Load(site.Dir, "g1")
	assert.ErrorContains(t, err, "expired")

	site.Identity(pki.Gate, "g2")
	require.NoError(t, os.Rename(filepath.Join(site.Dir, "g2.pem"), path))
	_, err = pki.Load(site.Dir, "g1")
	assert.ErrorIs(t, err, pki.ErrWrongPeer)
}
