package upstream_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// renderer makes a request's prompt.
type renderer func(request gjson.Result) string

var token = regexp.MustCompile(`<[^>]*>|\w+|\s`)

const opening = "<user>ping<end><assistant><text>"

// transformers continues a message by cutting the rendered prompt after it. opens follows the opening of a new turn.
func transformers(opens string, message func(reasoning, content string) string) renderer {
	return func(request gjson.Result) string {
		last := request.Get("messages.1")
		if !last.Exists() {
			return opening + opens
		}
		prompt := opening + message(last.Get("reasoning").Str, last.Get("content").Str)
		if request.Get("continue_final_message").Bool() {
			return prompt
		}
		if prompt += "<end>"; request.Get("add_generation_prompt").Type == gjson.False {
			return prompt
		}
		return prompt + "<assistant><text>" + opens
	}
}

// harmony ends every message and opens a new turn, whatever the request says.
func harmony(request gjson.Result) string {
	if last := request.Get("messages.1"); last.Exists() {
		return opening + last.Get("content").Str + "<end><assistant><text>"
	}
	return opening
}

// appending is SGLang: the message's tokens follow the prompt for a new turn, which may open a thinking block.
func appending(switchable bool) renderer {
	return func(request gjson.Result) string {
		opens := "<think>"
		if switchable && request.Get("chat_template_kwargs.enable_thinking").Type == gjson.False {
			opens = ""
		}
		if last := request.Get("messages.1"); last.Exists() && !request.Get("continue_final_message").Bool() {
			return "<user>ping<end><user>" + last.Get("content").Str + "<end><assistant><text>" + opens
		}
		return opening + opens + request.Get("messages.1.content").Str
	}
}

// rendering serves chat by one renderer and /tokenize by another, if there is one.
func rendering(served, shown renderer) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request := gjson.ParseBytes(body)
		switch {
		case r.URL.Path == "/v1/chat/completions":
			prompt, label := served(request), "content"
			if strings.Contains(prompt, "<think>") && !strings.Contains(prompt, "</think>") {
				label = "reasoning"
			}
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprintf(w, "data: {\"choices\":[{\"delta\":{%q:\"x\"}}]}\n\n", label)
			fmt.Fprintf(w, "data: {\"choices\":[],\"usage\":{\"prompt_tokens\":%d}}\n\n", len(token.FindAllString(prompt, -1)))
		case shown != nil:
			tokens := token.FindAllString(shown(request), -1)
			_ = json.NewEncoder(w).Encode(map[string]any{"tokens": tokens, "token_strs": tokens})
		default:
			http.NotFound(w, r)
		}
	}
}

func TestOnlyTheServingPathProvesAContinuation(t *testing.T) {
	plain := transformers("", func(_, content string) string { return content })
	closes := transformers("", func(reasoning, content string) string {
		return "<think><nl>" + reasoning + "</think><nl>" + strings.TrimSpace(content)
	})
	thinks := transformers("<think>", func(reasoning, content string) string {
		return strings.TrimSuffix("<think>"+reasoning+"</think>"+content, "</think>")
	})
	channels := transformers("", func(_, content string) string { return "<channel>final<message>" + content })
	prefills := func(request gjson.Result) string { return opening + request.Get("messages.1.content").Str }
	for name, test := range map[string]struct {
		served, shown renderer
		want          chat.Seam
	}{
		"a plain template":                       {plain, plain, chat.Seam{Text: true, Appends: true}},
		"one that closes its thinking and trims": {closes, closes, chat.Seam{Text: true, Trims: true}},
		"the same with no /tokenize":             {closes, nil, chat.Seam{Text: true, Trims: true}},
		"one that leaves its thinking open":      {thinks, thinks, chat.Seam{Text: true, Reasoning: true, Appends: true}},
		"that with no /tokenize":                 {thinks, nil, chat.Seam{Text: true, Appends: true}},
		"one that chooses the kind of message":   {channels, channels, chat.Seam{Text: true, Framed: true}},
		"an engine that continues unasked":       {prefills, nil, chat.Seam{Text: true, Appends: true, Prefill: true}},
		"gpt-oss on vLLM":                        {harmony, plain, chat.Seam{}},
		"a new turn, and no /tokenize":           {harmony, nil, chat.Seam{}},
		"a new turn on both paths":               {harmony, harmony, chat.Seam{}},
		"an engine that drops the message":       {func(gjson.Result) string { return opening }, plain, chat.Seam{}},
		"an engine that counts nothing":          {func(gjson.Result) string { return "" }, plain, chat.Seam{}},
		"text inside a thinking block":           {appending(false), appending(false), chat.Seam{}},
		"a block that can be switched off":       {appending(true), nil, chat.Seam{Text: true, Appends: true, ThinkingOff: true}},
	} {
		seams, err := serve(t, rendering(test.served, test.shown)).SeamProof("m").Try(t.Context())
		require.NoError(t, err, name)
		assert.Equal(t, test.want, seams.Default, name)
	}
}

