package feed

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// trust is how the feed uses a node's identity.
type trust struct{ identity *pki.Identity }

// prove returns a signature followed by the certificate that checks it.
func (t trust) prove(message []byte) []byte {
	return append(t.identity.Sign(message), t.identity.Certificate()...)
}

// check accepts any controller's proof.
func (t trust) check(message, proof []byte) error {
	return t.checkFrom(pki.Peer{Role: pki.Controller}, message, proof)
}

func (t trust) checkFrom(author pki.Peer, message, proof []byte) error {
	if len(proof) < ed25519.SignatureSize {
		return errors.New("the signature is cut short")
	}
	return t.identity.VerifyFrom(author, proof[ed25519.SignatureSize:], message, proof[:ed25519.SignatureSize])
}

func (t trust) dial(ctx context.Context, through *net.Dialer, address string) (net.Conn, error) {
	above := []pki.Role{pki.Controller, pki.Relay}
	if t.identity.Role == pki.Controller { // it takes the leader's memory from above, which is not signed
		above = []pki.Role{pki.Controller}
	}
	conn, err := through.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	secured := tls.Client(socket.Quick(conn), t.identity.ClientConfigForAny(above...))
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}
