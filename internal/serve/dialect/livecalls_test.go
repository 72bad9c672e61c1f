package dialect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

func callPiece(index int, name, arguments string) string {
	return fmt.Sprintf(`"tool_calls":[{"index":%d,"function":{"name":%q,"arguments":%q}}]`, index, name, arguments)
}

func TestCallsThatAreNotHeldBackComeAsTheyAreMadeOneAtATime(t *testing.T) {
	for _, api := range apis {
		translator := dialect.For(api)
		translator.StreamCalls()
		for _, step := range []struct{ delta, sends string }{
			{callPiece(0, "f", ""), ""},
			{callPiece(0, "", `{"a":"ONE`), "ONE"},
			{callPiece(1, "g", `{"b":"THREE`), ""},
			{`"content":"FIVE"`, ""},
			{callPiece(0, "", `TWO"}`), "TWO FIVE THREE"},
			{callPiece(1, "", `FOUR"}`), "FOUR"},
		} {
			var sent []string
			for line := range strings.Lines(string(translator.Lines(nil, []byte(`data: {"choices":[{"delta":{`+step.delta+"}}]}\n\n")))) {
				for _, word := range []string{"ONE", "TWO", "THREE", "FOUR", "FIVE"} {
					if strings.Contains(line, `"delta"`) && strings.Contains(line, word) {
						sent = append(sent, word)
					}
				}
			}
			assert.Equal(t, step.sends, strings.Join(sent, " "), api)
		}
		assert.NotRegexp(t, "input_json_delta|arguments.delta|\"error\":{", string(translator.Lines(nil, []byte("data: [DONE]\n\n"))), api)
	}
}

// streamLive translates a stream of deltas with its calls not held back.
func streamLive(api string, deltas ...string) string {
	translator := dialect.For(api)
	translator.StreamCalls()
	var out []byte
	for _, delta := range deltas {
		out = translator.Lines(out, []byte(`data: {"choices":[{"delta":{`+delta+"}}]}\n\n"))
	}
	return string(translator.Lines(out, []byte("data: [DONE]\n\n")))
}

func TestOtherOutputInTheMiddleOfALiveCallWaitsForItsEnd(t *testing.T) {
	for _, api := range apis {
		for _, kind := range []string{"reasoning", "refusal", "content"} {
			sent := streamLive(api, callPiece(0, "f", `{"a":"ONE`), `"`+kind+`":"THREE"`, callPiece(0, "", `TWO"}`), `"`+kind+`":"FOUR"`)
			assert.Regexp(t, `delta.*ONE(?s:.*)delta.*TWO(?s:.*)delta.*THREE(?s:.*)FOUR`, sent, "%s, %s", api, kind)
			assert.NotContains(t, sent, `"error":{`)
		}
	}
}

func TestALiveCallThatGoesOnAfterItsBlockHasEndedIsAnError(t *testing.T) {
	for _, api := range apis {
		first, second := callPiece(0, "f", "{}"), callPiece(1, "g", "{}")
		assert.Contains(t, streamLive(api, first, second, callPiece(0, "", `{"a":1}`)), `"error":{`, api)
		assert.NotContains(t, streamLive(api, first, second, callPiece(0, "", " ")), `"error":{`, api)
	}
}
