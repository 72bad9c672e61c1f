package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Another site's authority is never among those that a node trusts for its own site. It is known only by its pin, and
// only to the configs in this file. So another site's certificate opens nothing but the ports that use them.

// The reasons for which a chain is not that of another site's node.
var (
	ErrUnknownSite     = errors.New("its authority matches no peer's pin")
	ErrSharedAuthority = errors.New("its authority is also this site's own, so its nodes could pass for this site's: give each site its own")
)

// UntrustedError is why the far end of a connection is not taken for a peer's node.
type UntrustedError struct{ error }

func (e UntrustedError) Unwrap() error { return e.error }

// Pins has the pin of each other site, by the site's name.
type Pins map[string]Pin

// Foreign is a node of another site.
type Foreign struct {
	Site string
	Peer
}

// Overlaps reports whether two pins name any of the same authorities.
func (p Pin) Overlaps(other Pin) bool {
	return slices.ContainsFunc(strings.Split(string(p), ","), other.has)
}

// Covers reports whether a pin names all the authorities that another does.
func (p Pin) Covers(other Pin) bool {
	return !slices.ContainsFunc(strings.Split(string(other), ","), func(one string) bool { return !p.has(one) })
}

func (p Pin) has(one string) bool { return slices.Contains(strings.Split(string(p), ","), one) }

// Identify says which node of which other site is at the far end of a connection. It must have one of the roles.
func (id *Identity) Identify(state tls.ConnectionState, pins Pins, roles ...Role) (Foreign, error) {
	node, err := id.identify(state.PeerCertificates, pins, roles)
	if err != nil {
		return Foreign{}, UntrustedError{err}
	}
	return node, nil
}

func (id *Identity) identify(shown []*x509.Certificate, pins Pins, roles []Role) (Foreign, error) {
	firstAuthority := slices.IndexFunc(shown, func(certificate *x509.Certificate) bool { return certificate.IsCA })
	if firstAuthority <= 0 {
		return Foreign{}, ErrUnknownSite
	}
	chain, err := shown[:firstAuthority], ErrUnknownSite
	for site, pin := range pins {
		pinned := slices.DeleteFunc(slices.Clone(shown[firstAuthority:]), func(authority *x509.Certificate) bool { return !pin.has(pinOf(authority)) })
		if len(pinned) == 0 {
			continue
		}
		if pin.Overlaps(id.Pin()) {
			return Foreign{}, ErrSharedAuthority
		}
		if err = id.accept(newTrust(pinned), chain, "", roles...); err == nil {
			return Foreign{Site: site, Peer: peerIn(chain[0])}, nil
		}
		err = fmt.Errorf("%s of %s: %w", peerIn(chain[0]), site, err)
	}
	return Foreign{}, err
}

// ForeignServerConfig accepts only other sites' nodes of the given roles. pins is asked at each handshake.
func (id *Identity) ForeignServerConfig(pins func() Pins, roles ...Role) *tls.Config {
	config := id.foreignConfig(pins, roles...)
	config.ClientAuth = tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true
	return config
}

// ForeignClientConfig connects to any node of one other site that has the role.
func (id *Identity) ForeignClientConfig(site string, pin Pin, role Role) *tls.Config {
	config := id.foreignConfig(func() Pins { return Pins{site: pin} }, role)
	config.InsecureSkipVerify = true // nodes are known by site and role, not by host: VerifyConnection does the whole check
	return config
}

func (id *Identity) foreignConfig(pins func() Pins, roles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.withAuthorities(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.withAuthorities(), nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := id.Identify(state, pins(), roles...)
			return err
		},
	}
}

// withAuthorities is the node's chain and then its site's authorities, for a far end that has only their pin.
func (id *Identity) withAuthorities() *tls.Certificate {
	own := id.credentials.Load()
	shown := own.Certificate
	shown.Certificate = slices.Clone(shown.Certificate)
	for _, authority := range own.authorities {
		shown.Certificate = append(shown.Certificate, authority.Raw)
	}
	return &shown
}
