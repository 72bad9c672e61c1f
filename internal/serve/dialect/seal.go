package dialect

import (
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Both APIs have an opaque field in which a client returns reasoning that it was not shown, or does not keep: Anthropic's
// signature, and OpenAI's encrypted_content. Ebbgate puts the reasoning there, encoded but not secret, and so needs no state.
const sealPrefix = "ebbgate1:"

// seal encodes a block's reasoning. Of reasoning that was started again it keeps nothing.
func seal(b *block) string {
	if b.abandoned {
		return sealPrefix
	}
	return sealPrefix + base64.StdEncoding.EncodeToString(b.text)
}

// unsealedRoom bounds the JSON of all the reasoning in a body's seals. Any text fits, but a control character takes six bytes there.
func unsealedRoom(bodyBytes int) int { return min(bodyBytes/2*3+16<<10, chat.MaxBodyBytes) }

// unseal returns the reasoning in a seal, or shown if the value is not one of Ebbgate's. It stops once sealRoom is negative.
func (r *request) unseal(value gjson.Result, shown chat.Content) chat.Content {
	encoded, ours := strings.CutPrefix(value.Str, sealPrefix)
	reasoning, err := base64.StdEncoding.DecodeString(encoded)
	switch {
	case !ours || err != nil:
		return shown
	case len(reasoning) == 0:
		return nil
	}
	const pieceBytes = 4 << 10
	var escaped strings.Builder
	escaped.Grow(len(reasoning))
	for len(reasoning) > 0 && r.sealRoom >= 0 {
		end := min(pieceBytes, len(reasoning))
		for end < min(len(reasoning), pieceBytes+utf8.UTFMax) && !utf8.RuneStart(reasoning[end]) {
			end++
		}
		piece := escape(string(reasoning[:end]))
		escaped.WriteString(piece)
		reasoning, r.sealRoom = reasoning[end:], r.sealRoom-len(piece)
	}
	return text(escaped.String())
}
