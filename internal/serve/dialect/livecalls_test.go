package dialect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

func TestCallsThatAreNotHeldBackComeAsTheyAreMadeOneAtATime(t *testing.T) {
	call := func(index int, name, arguments string) string {
		return fmt.Sprintf(`"tool_calls":[{"index":%d,"function":{"name":%q,"arguments":%q}}]`, index, name, arguments)
	}
	for _, api := range apis {
		translator := dialect.For(api)
		translator.StreamCalls()
		for _, step := range []struct{ delta, sends string }{
			{call(0, "f", ""), ""},
			{call(0, "", `{"a":"ONE`), "ONE"},
			{call(1, "g", `{"b":"THREE`), ""},
			{`"content":"FIVE"`, ""},
			{call(0, "", `TWO"}`), "TWO FIVE THREE"},
			{call(1, "", `FOUR"}`), "FOUR"},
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
