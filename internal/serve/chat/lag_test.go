package chat_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

var laggedTokens = []string{"Four", " six", " ten", " one", " a", " remarkably", " long", " wo", "rd", " is", " here", ".", " And", " so", " it", " ends"}

// tokensAfter returns those that the model has yet to write.
func tokensAfter(request gjson.Result) (rest []string) {
	given := request.Get("messages.1.content").Str
	for _, token := range laggedTokens {
		had := min(len(given), len(token))
		if given = given[had:]; had < len(token) {
			rest = append(rest, token[had:])
		}
	}
	return rest[:min(len(rest), int(request.Get("max_tokens").Int()))]
}

// lagging plays vLLM, which holds back all but a character of the longest stop string's length.
func lagging(request gjson.Result) (chunks []string) {
	rest, held := tokensAfter(request), len(request.Get("stop.0").Str)-1
	chunks = []string{counted(role, 5, 0)}
	made, sent := "", 0
	for k, token := range rest {
		made += token
		end, finish := max(len(made)-held, 0), ""
		if k == len(rest)-1 {
			end, finish = len(made), "length"
		}
		chunks, sent = append(chunks, counted(delta(0, `"content":"`+made[sent:end]+`"`, finish), 5, k+1)), end
	}
	return chunks
}

func TestTokensThatAnEngineHoldsBackForAStopStringCountOnce(t *testing.T) {
	const maxTokens = 12
	settings := settings
	settings.HoldsForStops = true
	for _, members := range []string{"", offersTool} {
		for _, stop := range []string{"##", "Human:", "Observation:"} {
			for breakAt := 1; breakAt <= maxTokens; breakAt++ {
				t.Run(fmt.Sprint(len(members), stop, breakAt), func(t *testing.T) {
					request, c := parse(t, body(fmt.Sprintf(`%s%s,"max_tokens":%d,"stop":[%q]`, streamed, members, maxTokens, stop))), &client{t: t}
					first, _ := chat.NewAnswer(request, settings, chat.Progress{})
					c.feed(first, lagging(gjson.ParseBytes(first.EngineBody()))[:breakAt]...)
					second, _ := chat.NewAnswer(request, settings, c.progress())
					for next := gjson.ParseBytes(second.EngineBody()); next.Exists(); {
						next, _ = c.play(second, lagging(next)...)
					}
					c.take(second.End())
					whole, _ := c.read()
					right := []string{strings.Join(laggedTokens[:maxTokens], "")}
					if members != "" { // a word is written again, and nothing shows where a call's first tokens part
						right = append(right, strings.Join(laggedTokens[:maxTokens-1], ""), strings.Join(laggedTokens[:maxTokens+1], ""))
					}
					assert.Contains(t, right, whole.Choices[0].Message.Content)
					assert.EqualValues(t, maxTokens, whole.Usage.CompletionTokens)
				})
			}
		}
	}
}

func TestAnAnswerAtTheLimitOfItsSizeSaysThatItWasCutOff(t *testing.T) {
	long := strings.Repeat("a", chat.MaxAnswerBytes/8+1)
	for finish, want := range map[string]string{"": `["length",8]`, "stop": `["stop",9]`} {
		answer, c := start(t, parse(t, body("")), chat.Progress{}), &client{t: t}
		for range 7 {
			c.feed(answer, text(long))
		}
		_, err := c.play(answer, delta(0, `"content":"`+long+`"`, finish), counted(`{"choices":[]}`, 5, 9))
		require.ErrorIs(t, err, io.EOF)
		out, err := answer.End()
		require.NoError(t, err)
		assert.JSONEq(t, want, gjson.GetBytes(out.Bytes, "[choices.0.finish_reason,usage.completion_tokens]").Raw)
	}
}

