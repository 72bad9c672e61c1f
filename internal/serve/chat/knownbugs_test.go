package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// The model samples another last word in each overlap, and its parser takes any output that opens with a call's JSON for one.
func TestProseThatQuotesACallStaysProseAfterAFailover(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool, text("An"), text(" example:"))
	next := gjson.ParseBytes(answer.EngineBody())
	for tries := 0; next.Get("messages.1.content").Str == "An"; tries++ {
		require.Less(t, tries, 10)
		next, _ = c.play(answer, text(" instance:"))
	}
	require.Equal(t, "An example:", next.Get("messages.1.content").Str)
	_, _ = c.play(answer, callOf("look_up"), delta(0, "", "tool_calls"))
	out, _ := answer.End()
	knownbug.Expect(t, "R1", func(t knownbug.T) {
		assert.NotContains(t, strings.Join(c.events, "")+string(out.Bytes), "look_up")
	})
}

// The engine has a cap of its own, of 4 tokens, which neither the request nor its context shows.
func TestACallThatItsEngineCutAndClosedEndsInLength(t *testing.T) {
	got := callsAndReasons(t, fourTools,
		counted(piece(0, `"name":"delete","arguments":"{\"path\":\"/home"`), 5, 4),
		counted(piece(0, `"arguments":"\"}"`), 5, 4), counted(delta(0, "", "tool_calls"), 5, 4))
	require.Contains(t, got, "[delete,{'path':'/home'}]")
	knownbug.Expect(t, "R3", func(t knownbug.T) { assert.Contains(t, got, "length") })
}

// The engine fails inside the stop string after one word, and the model samples another word when asked afresh.
func TestAOneWordAnswerWithToolsSurvivesAFailoverInItsStopString(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"stop":"</score>"`, text("0.71"))
	for next, tries := gjson.ParseBytes(answer.EngineBody()), 0; next.Exists(); tries++ {
		require.Less(t, tries, 10)
		if next.Get("continue_final_message").Bool() {
			next, _ = c.play(answer, counted(stop, 6, 3))
		} else {
			next, _ = c.play(answer, text("0.72"))
		}
	}
	_, err := answer.End()
	knownbug.Expect(t, "X407", func(t knownbug.T) { assert.NoError(t, err) })
}
