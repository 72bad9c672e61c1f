package chat_test

import (
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"
)

// During an upgrade, a repeat may reach a router of 0.7.0, which works the digest out as this test does.
func TestADigestIsThatOfEarlierReleases(t *testing.T) {
	for _, text := range []string{``, `a b`, `\" b`, `\\`, `\\\" \\\\`, strings.Repeat(`x \"y\" \\ é\n`, 50)} {
		request := "{ \"model\" :\t\"m\",\r\n\"messages\": [ {\"role\": \"user\", \"content\": \"" + text + "\" } ] , \"a \\u0062\": { } }"
		var want uint64
		for key, value := range gjson.Parse(request).ForEach {
			want += xxhash.Sum64(pretty.Ugly([]byte(key.Raw + ":" + value.Raw)))
		}
		assert.Equal(t, want, parse(t, request).Digest(), text)
		assert.Equal(t, want, parse(t, `{"ebbgate_received":"So",`+request[1:]).Digest(), text)
	}
}
