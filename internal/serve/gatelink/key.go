package gatelink

import (
	"crypto/sha256"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Tenant stands for an API key at a gate.
type Tenant [4]byte

// NewKey hashes an idempotency key. Its last bytes are the Tenant, so that a gate can share its memory fairly.
func NewKey(apiKeyName, idempotencyKey string) attempt.Key {
	// A name holds no NUL, so no two tenants can make the same key.
	sum := sha256.Sum256([]byte(apiKeyName + "\x00" + idempotencyKey))
	tenant := sha256.Sum256([]byte(apiKeyName))
	key := attempt.Key(sum[:])
	copy(key[len(key)-len(Tenant{}):], tenant[:])
	return key.WithPrivate(strings.HasPrefix(idempotencyKey, chat.PrivateKeyPrefix))
}

// TenantOf says whose a key is.
func TenantOf(key attempt.Key) Tenant { return Tenant(key[len(key)-len(Tenant{}):]) }
