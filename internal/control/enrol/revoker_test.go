package enrol_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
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
	"github.com/ebbgate/ebbgate/internal/longtest"
)

// shutOutWithin is what the manual promises.
const shutOutWithin = 10 * time.Second

var (
	newerKey, newerToken = auth.NewKey("newer-pods", auth.Join)
	quiet                = slog.New(slog.DiscardHandler)
)

// voter is a controller's part in enrolment and revocation.
type voter struct {
	*pki.Identity
	t       *testing.T
	dir     string
	keys    *auth.Keyring
	revoker *enrol.Revoker
	stop    context.CancelFunc
}

func startVoter(t *testing.T, id *pki.Identity, dir string, keys ...auth.Key) *voter {
	credentials := filepath.Join(dir, "credentials.yaml")
	require.NoError(t, auth.WriteFile(credentials, keys...))
	ring, err := auth.Open(credentials)
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	v := &voter{id, t, dir, ring, enrol.NewRevoker(id, ring, filepath.Join(dir, "tokens"), quiet), stop}
	var running sync.WaitGroup
	t.Cleanup(running.Wait) // the revoker may be saving into dir, which is removed next
	running.Go(func() { v.revoker.Run(ctx) })
	go ring.Watch(ctx, quiet)
	return v
}

func (v *voter) setKeys(keys ...auth.Key) {
	require.NoError(v.t, auth.WriteFile(filepath.Join(v.dir, "credentials.yaml"), keys...))
}

func (v *voter) enrol(token func() string) *enrol.Client {
	gate, err := pki.NewApplicant(pki.Peer{Role: pki.Gate, Name: "pod"})
	require.NoError(v.t, err)
	server := enrol.Server{Identity: v.Identity, Keys: v.keys, Log: quiet, Claim: func(context.Context, pki.Application) error { return nil }}
	client := &enrol.Client{
		Identity: gate, Pin: v.Pin(), Token: func() (string, error) { return token(), nil }, Controllers: []string{"c"}, Log: quiet,
		Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			near, far := net.Pipe()
			go server.Serve(ctx, tls.Server(far, v.WithEnrolment(v.ServerConfig(pki.Roles...))))
			return near, nil
		},
	}
	require.NoError(v.t, client.Join(v.t.Context()))
	return client
}

func (v *voter) gateOf(token string) *pki.Identity {
	return v.enrol(func() string { return token }).Identity
}

// reportOf says whether the voter takes a gate's signed report.
func (v *voter) reportOf(gate *pki.Identity) error {
	return v.VerifyFrom(gate.Peer, gate.Certificate(), []byte("report"), gate.Sign([]byte("report")))
}

func TestANodeIsShutOutSoonAfterItsTokenIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVoter(t, pkitest.New(t).Identity(pki.Controller, "c"), t.TempDir(), joinKey, newerKey)
		gate, other := c.gateOf(joinToken), c.gateOf(newerToken)
		require.NoError(t, c.reportOf(gate))
		near, far := net.Pipe()
		defer far.Close()
		var closed atomic.Bool
		go func() {
			_, _ = io.Copy(io.Discard, tls.Server(far, gate.ServerConfig(pki.Controller)))
			closed.Store(true)
		}()
		link := tls.Client(near, c.ClientConfig(pki.Gate, gate.Name))
		require.NoError(t, link.HandshakeContext(t.Context()))
		defer c.CloseOnRevocation(link, nil)()

		c.setKeys(newerKey)
		time.Sleep(shutOutWithin)
		assert.True(t, closed.Load(), "its link is closed")
		require.ErrorIs(t, c.ClientConfig(pki.Gate, gate.Name).VerifyConnection(link.ConnectionState()), pki.ErrRevoked)
		require.ErrorIs(t, c.reportOf(gate), pki.ErrRevoked)
		require.NoError(t, c.reportOf(other))

		c.setKeys(joinKey, newerKey)
		time.Sleep(shutOutWithin)
		assert.NoError(t, c.reportOf(gate), "a token that is put back is in force again")
	})
}

func TestARevocationOutlastsRestartsAndLostDisksUntilItsCertificatesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, dir := pkitest.New(t), t.TempDir()
		first := startVoter(t, site.Identity(pki.Controller, "c"), dir, joinKey)
		gate := first.gateOf(joinToken)
		time.Sleep(time.Second)
		first.stop()

		restarted := startVoter(t, site.Identity(pki.Controller, "c"), dir)
		time.Sleep(shutOutWithin)
		require.ErrorIs(t, restarted.reportOf(gate), pki.ErrRevoked, "the token was removed while the controller was down")
		restarted.stop()

		dir = t.TempDir()
		empty := startVoter(t, site.Identity(pki.Controller, "d"), dir)
		empty.revoker.FromLeader(restarted.Revocations())
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, empty.reportOf(gate), pki.ErrRevoked, "it gives no second notice")
		empty.stop()

		for _, want := range []int{1, 0} {
			time.Sleep(enrol.Lifetime)
			later := startVoter(t, site.Identity(pki.Controller, "d"), dir)
			assert.Len(t, later.Revocations(), want)
			later.stop()
		}
		synctest.Wait()
	})
}

func TestOldCredentialsRevokeNoNewerToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := pkitest.New(t)
		current := startVoter(t, site.Identity(pki.Controller, "c"), t.TempDir(), joinKey, newerKey)
		stale := startVoter(t, site.Identity(pki.Controller, "d"), t.TempDir(), joinKey)
		gate := current.gateOf(newerToken)
		stale.revoker.FromLeader(current.Revocations())
		time.Sleep(shutOutWithin)
		assert.NoError(t, stale.reportOf(gate))
	})
}

