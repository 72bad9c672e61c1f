package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These digests are what 0.7.0 gives. A repeat may reach a router of that release during an upgrade.
func TestATenantsDigestIsThatOfTheLastRelease(t *testing.T) {
	for members, want := range map[string]uint64{`,"cache_salt":"s", "extra_key" : 0`: 1764917614538002526, `,"extra_key":0`: 15670847000064768941} {
		assert.Equal(t, want, parse(t, body(members)).DigestFor("gateway/ann"), members)
	}
}
