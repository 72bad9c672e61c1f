package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestATenantsLargestBodyCanHaveACacheSalt(t *testing.T) {
	salt := func(bytes int) *chat.Error {
		padded := func(padBytes int) string {
			return body(`,"cache_salt":"s","pad":"` + strings.Repeat("x", padBytes) + `"`)
		}
		_, err := parse(t, padded(bytes-len(padded(0)))).SaltedFor("tenant")
		return err
	}
	assert.Nil(t, salt(chat.MaxBodyBytes-64))
	err := salt(chat.MaxBodyBytes)
	knownbug.Expect(t, "X7712", func(t knownbug.T) { assert.Nil(t, err) })
}