func TestATokenThatIsRemovedWhileTheControllersDataIsLostIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := pkitest.New(t)
		lost := startVoter(t, site.Identity(pki.Controller, "c"), t.TempDir(), joinKey, newerKey)
		gate, other := lost.gateOf(joinToken), lost.gateOf(newerToken)
		lost.stop()

		empty := startVoter(t, site.Identity(pki.Controller, "c"), t.TempDir(), newerKey)
		_ = empty.reportOf(gate) // the controller's first sight of the token
		time.Sleep(shutOutWithin)
		require.NoError(t, empty.reportOf(other))
		refusal := empty.reportOf(gate)
		knownbug.Expect(t, "X10603", func(t knownbug.T) { assert.ErrorIs(t, refusal, pki.ErrRevoked) })
	})
}

func TestANodeOfARevokedTokenStopsUnlessItHasANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVoter(t, pkitest.New(t).Identity(pki.Controller, "c"), t.TempDir(), joinKey, newerKey)
		var file atomic.Pointer[string]
		file.Store(&joinToken)
		left, given := c.enrol(func() string { return joinToken }), c.enrol(func() string { return *file.Load() })
		stopped := make(chan error, 1)
		go func() { stopped <- left.Renew(t.Context()) }()
		go func() { assert.NoError(t, given.Renew(t.Context())) }()

		file.Store(&newerToken)
		c.setKeys(newerKey)
		for range 10 {
			time.Sleep(shutOutWithin / 10)
			left.Identity.SetRevocations(c.Revocations())
			require.NoError(t, c.reportOf(given.Identity), "it needs no plan to take up its new token")
		}
		require.Len(t, stopped, 1)
		assert.ErrorIs(t, <-stopped, pki.ErrRevoked)
	})
}

func TestANodeThatMissedItsRevocationLearnsOfItFromARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVoter(t, pkitest.New(t).Identity(pki.Controller, "c"), t.TempDir(), joinKey)
		var file atomic.Pointer[string]
		file.Store(&joinToken)
		left, given := c.enrol(func() string { return joinToken }), c.enrol(func() string { return *file.Load() })
		stopped := make(chan error, 2)
		for _, node := range []*enrol.Client{left, given} {
			node.Refused = func() bool { return c.reportOf(node.Identity) != nil }
			go func() { stopped <- node.Renew(t.Context()) }()
		}
		file.Store(&newerToken)
		time.Sleep(3 * time.Second) // the controller does not have the new token yet
		c.setKeys(newerKey)
		time.Sleep(shutOutWithin)
		require.NoError(t, c.reportOf(given.Identity))
		require.Len(t, stopped, 1)
		assert.ErrorIs(t, <-stopped, pki.ErrRevoked)
	})
}

func TestAPeerRevokesItsOwnTokensAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := startVoter(t, pkitest.New(t).Identity(pki.Controller, "c"), t.TempDir(), newerKey)
		peer := startVoter(t, pkitest.New(t).Identity(pki.Controller, "c"), t.TempDir(), joinKey, newerKey)
		own, foreign := home.gateOf(newerToken), peer.gateOf(joinToken)
		shown, err := foreign.ForeignClientConfig("home", home.Pin(), pki.Controller).GetClientCertificate(nil)
		require.NoError(t, err)
		var state tls.ConnectionState
		for _, der := range shown.Certificate {
			certificate, err := x509.ParseCertificate(der)
			require.NoError(t, err)
			state.PeerCertificates = append(state.PeerCertificates, certificate)
		}
		_, err = home.Identify(state, pki.Pins{"peer": peer.Pin()}, pki.Gate)
		require.NoError(t, err)

		peer.setKeys()
		time.Sleep(shutOutWithin / 2)
		home.revoker.FromPeer("peer", peer.revoker.ForPeers())
		time.Sleep(shutOutWithin / 2)
		_, err = home.Identify(state, pki.Pins{"peer": peer.Pin()}, pki.Gate)
		require.ErrorIs(t, err, pki.ErrRevoked)
		require.NoError(t, home.reportOf(own))
		assert.Empty(t, home.revoker.ForPeers())
	})
}

func TestANodeCannotRevokeATokenThatIsInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := startVoter(t, pkitest.New(t).Identity(pki.Controller, "c"), t.TempDir(), newerKey)
		defer v.stop()
		now := time.Now().Unix()
		v.revoker.FromNode(map[string]int64{newerKey.Alias()[:16]: now, "0123456789abcdef": now, "fedcba9876543210": 1, "no token": now})
		assert.Equal(t, pki.Revocations{"0123456789abcdef": {AtUnixS: now}}, v.Revocations())
	})
}

func TestARevocationShutsOutACertificateThat060Signed(t *testing.T) {
	longtest.Only(t)
	synctest.Test(t, func(t *testing.T) {
		c := startVoter(t, pkitest.New(t).Identity(pki.Controller, "c"), t.TempDir(), joinKey)
		gate := c.gateOf(joinToken)
		chain, err := x509.ParseCertificates(gate.Certificate())
		require.NoError(t, err)
		key, _ := chain[0].PublicKey.(ed25519.PublicKey)
		namesNoToken, err := c.Vouch(pki.Application{Peer: gate.Peer, Key: key}, enrol.Lifetime)
		require.NoError(t, err)
		report := func() error {
			return c.VerifyFrom(gate.Peer, slices.Concat(namesNoToken, chain[1].Raw), []byte("report"), gate.Sign([]byte("report")))
		}
		require.NoError(t, report())

		c.setKeys(newerKey)
		time.Sleep(shutOutWithin)
		refusal := report()
		knownbug.Expect(t, "X9411", func(t knownbug.T) { assert.Error(t, refusal) })
		time.Sleep(enrol.Lifetime)
		assert.Error(t, report(), "it has ended")
	})
}
