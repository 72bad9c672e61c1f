//go:build long

package e2e_test

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// llamaPromptTokens is "hi" in the tiny model's chat template.
const llamaPromptTokens = 21

// llamaSite is a gate in front of two real llama.cpp servers. Only its config differs from a simulated site's.
type llamaSite struct {
	*local.Cluster
	program, model string
	write          func(io.Writer) error
	addresses      [2]string
	servers        [2]*exec.Cmd
	// flags are for both servers.
	flags []string
}

func (s *llamaSite) serve(t *testing.T, address, name string, more ...string) *exec.Cmd {
	_, port, _ := net.SplitHostPort(address)
	return startServer(t, "http://"+address+"/health", s.program, append(more,
		"--model", s.model, "--alias", name, "--host", "127.0.0.1", "--port", port, "--metrics", "--offline", "--threads", "1", "--parallel", "2")...)
}

func (s *llamaSite) startEngine(t *testing.T, index int) {
	s.servers[index] = s.serve(t, s.addresses[index], "tiny", s.flags...)
}

func (s *llamaSite) configure(t *testing.T, site *config.Config) {
	s.model = filepath.Join(t.TempDir(), "tiny.gguf")
	file, err := os.Create(s.model)
	require.NoError(t, err)
	require.NoError(t, s.write(file))
	require.NoError(t, file.Close())
	var engines []config.Engine
	for i := range s.addresses {
		s.addresses[i] = freeAddress(t)
		s.startEngine(t, i)
		engines = append(engines, config.Engine{URL: "http://" + s.addresses[i], Pool: fleet.Small, Revision: "1", Profile: "larkspur-small"})
	}
	site.Models = config.Models{fleet.Small: {"tiny"}}
	for name := range site.Gates {
		site.Gates[name] = config.Gate{Machine: config.Machine{Engines: engines}}
	}
}

// killBusyEngine kills the server whose own gauges show an answer, and returns which it was.
func (s *llamaSite) killBusyEngine(t *testing.T) int {
	for i, address := range s.addresses {
		engine, err := upstream.New("http://"+address, "")
		require.NoError(t, err)
		gauges, err := engine.Gauges(t.Context())
		require.NoError(t, err)
		if gauges.Running > 0 {
			require.NoError(t, s.servers[i].Process.Signal(syscall.SIGSTOP))
			time.Sleep(1200 * time.Millisecond) // so that the client meets heartbeats after events with ids
			require.NoError(t, s.servers[i].Process.Kill())
			return i
		}
	}
	require.FailNow(t, "the answer ended before its engine could be killed")
	return 0
}

// asker streams one answer with some official client, and calls midway once, early in it.
type asker func(t *testing.T, url, key string, params openai.ChatCompletionNewParams, midway func()) *openai.ChatCompletion

func askWithGo(t *testing.T, url, key string, params openai.ChatCompletionNewParams, midway func()) *openai.ChatCompletion {
	whole, err := streamWhole(t.Context(), officialClient(url, key), params, func(count int) {
		if count == 5 {
			midway()
		}
	})
	require.NoError(t, err)
	return whole
}

// askWithScript skips the test unless the probe shows that the script's library is installed.
func askWithScript(program, script string, probe ...string) asker {
	return func(t *testing.T, url, key string, params openai.ChatCompletionNewParams, midway func()) *openai.ChatCompletion {
		run := func(args ...string) *exec.Cmd {
			cmd := exec.CommandContext(t.Context(), needProgram(t, program), args...)
			cmd.Dir, cmd.Env = "clients", append(os.Environ(), "OPENAI_BASE_URL="+url+"/v1", "OPENAI_API_KEY="+key)
			return cmd
		}
		if os.Getenv("EBBGATE_NEED_PROGRAMS") == "" && run(probe...).Run() != nil {
			t.Skipf("%s has no openai library", program)
		}
		request, err := json.Marshal(params)
		require.NoError(t, err)
		cmd, stderr := run(script, string(request)), new(strings.Builder)
		cmd.Stderr = stderr
		output, err := cmd.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, cmd.Start())
		var last struct{ Whole *openai.ChatCompletion }
		for lines, count := bufio.NewScanner(output), 1; lines.Scan(); count++ {
			require.NoError(t, json.Unmarshal(lines.Bytes(), &last))
			if count == 5 {
				midway()
			}
		}
		err = cmd.Wait()
		require.NoError(t, err, stderr.String())
		return last.Whole
	}
}

func recitation(tokens int64) openai.ChatCompletionNewParams {
	params := question("small", "hi")
	params.Temperature, params.MaxTokens = openai.Float(0), openai.Int(tokens)
	return params
}

func requireRecited(t *testing.T, whole *openai.ChatCompletion, tokens int) {
	t.Helper()
	for _, choice := range whole.Choices {
		assert.Equal(t, tinymodel.Recite(tokens), choice.Message.Content)
		assert.Equal(t, "length", choice.FinishReason)
	}
	assert.Equal(t, "tiny", whole.Model)
	assert.EqualValues(t, llamaPromptTokens, whole.Usage.PromptTokens)
	assert.EqualValues(t, tokens*len(whole.Choices), whole.Usage.CompletionTokens)
}

