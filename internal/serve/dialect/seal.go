package dialect

import (
	"encoding/base64"
	"strings"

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

// unseal returns the reasoning in a seal, or shown if the value is not one of Ebbgate's.
func unseal(value gjson.Result, shown chat.Content) chat.Content {
	encoded, ours := strings.CutPrefix(value.Str, sealPrefix)
	reasoning, err := base64.StdEncoding.DecodeString(encoded)
	switch {
	case !ours || err != nil:
		return shown
	case len(reasoning) == 0:
		return nil
	}
	return text(escape(string(reasoning)))
}
