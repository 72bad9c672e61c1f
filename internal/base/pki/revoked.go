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
	// recheckWait then lets such a node show its new certificate, which saves the links that it made with the old one.
	recheckWait = 2 * time.Second
	// spread keeps all of a site's links from being rechecked, or closed, at one moment.
	spread = time.Second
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
	open        map[net.Conn]*farEnd
}

// farEnd is the node at the far end of a connection. Its token is that of the last certificate that was seen for its key.
type farEnd struct {
	key     string
	token   TokenID
	recheck func()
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
			time.AfterFunc(wait, r.review)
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

// saw takes a certificate that has been accepted, for any connection that its key made with an earlier one.
func (r *revoked) saw(certificate *x509.Certificate) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.listed) == 0 {
		return
	}
	for _, end := range r.open {
		if end.key == string(certificate.RawSubjectPublicKeyInfo) {
			end.token = tokenIn(certificate)
		}
	}
}

// review rechecks every connection, since either end may have had the revoked token, and then closes those that still do.
func (r *revoked) review() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for conn, end := range r.open {
		delay := rand.N(spread)
		if end.recheck != nil {
			time.AfterFunc(delay, end.recheck)
		}
		time.AfterFunc(delay+recheckWait, func() { r.closeIfRefused(conn, end) })
	}
}

func (r *revoked) closeIfRefused(conn net.Conn, end *farEnd) {
	r.mu.Lock()
	token := end.token
	r.mu.Unlock()
	if r.check(token) != nil {
		conn.Close()
	}
}

// CloseOnRevocation closes a connection once the far end's token is revoked, unless stop has been called. The handshake
// must have succeeded. recheck, if set, shakes hands with the same node again, so that each sees the other's newest certificate.
func (id *Identity) CloseOnRevocation(secured *tls.Conn, recheck func()) (stop func()) {
	r, conn, shown := &id.revoked, secured.NetConn(), secured.ConnectionState().PeerCertificates[0]
	end := &farEnd{string(shown.RawSubjectPublicKeyInfo), tokenIn(shown), recheck}
	r.mu.Lock()
	if r.open == nil {
		r.open = map[net.Conn]*farEnd{}
	}
	r.open[conn] = end
	r.mu.Unlock()
	r.closeIfRefused(conn, end) // the token may have been revoked since the handshake
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.open, conn)
	}
}
