package chat

import (
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// rawMember is a top-level member of a request. Its key and value are JSON, and point into the body.
// A request keeps them, since each search of the body would walk through the whole prompt again.
type rawMember struct{ name, key, value string }

func (o *outline) members() (members []rawMember) {
	for key, value := range o.eachMember {
		key = o.expand(key)
		members = append(members, rawMember{key.Str, key.Raw, o.raw(value)})
	}
	return members
}

func (r *Request) field(name string) gjson.Result {
	for _, member := range r.members {
		if member.name == name {
			return gjson.Parse(member.value)
		}
	}
	return gjson.Result{}
}

// Digest identifies the request whatever its spacing and field order, so that an idempotency key which is
// reused for another request can be told from a repeat. Routers of different releases must agree on it.
func (r *Request) Digest() uint64 {
	digest := uint64(r.Endpoint)
	for _, member := range r.members {
		var hash xxhash.Digest
		hash.Reset()
		hashUnspaced(&hash, member.key+":")
		hashUnspaced(&hash, member.value)
		digest += hash.Sum64()
	}
	return digest
}

// hashUnspaced takes valid JSON, and leaves out the whitespace between its tokens.
func hashUnspaced(hash *xxhash.Digest, text string) {
	from := 0
	for at := 0; at < len(text); at++ {
		if text[at] == '"' {
			at = closingQuote(text, at)
		} else if text[at] <= ' ' {
			_, _ = hash.WriteString(text[from:at]) // a hash cannot fail
			from = at + 1
		}
	}
	_, _ = hash.WriteString(text[from:])
}

// closingQuote finds the end of the valid string that opens at text[at].
func closingQuote(text string, at int) int {
	for {
		at += 1 + strings.IndexByte(text[at+1:], '"')
		if backslashes := at - len(strings.TrimRight(text[:at], `\`)); backslashes%2 == 0 {
			return at
		}
	}
}
