//go:build long

package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// The tiny model is so sure of each token that only extreme settings matter.
const llamaGreedy = `"max_tokens":80,"temperature":0,`

// llamaSeeded bans the tokens of single bytes, since llama.cpp fails an answer that is not UTF-8.
var llamaSeeded = func() string {
	const firstByteToken = 3
	var banned []string
	for b := 0x80; b <= 0xFF; b++ {
		banned = append(banned, fmt.Sprintf("[%d,false]", firstByteToken+b))
	}
	return `"max_tokens":40,"temperature":30,"seed":5,"logit_bias":[` + strings.Join(banned, ",") + "],"
}()

// llamaFields switch on each field by which llama.cpp chooses or shows tokens.
var llamaFields = []string{
	`"temperature":0`, // the engine's own cap ends it
	llamaGreedy + `"frequency_penalty":200`, llamaGreedy + `"presence_penalty":300`, llamaGreedy + `"repeat_penalty":20,"repeat_last_n":48`,
	llamaGreedy + `"dry_multiplier":5,"dry_base":2,"dry_allowed_length":2,"dry_penalty_last_n":64,"dry_sequence_breakers":["q"]`,
	llamaGreedy + `"logit_bias":[["m",false]],"ignore_eos":true,"cache_prompt":false`, llamaGreedy + `"stop":["xyz"],"n":2`,
	llamaGreedy + `"logprobs":true,"top_logprobs":2,"post_sampling_probs":true`, llamaGreedy + `"n_predict":50,"return_progress":true`,
	llamaGreedy + `"grammar":"root ::= \"x\" [a-z ]{60}"`, llamaGreedy + `"response_format":{"type":"json_object","schema":{"type":"object"}}`,
	llamaGreedy + `"n_indent":1`, llamaGreedy + `"n_keep":1,"n_discard":1,"reasoning_format":"none","backend_sampling":false`,
	llamaSeeded + `"top_k":20,"top_p":0.99,"min_p":0,"typical_p":0.99,"top_n_sigma":20,"min_keep":2`,
	llamaSeeded + `"dynatemp_range":5,"dynatemp_exponent":2,"samplers":["temperature"]`,
	llamaSeeded + `"xtc_probability":0.2,"xtc_threshold":0.001,"top_k":2,"samplers":["top_k","temperature","xtc"]`,
	llamaSeeded + `"mirostat":2,"mirostat_tau":8,"mirostat_eta":0.5`,
	llamaSeeded + `"adaptive_target":0.5,"adaptive_decay":0.8,"samplers":["top_k","temperature","adaptive_p"]`,
	llamaGreedy + `"response_format":{"type":"json_schema","json_schema":{"schema":{}}}`, llamaGreedy + `"n_probs":2,"return_tokens":true,"timings_per_token":true,"verbose":true`,
	llamaGreedy + `"grammar":"root ::= \"m\" [a-z ]{60}","grammar_lazy":true,"grammar_triggers":[{"type":1,"value":"m"}],"preserved_tokens":["m"]`,
	llamaGreedy + `"n_cmpl":1,"n_cache_reuse":4,"t_max_predict_ms":600000,"response_fields":["content"],"speculative.n_max":4,"speculative.n_min":1,"speculative.p_min":0.5`,
	llamaGreedy + `"chat_template_kwargs":{"enable_thinking":false},"add_generation_prompt":true,"thinking_budget_tokens":4,"reasoning_effort":"low"`,
	llamaGreedy + `"tools":[{"type":"function","function":{"name":"run","description":"","parameters":{}}}],"tool_choice":"none","parallel_tool_calls":false,"parse_tool_calls":false`,
	llamaGreedy + `"chat_format":0,"reasoning_in_content":true,"generation_prompt":"","chat_parser":"","speculative.types":"none"`,
	llamaGreedy + `"reasoning_budget_tokens":4,"reasoning_budget_start_tag":"m","reasoning_budget_end_tag":"q","reasoning_budget_message":"x"`,
	`"temperature":0,"max_completion_tokens":50,"stream_options":{"include_usage":true},"lora":[]`,
}

