package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// trust is the authorities that a node believes.
type trust struct {
	authorities []*x509.Certificate
	roots       *x509.CertPool
}

func newTrust(authorities []*x509.Certificate) trust {
	roots := x509.NewCertPool()
	for _, authority := range authorities {
		roots.AddCert(authority)
	}
	return trust{authorities, roots}
}

func readAuthorities(dir string) (authorities []*x509.Certificate, err error) {
	path := filepath.Join(dir, authorityCertificateFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("site authority: %w", err)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, authority)
		}
	}
	if len(authorities) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return authorities, nil
}

// check returns nil if a chain is that of the site's node with one of the roles and, unless it is empty, the name.
func (t trust) check(chain []*x509.Certificate, name string, roles ...Role) error {
	if len(chain) == 0 {
		return errors.New("the peer sent no certificate")
	}
	if err := t.verify(chain); err != nil {
		return err
	}
	peer := peerIn(chain[0])
	switch {
	case !slices.Contains(roles, peer.Role):
		return fmt.Errorf("%w: it is %s, and the role must be one of %v", ErrWrongPeer, peer, roles)
	case name != "" && peer.Name != name:
		return fmt.Errorf("%w: it is %s, not %s", ErrWrongPeer, peer, name)
	}
	return nil
}

// verify accepts a certificate from an authority, or an enrolled node's from a controller. X.509 alone
// cannot say that: an intermediate authority could sign for any role, and a site's root allows none.
func (t trust) verify(chain []*x509.Certificate) error {
	leaf := chain[0]
	if len(chain) != 2 || !peerIn(leaf).Role.Enrols() || peerIn(chain[1]).Role != Controller {
		_, err := leaf.Verify(x509.VerifyOptions{Roots: t.roots})
		return err
	}
	if now := time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return x509.CertificateInvalidError{Cert: leaf, Reason: x509.Expired}
	}
	if err := t.verify(chain[1:]); err != nil {
		return err
	}
	return chain[1].CheckSignature(leaf.SignatureAlgorithm, leaf.RawTBSCertificate, leaf.Signature)
}
