package chat

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/tidwall/sjson"
)

// mayBind reports whether a repeat that wrote other text can be made again under a grammar.
// That may ban added tokens, and so keep the model from closing a thinking block that has come as text.
func (a *Answer) mayBind() bool {
	tags := thinkingTag.FindAll(a.text, -1)
	thinks := len(tags) > 0 && tags[len(tags)-1][1] != '/'
	return a.kind == callRepeat && !a.bound && a.takesGrammar() && (!thinks || a.settings.GrammarField != VLLMRegexField)
}

var thinkingTag = regexp.MustCompile(`</?(\w+:)?think>`)

// takesGrammar is false with tools, since a grammar would rule out a call's special tokens.
func (a *Answer) takesGrammar() bool { return a.settings.GrammarField != "" && !a.request.Tools }

// VLLMRegexField is the GrammarField of vLLM. Its backends differ in the grammars that they read, and all read a regular expression.
const VLLMRegexField = "structured_outputs.regex"

// withGrammar returns a request whose answer must begin with the client's text, and may then go on in any way.
func (a *Answer) withGrammar(body []byte) []byte {
	if a.settings.GrammarField == VLLMRegexField {
		pattern := regexp.QuoteMeta(string(a.text)) + `[\s\S]*`
		body, _ = sjson.SetBytes(body, "guided_regex", pattern) // its name before release 0.11; the paths are well formed
		body, _ = sjson.SetBytes(body, VLLMRegexField, pattern)
		return body
	}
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
