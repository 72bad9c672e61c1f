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
	prompt := 5
	for given := request.Get("messages.1.content").Str; given != ""; prompt++ {
		given = given[min(len(given), len(laggedTokens[prompt-5])):]
	}
	chunks = []string{counted(role, prompt, 0)}
	made, sent := "", 0
	for k, token := range rest {
		made += token
		end, finish := max(len(made)-held, 0), ""
		if k == len(rest)-1 {
			end, finish = len(made), "length"
		}
		chunks, sent = append(chunks, counted(delta(0, `"content":"`+made[sent:end]+`"`, finish), prompt, k+1)), end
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
					made := maxTokens
					if members != "" && whole.Usage.CompletionTokens < maxTokens { // a word of two tokens was written again
						made--
					}
					assert.Equal(t, strings.Join(laggedTokens[:made], ""), whole.Choices[0].Message.Content)
					assert.EqualValues(t, made, whole.Usage.CompletionTokens)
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

func TestAContinuationWhoseEndIsSwallowedIsNotWholeThoughItsEngineLags(t *testing.T) {
	settings := settings
	settings.HoldsForStops = true
	for _, shown := range [][]string{{"", " two", " six", " a"}, {"", " "}, {" t"}} {
		for swallowed := range 25 {
			request, c := parse(t, body(streamed+`,"stop":["Human:"]`)), &client{t: t}
			c.feed(start(t, request, chat.Progress{}), counted(role, 5, 0), text("One"))
			second, _ := chat.NewAnswer(request, settings, c.progress())
			chunks := []string{counted(role, 6, 0)}
			for _, content := range slices.Concat(shown, make([]string, swallowed)) {
				chunks = append(chunks, counted(text(content), 6, len(chunks)))
			}
			next, _ := c.play(second, append(chunks, counted(delta(0, "", "stop"), 6, len(chunks)))...)
			if swallowed < 3 || swallowed > 8+len("Human:") {
				assert.Equal(t, swallowed >= 3, next.Exists(), "%q, and then %d tokens", shown, swallowed)
			}
		}
	}
}
