package feed

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"

	"github.com/ebbgate/ebbgate/internal/pki"
)

// trust is how the feed uses a node's identity.
type trust struct{ identity *pki.Identity }

// prove returns a signature followed by the certificate that checks it.
func (t trust) prove(message []byte) []byte {
	return append(t.identity.Sign(message), t.identity.Certificate()...)
}

func (t trust) check(message, proof []byte) error {
	if len(proof) < ed25519.SignatureSize {
		return errShortPlan
	}
	return t.identity.Verify(proof[ed25519.SignatureSize:], message, proof[:ed25519.SignatureSize])
}

func (t trust) dial(ctx context.Context, through *net.Dialer, address string) (net.Conn, error) {
	above := []pki.Role{pki.Controller, pki.Relay}
	if t.identity.Role == pki.Controller { // it takes the leader's memory from above, which is not signed
		above = []pki.Role{pki.Controller}
	}
	dialer := tls.Dialer{NetDialer: through, Config: t.identity.ClientConfigForAny(above...)}
	return dialer.DialContext(ctx, "tcp", address)
}

// hangUp closes at once. A TLS goodbye would wait for a peer that has stopped reading.
func hangUp(conn net.Conn) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	conn.Close()
}
