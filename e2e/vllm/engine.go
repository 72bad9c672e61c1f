package vllm

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// Model is the name under which engines serve, unless their Options give another.
const Model = "tiny"

// blocks is the size of an engine's KV memory.
const blocks = 16384

// Template is a style of chat template.
type Template string

// The styles in python/chat.jinja.
const (
	// Plain renders messages as they are.
	Plain Template = "plain"
	// Trimming drops the whitespace around an assistant's message, as Llama 3's does.
	Trimming Template = "trimming"
	// ThinkingSwitch leaves thinking to the model unless enable_thinking is false, as Qwen3's does.
	ThinkingSwitch Template = "thinking-switch"
	// AlwaysThinking opens a thinking block in every prompt, as DeepSeek-R1's does.
	AlwaysThinking Template = "always-thinking"
)

// Options describe an engine. The zero value is a plain one with no parsers.
type Options struct {
	Model    string
	Template Template
	// ToolParser and ReasoningParser are vLLM's names, such as hermes and qwen3.
	// A parser that needs tokens of its own finds them only if python/make_model.py lists them.
	ToolParser, ReasoningParser string
	// Weights is a word. Engines that differ in it ramble differently, though all load their model from one path.
	Weights string
	// Role, if set, gives the engine a KV connector, and is its role in a site.
	Role config.Role
	// NoConnector leaves that connector out, as an operator might by mistake.
	NoConnector bool
	// Flags follow the usual ones of `vllm serve` and override them: --data-parallel-size or --kv-transfer-config, say.
	Flags []string
	// Env has more variables, each as NAME=value.
	Env []string
}

// Engine is one `vllm serve`, across its restarts. Its methods are for one goroutine at a time.
type Engine struct {
	// URL has no path, and stays the same when the engine restarts.
	URL string
	// Options may be changed before a Restart.
	Options Options

	workspace
	pid   int
	ended chan struct{}
}

// Start starts the engines side by side, and returns once all serve. They end with the test, which shows their logs if it fails.
func Start(t *testing.T, options ...Options) []*Engine {
	t.Helper()
	engines := make([]*Engine, len(options))
	for i := range options {
		address, release, err := local.ReserveAddress()
		require.NoError(t, err)
		t.Cleanup(release)
		e := &Engine{URL: "http://" + address, Options: options[i], workspace: newWorkspace(t)}
		e.launch(t)
		t.Cleanup(func() {
			if e.Kill(); t.Failed() {
				t.Logf("vLLM at %s:\n%s", e.URL, e.logTail())
			}
		})
		engines[i] = e
	}
	for _, e := range engines {
		e.waitHealthy(t)
	}
	return engines
}

// Restart kills the engine if it still runs, and returns once a new one serves at its address.
func (e *Engine) Restart(t *testing.T) {
	t.Helper()
	e.Kill()
	e.launch(t)
	e.waitHealthy(t)
}

func (e *Engine) model() string { return cmp.Or(e.Options.Model, Model) }

func (e *Engine) arguments(t *testing.T) []string {
	body, err := files.ReadFile("python/chat.jinja")
	require.NoError(t, err)
	template := filepath.Join(e.dir, "template.jinja")
	body = fmt.Appendf(nil, "{%%- set style, parser = %q, %q %%}\n%s", cmp.Or(e.Options.Template, Plain), e.Options.ToolParser, body)
	require.NoError(t, os.WriteFile(template, body, 0o600))
	host, port, err := net.SplitHostPort(e.URL[len("http://"):])
	require.NoError(t, err)
	args := []string{
		"serve", ModelDir, "--served-model-name", e.model(), "--host", host, "--port", port, "--chat-template", template,
		"--worker-cls", "worker.Worker", "--disable-uvicorn-access-log", "--load-format", "dummy", "--enforce-eager", "--guided-decoding-backend", "guidance",
		// These agree with profile.yaml. A block holds 16 tokens.
		"--max-num-seqs", "256", "--max-num-batched-tokens", "2048", "--num-gpu-blocks-override", strconv.Itoa(blocks),
	}
	if parser := e.Options.ToolParser; parser != "" {
		args = append(args, "--enable-auto-tool-choice", "--tool-call-parser", parser)
	}
	if parser := e.Options.ReasoningParser; parser != "" {
		args = append(args, "--reasoning-parser", parser)
	}
	if e.Options.Role != "" && !e.Options.NoConnector {
		args = append(args, "--kv-transfer-config", connector)
	}
	return append(args, e.Options.Flags...)
}

