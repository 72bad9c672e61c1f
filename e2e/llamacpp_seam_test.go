//go:build long

package e2e_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

func startLlamaEngine(t *testing.T, write func(io.Writer) error, flags ...string) *upstream.Engine {
	site := &llamaSite{program: needProgram(t, "llama-server"), model: filepath.Join(t.TempDir(), "tiny.gguf")}
	file, err := os.Create(site.model)
	require.NoError(t, err)
	require.NoError(t, write(file))
	require.NoError(t, file.Close())
	address := freeAddress(t)
	site.serve(t, address, "tiny", flags...)
	engine, err := upstream.New("http://"+address, "")
	require.NoError(t, err)
	_, err = engine.Models(t.Context())
	require.NoError(t, err)
	return engine
}

// The tiny model says the same each time, so a failover would look right even if it started again. This shows that it need not.
func TestLlamaCppProvesWhatItContinues(t *testing.T) {
	for name, test := range map[string]struct {
		write func(io.Writer) error
		flags []string
		want  chat.Seam
	}{
		"as it comes":         {write: tinymodel.Write, want: chat.Seam{Text: true, Appends: true, Prefill: true, EchoesInReply: true}},
		"a thinking model":    {write: tinymodel.WriteThinking, want: chat.Seam{Text: true, Reasoning: true, Prefill: true, EchoesInReply: true}},
		"only when asked":     {write: tinymodel.Write, flags: []string{"--no-prefill-assistant"}, want: chat.Seam{Text: true, Appends: true, EchoesInReply: true}},
		"a built-in template": {write: tinymodel.Write, flags: []string{"--no-jinja", "--no-prefill-assistant", "--chat-template", "chatml"}},
	} {
		t.Run(name, func(t *testing.T) {
			engine := startLlamaEngine(t, test.write, test.flags...)
			seams, err := engine.SeamProof("tiny").Try(t.Context())
			require.NoError(t, err)
			assert.Equal(t, test.want, seams.Default)
			assert.Equal(t, test.want, seams.On)
			naming, err := engine.AdapterNaming(t.Context(), "tiny", "sql")
			require.NoError(t, err)
			assert.Equal(t, chat.AdapterUnproved, naming, "it serves its one model under any name")
		})
	}
}

// answerOn runs a request on an engine that is not proved to continue anything, for a client that has some text.
func answerOn(t *testing.T, engine *upstream.Engine, members, text string) (events gjson.Result, err error) {
	request, rejection := chat.Parse([]byte(`{"model":"tiny","stream":true,"stream_options":{"include_usage":true},"temperature":0,` + members + `}`))
	require.Nil(t, rejection)
	settings := chat.Settings{Pool: fleet.Small, Model: "tiny", GrammarField: engine.GrammarField(), NamesNoStop: engine.NamesNoStop()}
	answer, _ := chat.NewAnswer(request, settings, chat.Progress{})
	if text != "" {
		first, _ := sjson.Set(`{"choices":[{"delta":{}}]}`, "choices.0.delta.content", text)
		out, err := answer.Feed([]byte(first))
		require.NoError(t, err)
		from, rejection := chat.ParseProgress(string(out.Mark), text)
		require.Nil(t, rejection)
		answer, _ = chat.NewAnswer(request, settings, from)
	}
	var sent []byte
	for body := answer.EngineBody(); body != nil; body, _ = answer.Next(err) {
		var stream *upstream.Stream
		stream, err = engine.Start(t.Context(), upstream.Call{Body: body})
		require.NoError(t, err)
		for err == nil {
			var data []byte
			var out chat.Output
			if data, err = stream.Next(); err == nil {
				out, err = answer.Feed(data)
				sent = append(sent, out.Bytes...)
			}
		}
		stream.Close()
	}
	out, err := answer.End()
	list := strings.NewReplacer("data: [DONE]", "{}", "data: ", "", "\n\n", ",").Replace(string(append(sent, out.Bytes...)))
	return gjson.Parse("[" + strings.TrimSuffix(list, ",") + "]"), err
}

