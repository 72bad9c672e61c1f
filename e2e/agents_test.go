//go:build long

package e2e_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
)

// codingAgent is a real command-line agent, with its default settings but for its server, its telemetry and its update checks.
type codingAgent struct {
	program string
	args    []string
	// tool and arguments are the call with which it reads note.txt.
	tool, arguments string
	// configure returns its environment, and may write files in its home.
	configure func(t *testing.T, home, url, key string) []string
}

var claudeCode = codingAgent{
	program: "claude", args: []string{"--print"}, tool: "Bash", arguments: `{"command": "cat note.txt"}`,
	configure: func(_ *testing.T, _, url, key string) []string {
		return []string{
			"ANTHROPIC_BASE_URL=" + url, "ANTHROPIC_API_KEY=" + key, "ANTHROPIC_MODEL=small",
			"CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC=1", "DISABLE_TELEMETRY=1", "DISABLE_ERROR_REPORTING=1", "DISABLE_AUTOUPDATER=1",
		}
	},
}

// codexConfig turns plugins off because Codex would update their catalog.
const codexConfig = `model = "small"
model_provider = "ebbgate"
model_providers.ebbgate = {name = "Ebbgate", base_url = "%s/v1", env_key = "EBBGATE_API_KEY"}
check_for_update_on_startup = false
analytics.enabled = false
feedback.enabled = false
features = {plugins = false, statsig_gates = false, daemon_updates = false}
`

var codex = codingAgent{
	program: "codex", args: []string{"exec", "--skip-git-repo-check"}, tool: "exec_command", arguments: `{"cmd": "cat note.txt"}`,
	configure: func(t *testing.T, home, url, key string) []string {
		require.NoError(t, os.Mkdir(filepath.Join(home, ".codex"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(home, ".codex", "config.toml"), fmt.Appendf(nil, codexConfig, url), 0o600))
		return []string{"EBBGATE_API_KEY=" + key}
	},
}

// run gives the agent one task in a new home that holds a note, and returns what it printed.
func (a codingAgent) run(t *testing.T, program, url, key, note string) string {
	// It gets a proxy that passes nothing on, so that it can reach only the router.
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("%s tried to reach %s", a.program, r.Host)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	home, work := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(work, "note.txt"), []byte(note), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd, stderr := exec.CommandContext(ctx, program, append(a.args, "What does note.txt say?")...), new(strings.Builder)
	cmd.Dir, cmd.Stderr = work, stderr
	cmd.Env = append(a.configure(t, home, url, key), "HOME="+home, "TMPDIR="+t.TempDir(),
		"PATH="+filepath.Dir(needProgram(t, "node"))+":/usr/bin:/bin", "HTTP_PROXY="+proxy.URL, "HTTPS_PROXY="+proxy.URL, "NO_PROXY=127.0.0.1")
	output, err := cmd.Output()
	require.NoError(t, err, "%s\n%s", output, stderr)
	return string(output)
}

// startAgentSite starts two llama.cpp servers whose model makes one call.
func startAgentSite(t *testing.T, tool, arguments string) (*llamaSite, *engineTap) {
	site, tap := &llamaSite{program: needProgram(t, "llama-server")}, newEngineTap()
	site.write = func(w io.Writer) error { return tinymodel.WriteAgent(w, tool, arguments) }
	site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) { site.configure(t, c) }), tap.install(t),
		func(options *local.Options) {
			options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 1, Controllers: 1}
		})
	return site, tap
}

// An engine is killed in each of the loop's two answers. The agents are 750 MB, so they are installed only by hand:
//
//	npm ci --prefix e2e/agents && go test -tags long ./e2e -run CodingAgents
func TestCodingAgentsFinishALoopOnLlamaCpp(t *testing.T) {
	for _, agent := range []codingAgent{claudeCode, codex} {
		t.Run(agent.program, func(t *testing.T) {
			program, _ := filepath.Abs(filepath.Join("agents", "node_modules", ".bin", agent.program))
			if _, err := os.Stat(program); err != nil {
				t.Skip("it is not installed")
			}
			site, tap := startAgentSite(t, agent.tool, agent.arguments)

			const note, killAfter = "the heron stands on one leg", 40
			kill := runScript{after: killAfter, stop: func(w http.ResponseWriter, r *http.Request) {
				index, _ := strconv.Atoi(strings.Split(r.URL.Path, "/")[1])
				assert.NoError(t, site.servers[index].Process.Kill())
				_, _ = site.servers[index].Process.Wait() // until its port is free
				site.startEngine(t, index)
				stopByReset(w, r)
			}}
			tap.script(everyUser, kill, runScript{}, kill)
			output := agent.run(t, program, site.Routers[0].URL, site.APIKey, note)

			assert.Equal(t, tinymodel.Report, strings.TrimSpace(output))
			runs := tap.runs(everyUser)
			require.Len(t, runs, 4, "two answers, each continued once, and nothing asked twice")
			assert.True(t, gjson.Get(runs[1], "continue_final_message").Bool())
			assert.True(t, gjson.Get(runs[3], "continue_final_message").Bool())
			second := gjson.Get(runs[2], "messages")
			assert.Equal(t, tinymodel.Plan, second.Get(`#(role=="assistant").content`).Str)
			assert.Contains(t, second.Get(`#(role=="tool").content`).Str, note)
			first := strings.TrimSuffix(gjson.Get(runs[0], "messages").Raw, "]")
			assert.True(t, strings.HasPrefix(second.Raw, first), "the second prompt begins with the first, so a cache can serve it")
		})
	}
}
