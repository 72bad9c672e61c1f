package gatelink

import (
	"crypto/sha256"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// NewKey hashes an idempotency key. Its last bytes stand for the API key.
func NewKey(apiKeyName, idempotencyKey string) wire.Key {
	// A name holds no NUL, so no two tenants can make the same key.
	sum := sha256.Sum256([]byte(apiKeyName + "\x00" + idempotencyKey))
	tenant := sha256.Sum256([]byte(apiKeyName))
	key := wire.Key(sum[:])
	copy(key[wire.TenantAt:], tenant[:])
	return key.WithPrivate(strings.HasPrefix(idempotencyKey, chat.PrivateKeyPrefix))
}
