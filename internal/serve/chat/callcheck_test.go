package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const (
	payment     = `{"text":"bob","amount":1250.75}`
	paymentCall = openCall + `{"name":"look_up","arguments":` + payment + "}" + closeCall
)

func TestACallIsAskedForAgainOnlyIfItsStreamSpoiltIt(t *testing.T) {
	for name, engine := range map[string]vllm{
		"a call alone":                  {script: tokenize(paymentCall)},
		"after text":                    {script: tokenize("So.\n" + paymentCall)},
		"after reasoning":               {reasoning: "qwen3", script: tokenize(openThink + thinking + "So.\n" + paymentCall)},
		"labelled as reasoning":         {reasoning: "deepseek_r1", opening: openThink, script: tokenize(thinking + "So.\n" + paymentCall)},
		"with no template of its own":   {distrusts: true, namesAll: true, script: tokenize("So.\n" + paymentCall)},
		"with several tokens to a step": {perChunk: 3, script: tokenize("So.\n" + paymentCall)},
	} {
		for _, spoils := range []string{"", "0.75", "5"} {
			for _, sampling := range []string{`,"temperature":0`, sampled} {
				engine.tools, engine.spoils, engine.replies = "hermes", spoils, 0
				got, _ := engine.ask(t, offersTool+sampling)
				assert.Equal(t, `["look_up"]`, gjson.Get(got.Calls, "#.name").Raw, name)
				assert.Equal(t, payment, gjson.Get(got.Calls, "0.arguments").Str, name) //nolint:testifylint // its layout is the model's too
				assert.Equal(t, "tool_calls", got.Finish, name)
				assert.EqualValues(t, len(engine.script)+1, got.Tokens, name)
				assert.Equal(t, min(len(spoils), 1), engine.replies, name)
			}
		}
	}
}

func TestASpoiltCallThatCannotBeReplacedIsAnError(t *testing.T) {
	for _, unsafe := range []bool{false, true} {
		engine, c := vllm{tools: "hermes", spoils: "0.75", script: tokenize("So.\n" + paymentCall)}, &client{t: t}
		settings := engine.settings()
		settings.StreamUnsafe = unsafe
		answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+sampled)), settings, chat.Progress{})
		events, _ := engine.serve(answer.Path(), gjson.ParseBytes(answer.EngineBody()))
		_, _ = c.play(answer, events...)
		if !unsafe {
			engine.script = tokenize("So.\nI will not.")
		}
		require.True(t, engine.run(c, answer, -1))
		_, err := answer.End()
		require.ErrorContains(t, err, "may have changed a tool call")
		assert.Equal(t, unsafe, strings.Contains(strings.Join(c.events, ""), "125"))
		assert.NotContains(t, strings.Join(c.events, ""), `"finish_reason":"`)
	}
}

func TestACallThatItsStreamSwallowedWholeIsFound(t *testing.T) {
	engine := vllm{tools: "hermes", losesCalls: true, script: tokenize("So.\n" + paymentCall)}
	got, _ := engine.ask(t, offersTool+sampled)
	assert.JSONEq(t, payment, gjson.Get(got.Calls, "0.arguments").Str)
	assert.Equal(t, "tool_calls", got.Finish)
}