func TestAMoveKeepsEveryFieldOfLlamaCpp(t *testing.T) {
	site, tap := &llamaSite{program: needProgram(t, "llama-server"), write: tinymodel.Write, flags: []string{"--predict", "60"}}, newEngineTap()
	site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) { site.configure(t, c) }), tap.install(t),
		func(options *local.Options) {
			options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 1, Controllers: 1}
		})
	ask := func(url, user, fields string) (text, failure string) {
		status, events := askAPI(t, url, site.APIKey, chat.Chat.Path(), fmt.Sprintf(`"stream":true,"user":%q,%s,%s`, user, fields, sayHi))
		require.Equal(t, http.StatusOK, status, "%s: %s", fields, events)
		var joined strings.Builder
		for _, piece := range events.Get("#.choices.#(index==0).[delta.content,finish_reason]|@flatten").Array() {
			joined.WriteString(piece.Str)
		}
		return joined.String(), gjson.Get(events.Raw, "#.error.message|0").Str
	}
	_, own := askAPI(t, "http://"+site.addresses[0], site.APIKey, "/completion", `"prompt":"x","n_predict":1`)
	require.NotEmpty(t, own.Get("generation_settings").Map())
	for name := range own.Get("generation_settings").Map() {
		assert.Contains(t, strings.Join(llamaFields, "")+`"stream"`, `"`+name+`"`, "no question has the field %s", name)
	}
	var asked, wrong, failed int
	for _, fields := range llamaFields {
		want, failure := ask("http://"+site.addresses[0], "", fields)
		require.Empty(t, failure, fields)
		for _, events := range []int{4, 20, 38} {
			asked++
			user := fmt.Sprint(asked)
			tap.script(user, runScript{stop: stopCleanly, after: events})
			got, failure := ask(site.Routers[0].URL, user, fields)
			if !assert.Empty(t, failure, fields) {
				failed++
			} else if !assert.Equal(t, want, got, "%s, broken after %d events", fields, events) {
				wrong++
			}
		}
	}
	status, _ := askAPI(t, site.Routers[0].URL, site.APIKey, chat.Chat.Path(), `"max_tokens":5,"guided_regex":"x+",`+sayHi)
	assert.Equal(t, http.StatusBadRequest, status, "llama.cpp would ignore another engine's grammar")
	const anyJSON = `"max_tokens":5,"response_format":{"type":"json_object"},`
	status, _ = askAPI(t, site.Routers[0].URL, site.APIKey, chat.Completions.Path(), anyJSON+`"prompt":"hi"`)
	assert.Equal(t, http.StatusBadRequest, status, "its completions ignore response_format")
	_, reply := askAPI(t, site.Routers[0].URL, site.APIKey, chat.Chat.Path(), anyJSON+sayHi)
	assert.Regexp(t, "^\\s*($|`|\\{)", reply.Get("choices.0.message.content").Str, reply.Raw)
	t.Logf("%d answers: %d wrong, %d errors", asked, wrong, failed)
}

// The model draws its tokens almost at random, so no repeat could finish these answers, and its text is often other tokens when it is read again.
func TestASampledAnswerSurvivesAMoveOnLlamaCpp(t *testing.T) {
	for name, write := range map[string]func(io.Writer) error{"plain": tinymodel.Write, "thinking": tinymodel.WriteThinking} {
		t.Run(name, func(t *testing.T) {
			site, tap := &llamaSite{program: needProgram(t, "llama-server"), write: write}, newEngineTap()
			site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) { site.configure(t, c) }), tap.install(t),
				func(options *local.Options) {
					options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 1, Controllers: 1}
				})
			thoughtTokens, samplings := 0, []string{`"temperature":0.7,"top_p":0.8,"top_k":20,`, `"temperature":0.7,"presence_penalty":1.5,"frequency_penalty":0.2,`}
			if name == "thinking" {
				thoughtTokens = len([]rune(tinymodel.Thought()))
			} else {
				samplings = append(samplings, strings.NewReplacer(`"max_tokens":40,`, "", `"seed":5,`, `"ignore_eos":true,`).Replace(llamaSeeded))
			}
			asked := 0
			for _, sampling := range samplings {
				for _, tools := range []string{"", `"tools":[{"type":"function","function":{"name":"run","description":"","parameters":{}}}],`} {
					for _, events := range []int{3, thoughtTokens + 2, thoughtTokens + 9, thoughtTokens + 20, thoughtTokens + 33} {
						asked++
						tap.script(fmt.Sprint(asked), runScript{stop: stopCleanly, after: events})
						members := fmt.Sprintf(`"stream":true,"user":"%d","max_tokens":%d,%s%s%s`, asked, thoughtTokens+60, sampling, tools, sayHi)
						status, got := askAPI(t, site.Routers[0].URL, site.APIKey, chat.Chat.Path(), members)
						require.Equal(t, http.StatusOK, status)
						assert.Empty(t, got.Get("#.error.message|0").Str, "%.90s%s, broken after %d events", sampling, tools, events)
					}
				}
			}
		})
	}
}
