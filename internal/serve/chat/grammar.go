package chat

import (
	"fmt"
	"strings"

	"github.com/tidwall/sjson"
)

// mayBind reports whether a repeat that wrote other text can be made again under a grammar. That would rule out a tool call's special tokens.
func (a *Answer) mayBind() bool {
	return a.kind == callRepeat && !a.bound && a.settings.GrammarField != "" && !a.request.Tools
}

// withGrammar returns a request whose answer must begin with the client's text, and may then go on in any way.
func (a *Answer) withGrammar(body []byte) []byte {
	var grammar strings.Builder
	grammar.WriteString(`root ::= "`)
	for _, r := range string(a.text) {
		if r < ' ' || r == '"' || r == '\\' {
			fmt.Fprintf(&grammar, `\u%04X`, r)
		} else {
			grammar.WriteRune(r)
		}
	}
	grammar.WriteString(`" [\u0001-\U0010FFFF]*`)
	body, _ = sjson.SetBytes(body, a.settings.GrammarField, grammar.String()) // the path is well formed
	return body
}
