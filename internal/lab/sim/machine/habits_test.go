package machine

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

const withCall = `,"tools":[{"function":{"name":"f"}}],"sim_tool_call_tokens":`

// reply can be read while it is being written.
type reply struct {
	*httptest.ResponseRecorder
	mu sync.Mutex
}

func (r *reply) Write(data []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ResponseRecorder.Write(data)
}

func (r *reply) text() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Body.String()
}

// inBubble runs a machine on a fake clock. ask starts a request to its large engine, whose response fills as time passes.
func inBubble(t *testing.T, test func(t *testing.T, ask func(method, path, body string) *reply)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		m, err := New(testConfig(1))
		require.NoError(t, err)
		go m.Run(t.Context())
		test(t, func(method, path, body string) *reply {
			response := &reply{ResponseRecorder: httptest.NewRecorder()}
			go m.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, "/large/3"+path, strings.NewReader(body)))
			synctest.Wait()
			return response
		})
	})
}

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// deltas lists the values of one field in a stream's chunks.
func deltas(stream, path string) (values []string) {
	for lines := bufio.NewScanner(strings.NewReader(stream)); lines.Scan(); {
		if value := gjson.Get(strings.TrimPrefix(lines.Text(), "data: "), path).String(); value != "" {
			values = append(values, value)
		}
	}
	return values
}

func TestAWithheldCallIsSilentWhileTheCountersGoOn(t *testing.T) {
	inBubble(t, func(t *testing.T, ask func(method, path, body string) *reply) {
		counter := func(name string) (value int) {
			_, line, _ := strings.Cut(ask(http.MethodGet, "/metrics", "").text(), "\nvllm:"+name+`{engine="0",model_name="larkspur-large"} `)
			_, err := fmt.Sscan(line, &value)
			require.NoError(t, err)
			return value
		}
		response := ask(http.MethodPost, "/v1/chat/completions", `{`+hello+withCall+`200,"stream":true,"sim_output_tokens":202,"sim_prompt_tokens":77}`)
		pass(time.Second)
		sent, generated := response.text(), counter("generation_tokens_total")
		assert.Equal(t, []string{"L0.2cf2 ", "L1.2cf2 "}, deltas(sent, "choices.0.delta.content"))
		pass(time.Second)
		assert.Equal(t, sent, response.text())
		assert.InDelta(t, 60, counter("generation_tokens_total")-generated, 4)
		pass(2 * time.Second)
		calls := deltas(response.text(), "choices.0.delta.tool_calls.0.function.arguments")
		require.Len(t, calls, 1)
		assert.Regexp(t, `^{"text":"L2.2cf2 .* L201.2cf2 "}$`, calls[0])
		assert.Equal(t, []int{202, 77}, []int{counter("generation_tokens_total"), counter("prompt_tokens_total")})
	})
}

func TestOtherSilencesAndErrors(t *testing.T) {
	const content = "choices.0.delta.content"
	for _, c := range []struct {
		fields, path string
		status       int
		// early is what has come after 1 s, and whole after 3.
		early, whole int
	}{
		{`"sim_output_tokens":2,"sim_prepare_ms":1500`, content, 200, 0, 2},
		{`"sim_output_tokens":2,"sim_reasoning_tokens":100,"include_reasoning":false`, "usage.completion_tokens", 200, 1, 4},
		{`"sim_output_tokens":150,"stream_interval":100`, content, 200, 1, 3},
		{`"sim_output_tokens":100,"n":4,"sim_short_choice_tokens":1`, "choices.0.finish_reason", 200, 3, 4},
		{`"sim_error_status":400,"sim_prepare_ms":1500`, "error.message", 400, 0, 1},
		{`"sim_error_status":500`, "error.message", 500, 1, 1},
		{`"sim_error_status":500,"sim_error_after_tokens":100`, "error.message", 200, 0, 1},
	} {
		inBubble(t, func(t *testing.T, ask func(method, path, body string) *reply) {
			response := ask(http.MethodPost, "/v1/chat/completions",
				`{"stream":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true},`+hello+`,`+c.fields+`}`)
			pass(time.Second)
			assert.Len(t, deltas(response.text(), c.path), c.early, c.fields)
			pass(2 * time.Second)
			assert.Len(t, deltas(response.text(), c.path), c.whole, c.fields)
			assert.Empty(t, deltas(response.text(), "choices.0.delta.reasoning"), c.fields)
			assert.Equal(t, c.status, response.Code, c.fields)
			assert.Equal(t, c.status == http.StatusOK, strings.HasSuffix(response.text(), "data: [DONE]\n\n"), c.fields)
		})
	}
}

func TestARefusingEngineIsHealthy(t *testing.T) {
	r := newRig(t, 100)
	for fault, want := range map[Fault]int{{Kind: Refuse, Status: 429}: 429, {Kind: Heal}: 200} {
		require.NoError(t, Inject(t.Context(), r.large, fault))
		status, _ := r.chat(r.large, hello+`,"max_tokens":1`)
		health, _ := r.get(r.large + "/health")
		assert.Equal(t, []int{want, 200}, []int{status, health})
	}
}

func TestWhetherReasoningContinuesDependsOnTheTemplate(t *testing.T) {
	given := func(reasoning, text string) string {
		return strings.Replace(continuing(text), `"assistant",`, `"assistant","reasoning_content":"`+reasoning+`",`, 1) +
			`,"sim_reasoning_tokens":2,"sim_output_tokens":2,"return_token_strs":true`
	}
	for drops, want := range map[bool]struct{ inThought, inText, rendered string }{
		false: {`["R1.2cf2 ","L0.2cf2 L1.2cf2 "]`, `["L1.2cf2 "]`, "assistant\n<think>\nR0.2cf2 "},
		true:  {`["R0.2cf2 R1.2cf2 ","L0.2cf2 L1.2cf2 "]`, `["L1.2cf2 ",null]`, "assistant\n"},
	} {
		config := testConfig(100)
		config.DropsReasoning = drops
		r := rigWith(t, config)
		ask := func(fields string) string {
			_, body := r.chat(r.large, fields)
			return gjson.Get(body, "choices.0.message.[reasoning,content]").Raw
		}
		assert.JSONEq(t, want.inThought, ask(given("R0.2cf2 ", "")))
		assert.JSONEq(t, want.inText, ask(given("R0.2cf2 R1.2cf2 ", "L0.2cf2 ")))

		_, body := r.read(http.Post(r.large+"/tokenize", "application/json", strings.NewReader("{"+given("R0.2cf2 ", "")+"}")))
		var rendered strings.Builder
		for _, piece := range gjson.Get(body, "token_strs").Array() {
			rendered.WriteString(piece.Str)
		}
		assert.Equal(t, "<|im_start|>user\nhello<|im_end|>\n<|im_start|>"+want.rendered, rendered.String())
	}
}

func TestAnAdaptersCompletionIsContinued(t *testing.T) {
	request, err := parseRequest("/v1/completions", []byte(`{"prompt":"Hi A0.beef A1.beef "}`))
	require.NoError(t, err)
	_, given := request.split()
	assert.EqualValues(t, "A0.beef A1.beef ", given.Text)
}
