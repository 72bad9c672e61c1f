package pki

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Identity is one node's key and certificate, and the authority that it trusts.
// It is safe for concurrent use.
type Identity struct {
	Peer
	key         ed25519.PrivateKey
	credentials atomic.Pointer[credentials]
	// signers maps each signerClaim already checked to its signer.
	signers sync.Map
	// lastHandshake is the outcome of this node's last handshake with a controller or a relay.
	lastHandshake atomic.Pointer[handshake]
	revoked       revoked
}

// credentials is a node's certificate chain and the authorities that it trusts. An enrolled node replaces both at each
// renewal.
type credentials struct {
	tls.Certificate
	trust
	// authorityID names the authority at the top of an enrolled node's chain.
	authorityID []byte
}

// Load reads the identity of the named node from a certificate directory.
func Load(dir, name string) (*Identity, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	authorities, err := readAuthorities(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, name+nodeFileSuffix)
	own, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("certificate of %s (`ebbgate certs` issues one): %w", name, err)
	}
	id, err := newIdentity(own, authorities)
	if err == nil {
		err = id.credentials.Load().check([]*x509.Certificate{own.Leaf}, name, Roles...)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return id, nil
}

// HasFile reports whether a certificate directory has a node's file.
func HasFile(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name+nodeFileSuffix))
	return err == nil
}

func newIdentity(own tls.Certificate, authorities []*x509.Certificate) (*Identity, error) {
	key, isEd25519 := own.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, errors.New("the key must be Ed25519")
	}
	id := &Identity{Peer: peerIn(own.Leaf), key: key}
	id.credentials.Store(&credentials{Certificate: own, trust: newTrust(authorities)})
	return id, nil
}

// LoadAll reads every identity in a certificate directory, and says what is wrong with the others.
func LoadAll(dir string) (identities []*Identity, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("certificates: %w", err)
	}
	for _, entry := range entries {
		if name, isNode := strings.CutSuffix(entry.Name(), nodeFileSuffix); isNode {
			id, loadErr := Load(dir, name)
			err = errors.Join(err, loadErr)
			if loadErr == nil {
				identities = append(identities, id)
			}
		}
	}
	if len(identities) == 0 && err == nil {
		err = fmt.Errorf("certificates: %s holds no node's; `ebbgate certs` issues them", dir)
	}
	return identities, err
}

// Expires is when the certificate stops being accepted.
func (id *Identity) Expires() time.Time { return id.credentials.Load().Leaf.NotAfter }

// ExpiryWarning says that the certificate will soon run out, or is empty: for its last 30 days, or the last third of a short life.
func (id *Identity) ExpiryWarning() string {
	leaf := id.credentials.Load().Leaf
	if time.Until(leaf.NotAfter) > min(30*24*time.Hour, leaf.NotAfter.Sub(leaf.NotBefore.Add(backdating))/3) {
		return ""
	}
	return fmt.Sprintf("its certificate is valid only until %s: issue another with `ebbgate certs`, and restart it",
		leaf.NotAfter.UTC().Format(time.DateOnly))
}

// Site is a short name for the authority that vouches for the node, and so for its site.
func (id *Identity) Site() string {
	own := id.credentials.Load()
	if own.authorityID != nil {
		return siteOf(own.authorityID)
	}
	return siteOf(own.Leaf.AuthorityKeyId)
}

// TrustedSites has a name, as Site gives it, for each authority that the node trusts. There are two while one replaces
// the other.
func (id *Identity) TrustedSites() (sites []string) {
	for _, authority := range id.credentials.Load().authorities {
		sites = append(sites, siteOf(authority.SubjectKeyId))
	}
	return sites
}

func siteOf(authorityID []byte) string {
	sum := sha256.Sum256(authorityID)
	return hex.EncodeToString(sum[:8])
}

// ServerConfig accepts only the site's nodes of the given roles.
func (id *Identity) ServerConfig(roles ...Role) *tls.Config {
	config := id.tlsConfig("", roles...)
	config.ClientAuth = tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true
	return config
}

// ClientConfig connects only to the site's node of that role and name.
func (id *Identity) ClientConfig(role Role, name string) *tls.Config {
	return id.clientConfig(name, role)
}

// ClientConfigForAny connects to any of the site's nodes that has one of the roles.
func (id *Identity) ClientConfigForAny(roles ...Role) *tls.Config {
	return id.clientConfig("", roles...)
}

func (id *Identity) clientConfig(name string, roles ...Role) *tls.Config {
	config := id.tlsConfig(name, roles...)
	// Nodes are known by role and name, not by host: VerifyConnection does the whole check.
	config.InsecureSkipVerify = true
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := verify(state)
		id.noteHandshake(state.PeerCertificates[0], err == nil)
		return err
	}
	return config
}

func (id *Identity) tlsConfig(name string, roles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &id.credentials.Load().Certificate, nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &id.credentials.Load().Certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			return id.accept(id.credentials.Load().trust, state.PeerCertificates, name, roles...)
		},
	}
}

// accept is trust.check for another node's chain, whose token must not have been revoked either.
func (id *Identity) accept(by trust, chain []*x509.Certificate, name string, roles ...Role) error {
	if err := by.check(chain, name, roles...); err != nil {
		return err
	}
	if err := id.revoked.check(tokenIn(chain[0])); err != nil {
		return err
	}
	id.revoked.saw(chain[0])
	return nil
}

// feedSigning keeps the signatures on plans and reports apart from those that the same key makes for TLS.
var feedSigning = &ed25519.Options{Context: "ebbgate plan"}

// Certificate is the DER chain that travels with this node's signatures.
func (id *Identity) Certificate() []byte {
	return slices.Concat(id.credentials.Load().Certificate.Certificate...)
}

// Sign signs a controller's plan, or another node's report.
func (id *Identity) Sign(message []byte) []byte {
	signature, err := id.key.Sign(nil, message, feedSigning)
	if err != nil {
		panic(err) // only the options can be wrong, and they are fixed
	}
	return signature
}

// VerifyFrom checks that a node of the site signed message. An empty name stands for any in the role.
func (id *Identity) VerifyFrom(want Peer, certificate, message, signature []byte) error {
	claim := signerClaim{want, sha256.Sum256(certificate)}
	cached, _ := id.signers.Load(claim)
	known, _ := cached.(signer)
	if !time.Now().Before(known.notAfter) {
		chain, err := x509.ParseCertificates(certificate)
		if err != nil {
			return err
		}
		if err := id.credentials.Load().check(chain, want.Name, want.Role); err != nil {
			return err
		}
		key, isEd25519 := chain[0].PublicKey.(ed25519.PublicKey)
		if !isEd25519 {
			return errors.New("the signer's key is not Ed25519")
		}
		known = signer{slices.Clone(key), chain[0].NotAfter, tokenIn(chain[0])}
		id.signers.Store(claim, known)
	}
	if err := id.revoked.check(known.token); err != nil {
		return err
	}
	return ed25519.VerifyWithOptions(known.key, message, signature, feedSigning)
}

// signerClaim says that a chain, named by its digest, is a node's.
type signerClaim struct {
	Peer
	chain [sha256.Size]byte
}

type signer struct {
	key      ed25519.PublicKey
	notAfter time.Time
	token    TokenID
}