func TestEachSettingOfThinkingHasItsOwnProof(t *testing.T) {
	whenAsked := func(request gjson.Result) string {
		opens := "</think>"
		if request.Get("chat_template_kwargs.thinking").Bool() {
			opens = "<think>"
		}
		if last := request.Get("messages.1"); last.Exists() && !request.Get("continue_final_message").Bool() {
			return opening + last.Get("content").Str + "<end>" + opens
		}
		return opening + opens + request.Get("messages.1.content").Str
	}
	seams, err := serve(t, rendering(whenAsked, nil)).SeamProof("m").Try(t.Context())
	require.NoError(t, err)
	off := chat.Seam{Text: true, Appends: true, ThinkingOff: true}
	assert.Equal(t, chat.Seams{Default: chat.Seam{Text: true, Appends: true}, On: off, Off: off}, seams)
}

func TestAProofSeesHowTheRestOfTheTextComes(t *testing.T) {
	plain := transformers("<think><nl>", func(_, content string) string { return content })
	for want, delta := range map[chat.Seam]func(begun string) string{
		{Text: true, Mislabels: true}: func(string) string { return `"reasoning":"x"` },
		{Text: true, Echoes: true}:    func(begun string) string { return fmt.Sprintf(`"content":%q`, begun+"x") },
	} {
		seams, err := serve(t, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			request := gjson.ParseBytes(body)
			fmt.Fprintf(w, `data: {"choices":[{"delta":{%s}}],"usage":{"prompt_tokens":%d}}`+"\n\n",
				delta(request.Get("messages.1.content").Str), len(token.FindAllString(plain(request), -1)))
		}).SeamProof("m").Try(t.Context())
		require.NoError(t, err)
		assert.Equal(t, want, seams.Default)
	}
}

func TestABrokenConnectionDoesNotEndAProof(t *testing.T) {
	var asked atomic.Int32
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) <= 2 {
			_, _ = io.Copy(io.Discard, r.Body)
			panic(http.ErrAbortHandler)
		}
		reply(http.StatusBadRequest, "no")(w, r)
	})
	_, err := engine.SeamProof("m").Try(t.Context())
	assert.NoError(t, err)
	asked.Store(-1) // the transport itself sends again once, if a kept connection breaks
	_, err = engine.AdapterNaming(t.Context(), "m", "sql")
	assert.NoError(t, err)
}

func TestABusyEngineHasProvedNothingYet(t *testing.T) {
	for status, later := range map[int]bool{429: true, 500: true, 503: true, 400: false, 404: false} {
		engine := serve(t, reply(status, "no"))
		seam, err := engine.SeamProof("m").Try(t.Context())
		assert.Zero(t, seam)
		assert.Equal(t, later, err != nil, status)
		naming, err := engine.AdapterNaming(t.Context(), "m", "sql")
		assert.Equal(t, chat.AdapterUnproved, naming)
		assert.Equal(t, later, err != nil, status)
	}
}