func TestLlamaCppIsHeldToTextThatItCannotContinue(t *testing.T) {
	engine := startLlamaEngine(t, tinymodel.Write, "--no-jinja", "--no-prefill-assistant", "--chat-template", "chatml")
	events, err := answerOn(t, engine, `"max_tokens":40,`+sayHi, "z\"\\\né世 a1\tab")
	require.NoError(t, err)
	var joined strings.Builder
	for _, text := range events.Get("#.choices.0.delta.content").Array() {
		joined.WriteString(text.Str)
	}
	rest := joined.String()
	assert.Greater(t, len(rest), 10)
	assert.True(t, strings.HasPrefix(tinymodel.Recite(50), "ab"+rest), rest)
}

func TestLlamaCppsStopAtTheEndOfThinkingIsNamed(t *testing.T) {
	engine := startLlamaEngine(t, tinymodel.WriteThinking)
	events, err := answerOn(t, engine, `"stop":["</think>"],"`+chat.NameStopField+`":true,`+sayHi, "")
	require.NoError(t, err)
	assert.Equal(t, "</think>", events.Get("#.choices.0.stop_reason|0").Str)
	assert.EqualValues(t, len([]rune(tinymodel.Thought()))+1, events.Get("#.usage.completion_tokens|0").Int())
}

func TestLlamaCppsStopIsNamedInAReplyThatIsNotStreamed(t *testing.T) {
	engine, stop := startLlamaEngine(t, tinymodel.Write), tinymodel.Recite(8)[5:]
	body, _ := sjson.Set(`{"model":"tiny","temperature":0,"max_tokens":40,"`+chat.NameStopField+`":true,`+sayHi+`}`, "stop", []string{"~~", stop})
	request, _ := chat.Parse([]byte(body))
	answer, _ := chat.NewAnswer(request, chat.Settings{Pool: fleet.Small, Model: "tiny", NamesNoStop: engine.NamesNoStop()}, chat.Progress{})
	stream, err := engine.Start(t.Context(), upstream.Call{Body: answer.EngineBody()})
	require.NoError(t, err)
	defer stream.Close()
	for data, err := stream.Next(); err == nil; data, err = stream.Next() {
		_, err = answer.Feed(data)
		require.NoError(t, err)
	}
	out, err := answer.End()
	require.NoError(t, err)
	assert.Equal(t, stop, gjson.GetBytes(out.Bytes, "choices.0.stop_reason").Str)
	assert.Equal(t, tinymodel.Recite(5), gjson.GetBytes(out.Bytes, "choices.0.message.content").Str)
}

func TestMessagesLeavesOutThePrefillThatLlamaCppRepeatsInAReply(t *testing.T) {
	engine, translator := startLlamaEngine(t, tinymodel.Write), dialect.For(dialect.MessagesPath)
	seams, err := engine.SeamProof("tiny").Try(t.Context())
	require.NoError(t, err)
	body, _ := translator.Request([]byte(`{"model":"tiny","temperature":0,"max_tokens":4,` +
		`"messages":[{"role":"user","content":"hi"},{"role":"assistant","content":"ab"}]}`))
	request, _ := chat.Parse(body)
	answer, _ := chat.NewAnswer(request, chat.Settings{Pool: fleet.Small, Model: "tiny", Seam: seams.For(request, chat.Progress{})}, chat.Progress{})
	reply, err := engine.Reply(t.Context(), upstream.Call{Body: answer.EngineBody()})
	require.NoError(t, err)
	_, err = answer.Feed(reply)
	require.NoError(t, err)
	out, err := answer.End()
	require.NoError(t, err)
	message, _ := translator.Whole(out.Bytes)
	assert.Equal(t, tinymodel.Recite(6), "ab"+gjson.GetBytes(message, "content.0.text").Str)
	assert.Equal(t, tinymodel.Recite(6), gjson.GetBytes(out.Bytes, "choices.0.message.content").Str, "chat gives the engine's own reply")
}
