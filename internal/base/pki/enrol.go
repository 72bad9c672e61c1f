package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
	"time"
)

// EnrolProtocol names enrolment in the TLS handshake, so that it can share the feed's port.
const EnrolProtocol = "ebbgate-enrol/1"

// ErrWrongPin means that a server's authority is not the one that was pinned.
var ErrWrongPin = errors.New("its authority does not match the pin")

// Pin names authorities by the hashes of their keys, with commas between.
type Pin string

var pinPattern = regexp.MustCompile(`^sha256:[0-9a-f]{64}(,sha256:[0-9a-f]{64})*$`)

// ParsePin checks a pin's form.
func ParsePin(text string) (Pin, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	if !pinPattern.MatchString(text) {
		return "", errors.New("a pin is sha256: and 64 hex digits, as `ebbgate join-token` prints it")
	}
	return Pin(text), nil
}

// ReadPin returns the pin of the authorities in a certificate directory.
func ReadPin(dir string) (Pin, error) {
	authorities, err := readAuthorities(dir)
	return Pin(strings.Join(pinsOf(authorities), ",")), err
}

// Pin names the authorities that the node trusts now.
func (id *Identity) Pin() Pin {
	return Pin(strings.Join(pinsOf(id.credentials.Load().authorities), ","))
}

// Replace takes some authorities out of a pin, and then puts others in.
func (p Pin) Replace(out, in Pin) Pin {
	kept := slices.DeleteFunc(strings.Split(string(p), ","), func(pin string) bool { return strings.Contains(string(out+in), pin) })
	return Pin(strings.Join(append(kept, string(in)), ","))
}

func pinsOf(authorities []*x509.Certificate) (pins []string) {
	for _, authority := range authorities {
		pins = append(pins, pinOf(authority))
	}
	return pins
}

// Stage is a digest of the authority that vouches for a node and of those that it trusts.
// Each step of a change of authority changes it. 0 stands for one that is not known.
type Stage uint32

func stageOf(issuerID []byte, authorities []*x509.Certificate) Stage {
	pins := slices.Compact(slices.Sorted(slices.Values(pinsOf(authorities))))
	return Stage(crc32.ChecksumIEEE(slices.Concat(issuerID, []byte(strings.Join(pins, ",")))) | 1)
}

// Stage is the node's own stage. An enrolled node has the stage of the controller that last signed its certificate.
func (id *Identity) Stage() Stage {
	own := id.credentials.Load()
	if own.authorityID != nil {
		return stageOf(own.authorityID, own.authorities)
	}
	return stageOf(own.Leaf.AuthorityKeyId, own.authorities)
}

// StageOf is the stage of the controller at the other end of an enrolment.
func StageOf(state tls.ConnectionState) Stage {
	return stageOf(state.PeerCertificates[0].AuthorityKeyId, state.PeerCertificates[1:])
}

func pinOf(authority *x509.Certificate) string {
	sum := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return "sha256:" + hex.EncodeToString(sum[:])
}

// NewApplicant returns a node with a new key, which trusts nobody and that nobody trusts until Adopt.
func NewApplicant(peer Peer) (*Identity, error) {
	if err := CheckName(peer.Name); err != nil {
		return nil, err
	}
	certificatePEM, keyPEM, err := sign(nodeTemplate(peer, 0), nil)
	if err != nil {
		return nil, err
	}
	own, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, err
	}
	return newIdentity(own, nil)
}

// ApplicantConfig connects only to a controller of the pinned authority, and shows it this node's key.
func (id *Identity) ApplicantConfig(pin Pin) *tls.Config {
	config := id.ClientConfigForAny(Controller)
	config.NextProtos = []string{EnrolProtocol}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != EnrolProtocol {
			return errors.New("it does not enrol nodes: it is a relay")
		}
		pinned := slices.DeleteFunc(slices.Clone(state.PeerCertificates[1:]), func(authority *x509.Certificate) bool {
			return !strings.Contains(string(pin), pinOf(authority))
		})
		if len(pinned) == 0 {
			return ErrWrongPin
		}
		return newTrust(pinned).check(state.PeerCertificates[:1], "", Controller)
	}
	return config
}

