package chat_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// callAfterMove moves an answer inside the text before its call. The call names Rome, and then Rome or Oslo. Rome has the
// odds that are given, as its request's logit_bias changes them.
func callAfterMove(t *testing.T, members, first string, odds float64, unsafe bool) (arguments string, err error) {
	t.Helper()
	script := func(second string) []string {
		return tokenize(fmt.Sprintf(`So it is the value.%s{"name":"look_up","arguments":{"from":"%sRome","to":"%s"}}%s`, openCall, first, second, closeCall))
	}
	engine, c := vllm{tools: "hermes", script: script("Rome"), endTag: "<|end|>"}, &client{t: t}
	request, with := parse(t, body(streamed+offersTool+members)), engine.settings()
	with.StreamUnsafe = unsafe
	answer, _ := chat.NewAnswer(request, with, chat.Progress{})
	require.False(t, engine.run(c, answer, 3))
	answer, _ = chat.NewAnswer(request, with, c.progress())
	_, _ = c.play(answer, text("Other"))
	engine.onRequest = func(request gjson.Result) {
		said := strings.Join(engine.prompt(request), "")
		if request.Get("allowed_token_ids").Exists() { // Given both names, it prefers Rome.
			engine.script = script("Rome")
		} else if request.Get("max_tokens").Exists() && !regexp.MustCompile(`"to":"\w`).MatchString(said) {
			odds := odds * math.Exp(request.Get(fmt.Sprint("logit_bias.", engine.id("Rome"))).Num/request.Get("temperature").Num)
			engine.script = script(map[bool]string{true: "Rome", false: "Oslo"}[rand.Float64() < odds/(1+odds)])
		}
	}
	require.True(t, engine.run(c, answer, -1))
	out, err := answer.End()
	if err != nil {
		assert.NotContains(t, strings.Join(c.events, ""), "Rome", "its client has no part of the call")
		return "", err
	}
	c.take(out, nil)
	whole, _ := c.read()
	require.Equal(t, "So it is the value.", whole.Choices[0].Message.Content)
	require.Len(t, whole.Choices[0].Message.ToolCalls, 1)
	return whole.Choices[0].Message.ToolCalls[0].Function.Arguments, nil
}

// Rome is all but sure with these odds, and all but ruled out under this penalty.
const likely, sternPenalty = 1e12, `,"temperature":0.02,"presence_penalty":2`

func TestAPresencePenaltyCoversTheNewTokensOfAToolCallAfterAMove(t *testing.T) {
	for _, unsafe := range []bool{false, true} {
		for _, before := range []string{"", strings.Repeat("1234567890", 9)} {
			arguments, err := callAfterMove(t, sternPenalty, before, likely, unsafe)
			require.NoError(t, err)
			assert.JSONEq(t, `{"from":"`+before+`Rome","to":"Oslo"}`, arguments)
		}
	}
}

func TestARepeatInACallKeepsItsRightOdds(t *testing.T) {
	const answers = 500
	var kept float64
	for range answers {
		arguments, err := callAfterMove(t, `,"temperature":0.5,"presence_penalty":0.5`, "", 1, false)
		require.NoError(t, err)
		if !strings.Contains(arguments, "Oslo") {
			kept++
		}
	}
	assert.InDelta(t, 1/(1+math.E), kept/answers, 0.125) // over six standard errors, and half without the penalty
}

// The model's tokenizer drops the space in "a .", so the gate cannot read this call from its ids.
func TestACallThatTheGateCannotReadStandsOnlyIfItsParserSeesTheVeryDraw(t *testing.T) {
	arguments, err := callAfterMove(t, sternPenalty, "a .", 1e99, false)
	require.NoError(t, err)
	assert.JSONEq(t, `{"from":"a .Rome","to":"Rome"}`, arguments)
	_, err = callAfterMove(t, sternPenalty, "a .", likely, false)
	require.ErrorContains(t, err, "would miss its presence penalty")
}