// described adds to each chunk of lagging the logprobs and id of the token that its step made.
func described(request gjson.Result) []string {
	chunks := lagging(request)
	for k, token := range tokensAfter(request) {
		chunks[k+1], _ = sjson.SetRaw(chunks[k+1], "choices.0.logprobs", fmt.Sprintf(`{"content":[{"token":%q}]}`, token))
		chunks[k+1], _ = sjson.Set(chunks[k+1], "choices.0.token_ids", []int{len(token)})
	}
	return chunks
}

func TestTokensThatAnEngineHoldsBackForAStopStringAreDescribedOnce(t *testing.T) {
	settings := settings
	settings.HoldsForStops = true
	for _, members := range []string{"", offersTool} {
		for _, stop := range []string{"##", "Human:", "Observation:"} {
			for breakAt := 1; breakAt <= len(laggedTokens); breakAt++ {
				t.Run(fmt.Sprint(len(members), stop, breakAt), func(t *testing.T) {
					request, c := parse(t, body(fmt.Sprintf(`%s%s,"logprobs":true,"max_tokens":99,"stop":[%q]`, streamed, members, stop))), &client{t: t}
					first, _ := chat.NewAnswer(request, settings, chat.Progress{})
					c.feed(first, described(gjson.ParseBytes(first.EngineBody()))[:breakAt]...)
					second, _ := chat.NewAnswer(request, settings, c.progress())
					for next := gjson.ParseBytes(second.EngineBody()); next.Exists(); {
						chunks := described(next)
						chunks[len(chunks)-1] = strings.Replace(chunks[len(chunks)-1], `"length"`, `"stop"`, 1)
						next, _ = c.play(second, chunks...)
					}
					c.take(second.End())
					whole, _ := c.read()
					assert.Equal(t, strings.Join(laggedTokens, ""), whole.Choices[0].Message.Content)
					events := gjson.Parse("[" + strings.Join(c.events[:len(c.events)-1], ",") + "]")
					var tokens []string
					for _, token := range events.Get("#.choices.0.logprobs.content.#.token|@flatten").Array() {
						tokens = append(tokens, token.Str)
					}
					assert.Equal(t, laggedTokens, tokens)
					assert.Len(t, events.Get("#.choices.0.token_ids|@flatten").Array(), len(laggedTokens))
				})
			}
		}
	}
}

// engineStep has the tokens that one step makes, and the output that comes with them.
type engineStep struct {
	tokens             []string
	reasoning, content string
}

// brokenAfter plays vLLM's steps until it dies. It returns what the client's logprobs spell, and the next engine's request.
func brokenAfter(t *testing.T, members string, steps ...engineStep) (spelt string, next gjson.Result) {
	t.Helper()
	settings := settings
	settings.HoldsForStops, settings.Seam = true, chat.Seam{Text: true, Reasoning: true, CallsAfterText: true}
	request, c := parse(t, body(streamed+members)), &client{t: t}
	first, _ := chat.NewAnswer(request, settings, chat.Progress{})
	c.feed(first, counted(role, 5, 0))
	made := 0
	for _, step := range steps {
		chunk := text(step.content)
		if step.reasoning != "" {
			chunk, _ = sjson.Set(chunk, "choices.0.delta.reasoning", step.reasoning)
		}
		for at, token := range step.tokens {
			chunk, _ = sjson.Set(chunk, fmt.Sprintf("choices.0.logprobs.content.%d.token", at), token)
		}
		made += len(step.tokens)
		c.feed(first, counted(chunk, 5, made))
	}
	for _, event := range c.events {
		for _, token := range gjson.Get(event, "choices.0.logprobs.content.#.token").Array() {
			spelt += token.Str
		}
	}
	second, _ := chat.NewAnswer(request, settings, c.progress())
	return spelt, gjson.ParseBytes(second.EngineBody())
}

func TestAnAnswerThatMovesJustAfterItsReasoningHasAllItsTextDescribed(t *testing.T) {
	spelt, next := brokenAfter(t, `,"logprobs":true,"stop":["END"]`,
		engineStep{tokens: []string{"Well"}, reasoning: "We"}, engineStep{tokens: []string{"</think>"}, reasoning: "ll"},
		engineStep{tokens: []string{"A"}}, engineStep{tokens: []string{" big"}, content: "A b"},
	)
	require.Contains(t, spelt, "Well")
	_, described, _ := strings.Cut(spelt, "</think>")
	knownbug.Expect(t, "X4781", func(t knownbug.T) { assert.Equal(t, next.Get("messages.1.content").Str, described) })
}