func (e *Engine) launch(t *testing.T) {
	t.Helper()
	log, err := os.OpenFile(e.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	cmd := e.python("launch.py", e.arguments(t)...)
	cmd.Env = append(append(cmd.Env, "EBBGATE_VLLM_WEIGHTS="+e.Options.Weights), e.Options.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	_, err = cmd.StdinPipe() // launch.py ends when this closes
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	ended := make(chan struct{})
	e.pid, e.ended = cmd.Process.Pid, ended
	go func() {
		_ = cmd.Wait()                                      // the log says why
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // the engine's core may outlive its API server
		close(ended)
	}()
}

func (e *Engine) waitHealthy(t *testing.T) {
	t.Helper()
	client := http.Client{Timeout: 5 * time.Second}
	for giveUp := time.After(10 * time.Minute); ; {
		if response, err := client.Get(e.URL + "/health"); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				return
			}
		}
		select {
		case <-e.ended:
			require.FailNow(t, "vLLM exited as it started")
		case <-giveUp:
			require.FailNow(t, "vLLM did not start")
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func (e *Engine) signal(pid int, signal syscall.Signal) {
	select {
	case <-e.ended:
	default:
		_ = syscall.Kill(pid, signal) // it fails only if the process has just ended
	}
}

// Running is how many requests the engine itself says that it runs. It is 0 for one that does not answer.
func (e *Engine) Running(ctx context.Context) int {
	client, _ := upstream.New(e.URL, "") // the URL is well formed
	defer client.Close()
	gauges, _ := client.Gauges(ctx)
	return gauges.Running
}

// Kill ends all of the engine's processes at once, and waits until its API server is gone.
func (e *Engine) Kill() {
	e.signal(-e.pid, syscall.SIGKILL)
	<-e.ended
}

// KillRank ends the process of one data-parallel rank, and leaves the others to find out.
func (e *Engine) KillRank(t *testing.T, rank int) {
	t.Helper()
	e.signal(e.corePID(t, rank), syscall.SIGKILL)
}

// PauseCore freezes the engine's scheduler until Resume. Its API server still takes requests.
func (e *Engine) PauseCore(t *testing.T) {
	t.Helper()
	e.signal(e.corePID(t, 0), syscall.SIGSTOP)
}

func (e *Engine) corePID(t *testing.T, rank int) int {
	t.Helper()
	log, err := os.ReadFile(e.logPath())
	require.NoError(t, err)
	lines := regexp.MustCompile(fmt.Sprintf(`EngineCore_DP%d pid=(\d+)`, rank)).FindAllSubmatch(log, -1)
	require.NotEmpty(t, lines, "the log names no such rank")
	pid, err := strconv.Atoi(string(lines[len(lines)-1][1]))
	require.NoError(t, err)
	return pid
}

// Terminate asks the engine to stop, as Kubernetes does, and returns at once.
func (e *Engine) Terminate() { e.signal(e.pid, syscall.SIGTERM) }

// Pause freezes all of the engine's processes. Its connections stay open.
func (e *Engine) Pause() { e.signal(-e.pid, syscall.SIGSTOP) }

// Resume wakes a paused engine.
func (e *Engine) Resume() { e.signal(-e.pid, syscall.SIGCONT) }

// tailBytes of a program's log are shown when a test fails. The API server's own traceback can take 6,000.
const tailBytes = 20_000

func (e *Engine) logPath() string { return filepath.Join(e.dir, "vllm.log") }

func (e *Engine) logTail() string {
	text, err := os.ReadFile(e.logPath())
	if err != nil {
		return err.Error()
	}
	return string(text[max(0, len(text)-tailBytes):])
}