func TestAnAdapterIsUsedOnlyByANameThatTheEngineHeeds(t *testing.T) {
	const rejects, base, chatPath = "", "base", "/v1/chat/completions"
	afterColon := func(request gjson.Result) string {
		_, adapter, _ := strings.Cut(request.Get("model").Str, ":")
		return adapter
	}
	loaded := func(adapter string) string { return map[string]string{"": base, "sql": "sql"}[adapter] }
	answers := 0
	for name, test := range map[string]struct {
		path    string
		weights func(request gjson.Result) string
		want    chat.AdapterNaming
	}{
		"vLLM":               {chatPath, func(r gjson.Result) string { return loaded(r.Get("model").Str) }, chat.AdapterAsModel},
		"vLLM's embeddings":  {"/v1/embeddings", func(r gjson.Result) string { return loaded(r.Get("model").Str) }, chat.AdapterAsModel},
		"SGLang":             {chatPath, func(r gjson.Result) string { return loaded(afterColon(r)) }, chat.AdapterAfterModel},
		"older SGLang":       {chatPath, func(r gjson.Result) string { return loaded(r.Get("lora_path").Str) }, chat.AdapterAfterModel},
		"no name is checked": {chatPath, func(r gjson.Result) string { return base + afterColon(r) }, chat.AdapterAfterModel},
		"no name is heeded":  {chatPath, func(gjson.Result) string { return base }, chat.AdapterUnproved},
		"no answer is the same": {chatPath, func(gjson.Result) string {
			answers++
			return fmt.Sprint(answers)
		}, chat.AdapterUnproved},
	} {
		naming, err := serve(t, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			weights := test.weights(gjson.ParseBytes(body))
			if r.URL.Path != test.path || weights == rejects {
				http.NotFound(w, r)
				return
			}
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `{"choices":[{"delta":{"content":%q}}]}`, weights)
		}).AdapterNaming(t.Context(), "m", "sql")
		require.NoError(t, err, name)
		assert.Equal(t, test.want, naming, name)
	}
}

func TestAProofGoesOnFromWhereABusyEngineStoppedIt(t *testing.T) {
	template := rendering(transformers("", func(_, content string) string { return content }), nil)
	want, err := serve(t, template).SeamProof("m").Try(t.Context())
	require.NoError(t, err)
	require.True(t, want.Default.Text)

	var asked atomic.Int32
	proof := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/tokenize" && asked.Add(1)%3 == 0 {
			reply(http.StatusTooManyRequests, "busy")(w, r)
			return
		}
		template(w, r)
	}).SeamProof("m")
	got, err := proof.Try(t.Context())
	for tries := 1; err != nil && tries < 24; tries++ {
		got, err = proof.Try(t.Context())
	}
	require.NoError(t, err)
	assert.Equal(t, want, got)
}

func TestAFinalHeaderIsKnownByItsLengthOnlyIfAPreamblesIsLonger(t *testing.T) {
	for pattern, want := range map[string]int{`<\|\w+\|>|comment|\w+`: 6, `<\|\w+\|>|\w+`: 0} {
		tokens := func(text string) []string { return regexp.MustCompile(pattern).FindAllString(text, -1) }
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			raw, _ := io.ReadAll(r.Body)
			prompt := "<|start|>user<|message|>ping<|end|><|start|>assistant"
			if begun := gjson.GetBytes(raw, "messages.1.content"); begun.Exists() {
				prompt += "<|channel|>analysis<|message|><|end|><|start|>assistant<|channel|>final<|message|>" + begun.Str
			}
			if r.URL.Path == "/v1/chat/completions" {
				fmt.Fprintf(w, "data: {\"usage\":{\"prompt_tokens\":%d}}\n\n", len(tokens(prompt)))
				return
			}
			assert.NoError(t, json.NewEncoder(w).Encode(map[string]any{
				"data":   []any{map[string]string{"id": "m", "owned_by": "llamacpp"}},
				"prompt": prompt, "tokens": tokens(gjson.GetBytes(raw, "content").Str),
			}))
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		seams, err := engine.SeamProof("m").Try(t.Context())
		require.NoError(t, err)
		assert.True(t, seams.Default.Framed)
		assert.Equal(t, want, seams.Default.FinalTokens)
	}
}

func TestSGLangsProofSaysHowAMessagesTextCanHoldReasoning(t *testing.T) {
	opensItself := func(request gjson.Result) string { return opening + request.Get("messages.1.content").Str }
	for opens, served := range map[string]renderer{"": appending(false), "<think>": opensItself} {
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/models" {
				fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"sglang"}]}`)
				return
			}
			rendering(served, nil)(w, r)
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		seams, err := engine.SeamProof("m").Try(t.Context())
		require.NoError(t, err)
		for _, seam := range []chat.Seam{seams.Default, seams.On} {
			assert.Equal(t, []string{opens, "</think>"}, []string{seam.ThoughtOpen, seam.ThoughtClose})
		}
	}
}
