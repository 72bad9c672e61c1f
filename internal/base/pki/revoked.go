package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// These are real times, as certificates' are.
const (
	// revocationNotice lets a node that has been given a new token renew before it is refused.
	revocationNotice = 5 * time.Second
	// closingSpread keeps the links of all such nodes from closing at one moment.
	closingSpread = 3 * time.Second
)

// ErrRevoked means that a certificate came from a join token which has been revoked.
var ErrRevoked = errors.New("its join token has been revoked")

// TokenID names the join token for which a certificate was signed, and tells nothing of its secret. A certificate file has none.
type TokenID string

func tokenIn(certificate *x509.Certificate) TokenID { return TokenID(certificate.Subject.SerialNumber) }

// Revocation says when a token was revoked.
type Revocation struct {
	AtUnixS int64
	// Foreign is set if the token is another site's.
	Foreign bool `cbor:",omitempty"`
}

// Revocations lists the tokens whose certificates are refused. A list is not changed once it has been passed on.
type Revocations map[TokenID]Revocation

// revoked enforces Revocations.
type revoked struct {
	mu     sync.Mutex
	listed Revocations
	// refusedFrom is by this node's clock, so a controller's that is ahead cannot put it off.
	refusedFrom map[TokenID]time.Time
	open        map[net.Conn]TokenID
}

// Revocations returns the list in force.
func (id *Identity) Revocations() Revocations {
	id.revoked.mu.Lock()
	defer id.revoked.mu.Unlock()
	return id.revoked.listed
}

// OwnTokenRevoked reports whether this node needs a certificate from another token.
func (id *Identity) OwnTokenRevoked() bool {
	_, listed := id.Revocations()[tokenIn(id.credentials.Load().Leaf)]
	return listed
}

// SetRevocations replaces the list in force.
func (id *Identity) SetRevocations(listed Revocations) {
	r := &id.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	if maps.Equal(r.listed, listed) {
		return
	}
	refusedFrom := map[TokenID]time.Time{}
	for token, revocation := range listed {
		from, known := r.refusedFrom[token]
		if !known {
			wait := min(time.Until(time.Unix(revocation.AtUnixS, 0)), 0) + revocationNotice
			from = time.Now().Add(wait)
			time.AfterFunc(wait, func() { r.closeAll(token) })
		}
		refusedFrom[token] = from
	}
	r.listed, r.refusedFrom = listed, refusedFrom
}

func (r *revoked) check(token TokenID) error {
	if token == "" {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if from, listed := r.refusedFrom[token]; listed && !time.Now().Before(from) {
		return ErrRevoked
	}
	return nil
}

func (r *revoked) closeAll(token TokenID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for conn, shown := range r.open {
		if shown == token {
			time.AfterFunc(rand.N(closingSpread), func() { r.closeIfRefused(conn, token) })
		}
	}
}

func (r *revoked) closeIfRefused(conn net.Conn, token TokenID) {
	if r.check(token) != nil {
		conn.Close()
	}
}

// CloseOnRevocation closes a connection once the far end's token is revoked, unless stop has been called.
// The handshake must have succeeded.
func (id *Identity) CloseOnRevocation(secured *tls.Conn) (stop func()) {
	r, conn, token := &id.revoked, secured.NetConn(), tokenIn(secured.ConnectionState().PeerCertificates[0])
	r.mu.Lock()
	if r.open == nil {
		r.open = map[net.Conn]TokenID{}
	}
	r.open[conn] = token
	r.mu.Unlock()
	r.closeIfRefused(conn, token) // the token may have been revoked since the handshake
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.open, conn)
	}
}