func TestShortTokensThatWereHeldBackAllCountTowardsTheCap(t *testing.T) {
	_, next := brokenAfter(t, `,"max_tokens":9,"stop":["Question:"]`,
		engineStep{tokens: []string{"1"}}, engineStep{tokens: []string{"2"}}, engineStep{tokens: []string{"3"}},
		engineStep{tokens: []string{" million"}, content: "123"},
	)
	require.Equal(t, "123", next.Get("messages.1.content").Str)
	knownbug.Expect(t, "X4782", func(t knownbug.T) { assert.EqualValues(t, 9-3, next.Get("max_tokens").Int()) })
}

func TestATagThatSharedAStepWithTextIsDescribedAndCountedOnce(t *testing.T) {
	spelt, next := brokenAfter(t, offersTool+`,"logprobs":true,"max_tokens":9`, engineStep{tokens: []string{"Sure", "<tool_call>"}, content: "Sure"})
	require.Equal(t, "Sure", next.Get("messages.1.content").Str, "so the model writes the tag again")
	knownbug.Expect(t, "X4783", func(t knownbug.T) {
		assert.Equal(t, "Sure", spelt)
		assert.EqualValues(t, 9-1, next.Get("max_tokens").Int())
	})
}

func TestAContinuationWhoseEndIsSwallowedIsNotWholeThoughItsTextWaitedForLogprobs(t *testing.T) {
	settings := settings
	settings.HoldsForStops = true
	for _, members := range []string{"", `,"logprobs":true`} {
		for _, shown := range [][]string{{"", " two", " six", " a"}, {"", " "}, {" t"}} {
			for swallowed := range 25 {
				request, c := parse(t, body(streamed+members+`,"stop":["Human:"]`)), &client{t: t}
				c.feed(start(t, request, chat.Progress{}), counted(role, 5, 0), text("One"))
				second, _ := chat.NewAnswer(request, settings, c.progress())
				chunks := []string{counted(role, 5, 0)}
				for _, content := range slices.Concat(shown, make([]string, swallowed)) {
					chunks = append(chunks, counted(text(content), 5, len(chunks)))
				}
				next, _ := c.play(second, append(chunks, counted(delta(0, "", "stop"), 5, len(chunks)))...)
				if swallowed < 3 || swallowed > 8+len("Human:") {
					assert.Equal(t, swallowed >= 3, next.Exists(), "%s: %q, and then %d tokens", members, shown, swallowed)
				}
			}
		}
	}
}

func TestASwallowedEndIsNotDescribed(t *testing.T) {
	settings := settings
	settings.HoldsForStops = true
	request, c := parse(t, body(streamed+`,"logprobs":true,"stop":["Human:"]`)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), counted(role, 5, 0), text("One"))
	second, _ := chat.NewAnswer(request, settings, c.progress())
	chunks := []string{counted(role, 5, 0)}
	for _, content := range slices.Concat([]string{"", " two", " six", " a"}, make([]string, 20)) {
		token := " swallowed"
		if len(chunks) <= 4 {
			token = []string{" two", " six", " a", " cat"}[len(chunks)-1]
		}
		chunk, _ := sjson.Set(text(content), "choices.0.logprobs.content.0.token", token)
		chunks = append(chunks, counted(chunk, 5, len(chunks)))
	}
	next, _ := c.play(second, append(chunks, counted(delta(0, "", "stop"), 5, len(chunks)))...)
	require.True(t, next.Exists(), "so the rest is written and described again")
	knownbug.Expect(t, "X5401", func(t knownbug.T) { assert.Zero(t, strings.Count(strings.Join(c.events, ""), "swallowed")) })
}
