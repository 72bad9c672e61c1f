package chat_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

var framed = chat.Seam{Text: true, Reasoning: true, Framed: true}

func seedOf(answer *chat.Answer) string { return gjson.GetBytes(answer.EngineBody(), "seed").Raw }

func TestAnAnswerHasANewSeedUntilItsClientHasText(t *testing.T) {
	for _, seam := range []chat.Seam{{}, framed} {
		for _, start := range [][]string{{role}, {role, thought("Hm")}} {
			request, c := parse(t, body(streamed+offersTool)), &client{t: t}
			first := startOn(t, seam, request, chat.Progress{})
			firstSeed := seedOf(first)
			c.feed(first, start...)

			second := startOn(t, seam, request, c.progress())
			secondSeed := seedOf(second)
			assert.NotEqual(t, firstSeed, secondSeed, "it would make the same mistake")
			assert.NotContains(t, string(second.EngineBody()), "continue_final_message", "no seed could make its text again")
			c.feed(second, append(start, text("One"))...)
			late := c.upTo(1)
			late.take(second.Replay(late.progress()))
			assert.Equal(t, c.progress().Text, late.progress().Text)

			third := startOn(t, seam, request, c.progress())
			assert.Equal(t, secondSeed, seedOf(third))
			c.finish(third, text("One"), text(" two"))
			whole, _ := c.read()
			assert.Equal(t, "One two", whole.Choices[0].Message.Content)
			assert.Equal(t, len(start)-1, strings.Count(strings.Join(c.events, ""), chat.RestartField))
		}
	}
}

func TestARunThatShowedNothingStillChangesTheSeed(t *testing.T) {
	request, c := parse(t, body(streamed+offersTool)), &client{t: t}
	c.feed(startOn(t, chat.Seam{}, request, chat.Progress{}), role)
	second := startOn(t, chat.Seam{}, request, c.progress())
	secondSeed := seedOf(second)
	c.feed(second, role, `{"choices":[{"index":0,"delta":{"tool_calls":[{"index":0,"id":"c","function":{"name":"","arguments":"{"}}]}}]}`)
	assert.NotEqual(t, secondSeed, seedOf(startOn(t, chat.Seam{}, request, c.progress())))
}

func TestOnlyASeedThatMeansNoneIsReplaced(t *testing.T) {
	for seed, kept := range map[string]bool{"7": true, "0": true, "-2": true, "-1": false, "null": false} {
		answer := startOn(t, framed, parse(t, body(streamed+`,"seed":`+seed)), chat.Progress{})
		assert.Equal(t, kept, seedOf(answer) == seed, seed)
		assert.Equal(t, 1, strings.Count(string(answer.EngineBody()), `"seed"`))
	}
}

func TestAnAnswerWithToolsGoesOnAtOnceOnlyIfItsHeaderWasAFinalMessages(t *testing.T) {
	seam := framed
	seam.FinalTokens = 6
	for name, test := range map[string]struct {
		members, lastThought string
		thoughtAt, textAt    int
		continued            bool
	}{
		"a final message":            {"", " so", 5, 12, true},
		"with hidden reasoning":      {`,"include_reasoning":false`, " so", 5, 12, true},
		"a preamble":                 {"", " so", 5, 13, false},
		"after reasoning held back":  {"", " so", 6, 13, false},
		"after the start of a tag":   {"", "<", 5, 12, false},
		"where a stop may hold text": {`,"stop":"so."`, " so", 5, 12, false},
	} {
		request, c := parse(t, body(streamed+offersTool+test.members)), &client{t: t}
		c.feed(startOn(t, seam, request, chat.Progress{}), counted(role, 5, 1), counted(thought("Hm"), 5, 4),
			counted(thought(test.lastThought), 5, test.thoughtAt), counted(text("One"), 5, test.textAt), counted(text(" two"), 5, test.textAt+1))
		next := startOn(t, seam, request, c.atRouter())
		require.Equal(t, test.continued, gjson.GetBytes(next.EngineBody(), "continue_final_message").Bool(), name)
		if test.continued {
			c.feed(next, text(" two"), text(" three"))
			assert.Contains(t, string(startOn(t, seam, request, c.atRouter()).EngineBody()), "continue_final_message", "so it does again")
		}
	}
}

func TestALongAnswerThatCannotBeContinuedGoesOnAtOnce(t *testing.T) {
	words := slices.Repeat([]string{text(" word")}, 300)
	for name, test := range map[string]struct {
		seam    chat.Seam
		members string
	}{
		"gpt-oss on vLLM":                 {chat.Seam{}, ""}, // its proof fails, since it starts a new turn
		"gpt-oss on vLLM with tools":      {chat.Seam{}, offersTool},
		"gpt-oss on llama.cpp with tools": {framed, offersTool},
	} {
		t.Run(name, func(t *testing.T) {
			answer, c := moved(t, test.seam, test.members, words...)
			require.NotNil(t, answer.EngineBody())
			given := gjson.GetBytes(answer.EngineBody(), "messages.1.content").Str
			const wordsInThreeSeconds = 150
			knownbug.Expect(t, "X2801", func(t knownbug.T) {
				assert.Less(t, len(strings.Fields(c.progress().Text))-len(strings.Fields(given)), wordsInThreeSeconds)
			})
		})
	}
}
