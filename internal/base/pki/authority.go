package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

const (
	// DefaultLifetime is how long a node's certificate lasts.
	DefaultLifetime   = 2 * 365 * 24 * time.Hour
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// backdating lets a node with a slow clock accept a new certificate.
	backdating = 48 * time.Hour
)

// Authority issues a site's certificates.
type Authority struct {
	dir         string
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// CreateAuthority makes a new authority in dir. It never replaces one.
func CreateAuthority(dir string) (*Authority, error) {
	certificatePath := filepath.Join(dir, authorityCertificateFile)
	if _, err := os.Stat(certificatePath); err == nil {
		return nil, fmt.Errorf("%s: %w", certificatePath, fs.ErrExist)
	}
	template := newTemplate(pkix.Name{CommonName: "Ebbgate site authority"}, authorityLifetime)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	certificatePEM, keyPEM, err := sign(template, nil)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := renameio.WriteFile(filepath.Join(dir, authorityKeyFile), keyPEM, 0o600); err != nil {
		return nil, err
	}
	if err := renameio.WriteFile(certificatePath, certificatePEM, 0o644); err != nil {
		return nil, err
	}
	if err := markUnused(dir); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// OpenAuthority reads the authority in dir.
func OpenAuthority(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, authorityCertificateFile), filepath.Join(dir, authorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("site authority: %w", err)
	}
	return &Authority{dir: dir, certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// EnsureAuthority opens the authority in dir, or creates it if there is none.
func EnsureAuthority(dir string) (*Authority, error) {
	authority, err := CreateAuthority(dir)
	if errors.Is(err, fs.ErrExist) {
		return OpenAuthority(dir)
	}
	return authority, err
}

// Issue writes a new key and certificate for a node, and returns the file's path.
func (a *Authority) Issue(peer Peer, lifetime time.Duration) (string, error) {
	if _, err := ParseRole(string(peer.Role)); err != nil {
		return "", err
	}
	if err := CheckName(peer.Name); err != nil {
		return "", err
	}
	certificatePEM, keyPEM, err := sign(nodeTemplate(peer, lifetime), a)
	if err != nil {
		return "", err
	}
	path := filepath.Join(a.dir, peer.Name+nodeFileSuffix)
	return path, renameio.WriteFile(path, append(certificatePEM, keyPEM...), 0o600)
}

// CheckFree says whether Issue would replace the certificate of a node of another role, as on a host that runs two.
func (a *Authority) CheckFree(peer Peer) error {
	path := filepath.Join(a.dir, peer.Name+nodeFileSuffix)
	if issued, err := tls.LoadX509KeyPair(path, path); err == nil && peerIn(issued.Leaf).Role != peer.Role {
		return fmt.Errorf("%s is the certificate of a %s: give the %s another name, or remove that file first",
			path, peerIn(issued.Leaf).Role, peer.Role)
	}
	return nil
}

func nodeTemplate(peer Peer, lifetime time.Duration) *x509.Certificate {
	template := newTemplate(pkix.Name{CommonName: peer.Name, OrganizationalUnit: []string{string(peer.Role)}}, lifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	return template
}

func newTemplate(subject pkix.Name, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject: subject, NotBefore: now.Add(-backdating), NotAfter: now.Add(lifetime), BasicConstraintsValid: true,
	}
}

// sign makes a key and its certificate, which is self-signed if issuer is nil.
func sign(template *x509.Certificate, issuer *Authority) (certificatePEM, keyPEM []byte, err error) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: private}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, public, issuer.key)
	if err != nil {
		return nil, nil, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}
