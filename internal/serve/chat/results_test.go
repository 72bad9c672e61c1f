package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// In each conversation, ! is a turn with the calls a, b and c, ? is the user's, _ is a result with no id, and a letter is that call's result.
// A capital is an assistant's message with that one call, and a dot is one with none.
func TestEachResultStandsInThePlaceOfItsCall(t *testing.T) {
	long := strings.Repeat("x", 5000)
	for _, padding := range []string{"", long} {
		for sent, want := range map[string]string{
			"?!abc": "?!abc", "?!cab?!bac?": "?!abc?!abc?", "?!c": "?!--c", "?!b?a": "?!ab?", "?!zba": "?!abz", "?!ab": "?!ab", "?!_a": "?!_a",
			"?D!dabc": "?D!dabc", "?ABba": "?ABab", "?!.cba": "?!.abc", "?D?!dabc": "?D?!dabc", "?D?!cdba": "?D?!dabc", "?Dd!dabc": "?Dd!abcd",
		} {
			var messages []string
			for letter := range strings.SplitSeq(sent, "") {
				members := `"role":"tool","tool_call_id":"` + letter + `@"`
				switch letter {
				case "!":
					members = `"role":"assistant","tool_calls":[{"id":"a@"},{"id":"b@"},{"id":"c@"}]`
				case "A", "B", "D":
					members = `"role":"assistant","tool_calls":[{"id":"` + strings.ToLower(letter) + `@"}]`
				case ".":
					members = `"role":"assistant"`
				case "?":
					members = `"role":"user"`
				case "_":
					members = `"role":"tool"`
				}
				messages = append(messages, `{"content":"`+letter+`",`+strings.ReplaceAll(members, "@", padding)+`}`)
			}
			request, err := chat.Parse([]byte(`{"model":"m","messages":[` + strings.Join(messages, ",") + `]}`))
			require.Nil(t, err)
			var got strings.Builder
			for _, content := range gjson.GetBytes(request.Body, "messages.#.content").Array() {
				got.WriteString(strings.Replace(content.Str, "This tool call has no result yet.", "-", 1))
			}
			assert.Equal(t, want, got.String(), "%s, with %d more bytes in each id", sent, len(padding))
		}
	}
}