func (s *llamaSite) testServerErrors(t *testing.T) {
	cases := map[string]string{
		"image input": `{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,AAAA"}}]}`,
		"surrogate":   `{"role":"user","content":"\ud83d"}`,
	}
	for reason, messages := range cases {
		code, reply := call(t, http.MethodPost, s.Routers[0].URL+"/v1/chat/completions", s.APIKey, `{"model":"small","max_tokens":1,"messages":[`+messages+`]}`)
		assert.Equal(t, http.StatusBadRequest, code, reply)
		assert.Contains(t, reply, reason)
		_, err := officialClient(s.Routers[0].URL, s.APIKey, option.WithMaxRetries(0)).New(t.Context(), recitation(3))
		require.NoError(t, err)
	}
	assert.Equal(t, 2*len(cases), gateRuns(t, s.Cluster, fleet.CauseErrored))
	assert.Zero(t, gateRuns(t, s.Cluster, fleet.CauseEngineFailed))
}

func (s *llamaSite) testProgress(t *testing.T) {
	engine, err := upstream.New("http://"+s.addresses[0], "")
	require.NoError(t, err)
	_, err = engine.Models(t.Context())
	require.NoError(t, err)
	// It holds back all that may yet turn out to be the stop string.
	stop, err := json.Marshal(tinymodel.Recite(4000))
	require.NoError(t, err)
	body := `{"stream":true,"temperature":0,"messages":[{"role":"user","content":"hi"}],"stop":` + string(stop) + `}`
	stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte(body)})
	require.NoError(t, err)
	defer stream.Close()
	judge := health.New()
	require.Eventually(t, func() bool {
		gauges, _ := engine.Gauges(t.Context())
		judge.Scraped(0, gauges)
		unseen, _ := judge.Unseen()
		return unseen > 1
	}, patience, poll)
}

func TestLlamaCpp(t *testing.T) {
	site := &llamaSite{program: needProgram(t, "llama-server"), write: tinymodel.Write}
	site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) { site.configure(t, c) }), func(options *local.Options) {
		options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 2, Controllers: 1}
	})
	direct, proxied := site.Routers[0].URL, startConnect(t, site.Routers...)
	client := officialClient(direct, site.APIKey)

	t.Run("two choices, not streamed", func(t *testing.T) {
		whole, err := client.New(t.Context(), recitation(40), option.WithJSONSet("n", 2))
		require.NoError(t, err)
		require.Len(t, whole.Choices, 2)
		requireRecited(t, whole, 40)
	})
	t.Run("a schema", func(t *testing.T) {
		format := `{"type":"json_schema","json_schema":{"name":"x","schema":{"const":{"abc":"é"}}}}`
		whole, err := streamWhole(t.Context(), client, recitation(200), nil, option.WithJSONSet("response_format", json.RawMessage(format)))
		require.NoError(t, err)
		assert.JSONEq(t, `{"abc":"é"}`, whole.Choices[0].Message.Content)
	})
	t.Run("a prompt that only the engine's tokenizer finds too long", func(t *testing.T) {
		_, err := streamWhole(t.Context(), client, question("small", strings.Repeat("a", 6000)), nil)
		assert.Contains(t, requireStatus(t, err, http.StatusBadRequest).Message, "context")
	})
	t.Run("requests that it answers with a 500", site.testServerErrors)
	t.Run("its progress shows while it withholds output", site.testProgress)

	const tokens = 700
	python, node := askWithScript("python3", "ask.py", "-c", "import openai"), askWithScript("node", "ask.mjs", "-e", "import('openai')")
	for _, test := range []struct {
		name, url string
		ask       asker
	}{
		{"Go", direct, askWithGo}, {"Python", direct, python}, {"Node", direct, node}, {"Python through connect", proxied, python},
	} {
		killed := -1
		t.Run(test.name+", engine killed in mid-answer", func(t *testing.T) {
			requireRecited(t, test.ask(t, test.url, site.APIKey, recitation(tokens), func() { killed = site.killBusyEngine(t) }), tokens)
		})
		if killed >= 0 {
			site.startEngine(t, killed)
		}
	}
}

// Each server has memory for one of these answers and a half. When that fills, it ends all that it is running.
func TestAnswersSurviveLlamaCppsSharedMemoryFilling(t *testing.T) {
	site := &llamaSite{program: needProgram(t, "llama-server"), write: tinymodel.Write, flags: []string{"--kv-unified", "--cache-ram", "0", "--ctx-size", "512"}}
	site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) { site.configure(t, c) }), func(options *local.Options) {
		options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 1, Controllers: 1}
	})
	const tokens = 320
	client := officialClient(site.Routers[0].URL, site.APIKey) // it repeats only refusals
	var answers sync.WaitGroup
	for range 8 {
		answers.Go(func() {
			if whole, err := client.New(t.Context(), recitation(tokens)); assert.NoError(t, err) {
				requireRecited(t, whole, tokens)
			}
		})
	}
	answers.Wait()
	assert.Positive(t, gateRuns(t, site.Cluster, fleet.CauseOverloaded), "the memory never filled")
}
