// Package pki tells a site's nodes apart. One authority signs a certificate
// for each node, which carries its role and name; every connection between
// nodes checks the other end's role, and only a controller's key signs plans.
// A controller can also sign a gate's or a router's certificate, and no other role's.
//
// A certificate directory holds ca.crt and a NAME.pem for each node that runs
// there. ca.key is needed only to issue certificates.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// Role is what a node may do.
type Role string

// The roles.
const (
	Controller Role = "controller"
	// Relay passes plans and reports on. It cannot vote, command or sign a plan.
	Relay  Role = "relay"
	Router Role = "router"
	Gate   Role = "gate"
)

// Roles lists every role.
var Roles = []Role{Controller, Relay, Router, Gate}

// Enrols reports whether a node of this role may get its certificate from a controller.
func (r Role) Enrols() bool { return r == Gate || r == Router }

// ParseRole checks a role's name.
func ParseRole(text string) (Role, error) {
	if !slices.Contains(Roles, Role(text)) {
		return "", fmt.Errorf("unknown role %q: use controller, relay, router or gate", text)
	}
	return Role(text), nil
}

// Peer is who a certificate says that a node is.
type Peer struct {
	Role Role
	Name string
}

func (p Peer) String() string { return string(p.Role) + " " + p.Name }

// PeerOf returns the other end of a connection made with ServerConfig or
// ClientConfig, or the zero Peer before the handshake.
func PeerOf(state tls.ConnectionState) Peer {
	if len(state.PeerCertificates) == 0 {
		return Peer{}
	}
	return peerIn(state.PeerCertificates[0])
}

func peerIn(certificate *x509.Certificate) Peer {
	if len(certificate.Subject.OrganizationalUnit) != 1 {
		return Peer{}
	}
	return Peer{Role: Role(certificate.Subject.OrganizationalUnit[0]), Name: certificate.Subject.CommonName}
}

// Names become file names, so they hold no separators.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName says why name cannot be a node's name.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%q is not a node name: use 1 to 63 letters, digits, dots, dashes or underscores", name)
	}
	return nil
}

// ErrWrongPeer means that a certificate is the site's, but not of the role or name required.
var ErrWrongPeer = errors.New("wrong peer")

const (
	authorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	nodeFileSuffix           = ".pem"
)