// Adopt takes a certificate from Vouch, which came over the connection with this state.
// The node then trusts the authorities that the controller does.
func (id *Identity) Adopt(state tls.ConnectionState, certificate []byte) error {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil {
		return err
	}
	controller, site := state.PeerCertificates[0], newTrust(state.PeerCertificates[1:])
	if err := site.check([]*x509.Certificate{leaf, controller}, id.Name, id.Role); err != nil {
		return fmt.Errorf("the new certificate: %w", err)
	}
	chain := tls.Certificate{Certificate: [][]byte{leaf.Raw, controller.Raw}, PrivateKey: id.key, Leaf: leaf}
	id.credentials.Store(&credentials{Certificate: chain, trust: site, authorityID: controller.AuthorityKeyId})
	id.signers.Clear() // it may have dropped their authority
	return nil
}

// handshake records when a controller or a relay showed its certificate, and whether this node trusted it.
type handshake struct {
	at      time.Time
	trusted bool
}

func (id *Identity) noteHandshake(peer *x509.Certificate, trusted bool) {
	if role := peerIn(peer).Role; role == Controller || role == Relay {
		id.lastHandshake.Store(&handshake{at: time.Now(), trusted: trusted})
	}
}

// LastDistrusted reports whether this node distrusted the last controller or relay that it dialled, and when that was. It is
// a sign that the site's authority has changed.
func (id *Identity) LastDistrusted() (stranger bool, metAt time.Time) {
	met := id.lastHandshake.Load()
	if met == nil {
		return false, time.Time{}
	}
	return !met.trusted, met.at
}

// WithEnrolment extends a server's config to accept anyone who asks for EnrolProtocol. Such a caller has proved only that
// it holds its key.
func (id *Identity) WithEnrolment(config *tls.Config) *tls.Config {
	own := id.credentials.Load()
	chain := tls.Certificate{Certificate: [][]byte{own.Leaf.Raw}, PrivateKey: id.key}
	for _, authority := range own.authorities {
		chain.Certificate = append(chain.Certificate, authority.Raw)
	}
	open := &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{chain}, NextProtos: []string{EnrolProtocol},
		ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
	}
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (chosen *tls.Config, err error) {
		if slices.Contains(hello.SupportedProtos, EnrolProtocol) {
			chosen = open
		}
		return chosen, nil
	}
	return config
}

// Application is what a caller of EnrolProtocol has proved.
type Application struct {
	// Peer has the role and the name that the caller asks for. Renewal is set if its certificate already has those.
	Peer
	Key     ed25519.PublicKey
	Renewal bool
	// Token and TokenID name its join token, once that has been checked.
	Token   string
	TokenID TokenID
}

// Application reads the caller's side of an enrolment's handshake.
func (id *Identity) Application(state tls.ConnectionState) (Application, error) {
	leaf := state.PeerCertificates[0]
	key, isEd25519 := leaf.PublicKey.(ed25519.PublicKey)
	peer := peerIn(leaf)
	if !isEd25519 || !peer.Role.Enrols() {
		return Application{}, errors.New("only a gate or a router can enrol, with an Ed25519 key")
	}
	renewal := id.credentials.Load().check(state.PeerCertificates, peer.Name, peer.Role) == nil
	return Application{Peer: peer, Key: key, Renewal: renewal}, CheckName(peer.Name)
}

// Vouch signs an applicant's certificate with this controller's own key, so that the authority's can stay offline.
func (id *Identity) Vouch(node Application, lifetime time.Duration) ([]byte, error) {
	own := id.credentials.Load().Leaf
	template := nodeTemplate(node.Peer, lifetime)
	template.Subject.SerialNumber = string(node.TokenID)
	if own.NotAfter.Before(template.NotAfter) {
		template.NotAfter = own.NotAfter
	}
	return x509.CreateCertificate(rand.Reader, template, own, node.Key, id.key)
}
