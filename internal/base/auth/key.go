// Package auth checks the bearer keys of clients and operators against a
// credentials file, which holds only their hashes.
package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Role is what a key may do.
type Role string

// The roles. A command key may also view; a chat key may only chat. A join token may only enrol gates, and a join-router token only routers.
// A gateway's key may only chat, and only for a tenant that it names.
const (
	Chat       Role = "chat"
	Gateway    Role = "gateway"
	View       Role = "view"
	Command    Role = "command"
	Join       Role = "join"
	JoinRouter Role = "join-router"
)

// Allows reports whether a key with this role may do what needs the other.
func (r Role) Allows(needed Role) bool {
	return r == needed || r == Command && needed == View || r == Gateway && needed == Chat
}

// Key is one entry of the credentials file, or a gateway's tenant.
type Key struct {
	// Name stands for the key in logs and records.
	Name string `yaml:"name"`
	Role Role   `yaml:"role"`
	// SHA256 is the secret's hash in hex. Secrets are random, so a fast hash is enough.
	SHA256 string `yaml:"sha256"`
	// MaxConcurrent caps the key's requests in progress, over the whole site. 0 is no cap.
	MaxConcurrent int `yaml:"max_concurrent,omitempty"`
	// NeverDowngrade keeps the key's flexible requests in their class's first pool.
	NeverDowngrade bool `yaml:"never_downgrade,omitempty"`
	// StreamUnsafe streams output that cannot be continued, at the risk of an error in mid-answer.
	StreamUnsafe bool     `yaml:"stream_unsafe,omitempty"`
	Priority     Priority `yaml:"priority,omitempty"`
	// MayRunIn lets the key's requests be served at other sites.
	MayRunIn fleet.Residency `yaml:"may_run_in,omitempty"`
	// MayWaitS is how long the key's requests may wait before they start. 0 leaves that to their class.
	MayWaitS float64 `yaml:"may_wait_s,omitempty"`

	// tenantAlias is set only for a tenant.
	tenantAlias string
	// ownResidency is set if a tenant's header has given MayRunIn.
	ownResidency bool
	// running is the Keyring's, so that a reload does not reset it.
	running  *running
	standing Standing
	// uncapped is set if the key has no cap. Each reload's copy of the key shares it, until a reload adds a cap.
	uncapped *uncappedPeriod
}

// NewKey makes a key and its secret, which is not kept anywhere.
func NewKey(name string, role Role) (key Key, secret string) {
	secret = "ebb-" + strings.ToLower(rand.Text())
	return Key{Name: name, Role: role, SHA256: Hash(secret)}, secret
}

// Hash returns what the credentials file holds for a secret.
func Hash(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// Alias stands for the key at other sites. Only a site that has the same secret can tell whose it is.
func (k *Key) Alias() string {
	if k.IsTenant() {
		return k.tenantAlias
	}
	return Hash("alias " + k.SHA256)[:32]
}

// Sender is the name under which the lengths of the key's answers are learned.
// A tenant's is its Alias, since a site that gets its requests from a peer is not told its name.
func (k *Key) Sender() string { return cmp.Or(k.tenantAlias, k.Name) }

// uncappedPeriod is a time in which a key has no max_concurrent. Its context ends when the key gets one.
type uncappedPeriod struct {
	ctx context.Context
	end context.CancelFunc
}

// AfterCapped calls do, in its own goroutine, once a reload gives this key a cap. The key must have no cap yet, and must
// come from a Keyring.
func (k *Key) AfterCapped(do func()) (stop func() bool) {
	if k.uncapped == nil { // a tenant's header has lifted its gateway's cap, which no reload changes
		return func() bool { return true }
	}
	return context.AfterFunc(k.uncapped.ctx, do)
}

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// normalize checks the key, and forgives case where it has no meaning.
func (k *Key) normalize() error {
	k.Role = Role(strings.ToLower(string(k.Role)))
	k.SHA256 = strings.ToLower(k.SHA256)
	switch {
	case !namePattern.MatchString(k.Name):
		return errors.New("name must be 1 to 64 letters, digits or ._@-, and start with a letter or digit")
	case !k.Role.Allows(Chat) && k.Role != View && k.Role != Command && k.Role != Join && k.Role != JoinRouter:
		return fmt.Errorf("unknown role %q: use gateway, chat, view, command, join or join-router", k.Role)
	case !hashPattern.MatchString(k.SHA256):
		return errors.New("sha256 must be the secret's SHA-256 in 64 hex digits, not the secret itself")
	case k.SHA256 == Hash(""):
		return errors.New("sha256 is the hash of an empty secret")
	}
	return k.normalizeSettings()
}

// mostConcurrent is more than any site runs, and leaves room for the multiples of a cap that repeats get.
const mostConcurrent = 1 << 29

// normalizeSettings checks the settings that both the credentials file and a tenant's header can give.
func (k *Key) normalizeSettings() error {
	k.Priority = Priority(strings.ToLower(string(k.Priority)))
	k.MayRunIn = fleet.Residency(strings.ToLower(string(k.MayRunIn)))
	k.MaxConcurrent = min(k.MaxConcurrent, mostConcurrent)
	switch {
	case k.MaxConcurrent < 0:
		return errors.New("max_concurrent must not be negative")
	case k.Priority.level() < 0:
		return fmt.Errorf("unknown priority %.40q: use high, normal or low", k.Priority)
	case !k.MayRunIn.Known():
		return fmt.Errorf("unknown may_run_in %.40q: use site, area or any", k.MayRunIn)
	case !(k.MayWaitS >= 0 && k.MayWaitS <= fleet.MaxWaitS):
		return fmt.Errorf("may_wait_s must be from 0 to %d", fleet.MaxWaitS)
	case !k.Role.Allows(Chat) && (k.MayRunIn != "" || k.MayWaitS > 0):
		return errors.New("may_run_in and may_wait_s apply only to the chat role and to gateways")
	case !k.Role.Allows(Chat) && (k.MaxConcurrent > 0 || k.NeverDowngrade || k.StreamUnsafe || k.Priority != ""):
		return errors.New("max_concurrent, priority, never_downgrade and stream_unsafe apply only to the chat role and to gateways")
	}
	return nil
}
