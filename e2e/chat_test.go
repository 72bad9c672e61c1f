//go:build long

package e2e_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
	"github.com/ebbgate/ebbgate/resume"
)

func TestTheOfficialClientStreamsDuringACut(t *testing.T) {
	cluster := startCluster(t, laxTargets)
	control := cluster.Controllers[0].URL
	client := officialClient(cluster.Routers[0].URL, cluster.APIKey)

	// One answer is under way when the cut is called, and the others start during it.
	whole, err := streamWhole(t.Context(), client, question("large", "before"), func(count int) {
		if count != 2 {
			return
		}
		require.Eventually(t, func() bool {
			code, _ := call(t, http.MethodPost, control+"/v1/curtailments", cluster.OperatorToken, `{"id":"cut","cut_kw":1,"for_s":600}`)
			return code == http.StatusCreated || code == http.StatusOK
		}, patience, poll)
	}, simTokens(150))
	require.NoError(t, err)
	assert.Equal(t, simText("L", "before", 150), whole.Choices[0].Message.Content)

	letters := map[string]string{"larkspur-large": "L", "larkspur-small": "S"}
	for class, allowed := range map[string]string{"large": "L", "small": "S", "flex": "LS"} {
		whole, err := streamWhole(t.Context(), client, question(class, class), nil, simTokens(30))
		require.NoError(t, err)
		assert.Contains(t, allowed, letters[whole.Model])
		assert.Equal(t, simText(letters[whole.Model], class, 30), whole.Choices[0].Message.Content)
	}
	_, status := call(t, http.MethodGet, control+"/v1/status", cluster.OperatorToken, "")
	assert.Equal(t, "cut", gjson.Get(status, "command_id").Str, status)
}

func TestAStockClientOutlivesItsRouter(t *testing.T) {
	const tokens = 200
	cluster := startCluster(t, laxTargets, oneController, func(options *local.Options) { options.Fleet.Routers = 3 })
	transport, err := resume.New(resume.Config{Routers: local.URLs(cluster.Routers)})
	require.NoError(t, err)
	for i, fault := range []func(*local.Process){(*local.Process).Kill, (*local.Process).Pause} {
		router := cluster.Routers[i]
		client := officialClient(router.URL, cluster.APIKey, option.WithHTTPClient(&http.Client{Transport: transport}))
		failovers := 0
		ctx := resume.WithTrace(t.Context(), func(resume.Failover) { failovers++ })
		whole, err := streamWhole(ctx, client, question("large", "hello"), func(count int) {
			if count == 3 {
				fault(router)
			}
		}, simTokens(tokens))
		require.NoError(t, err)
		assert.Equal(t, simText("L", "hello", tokens), whole.Choices[0].Message.Content)
		assert.EqualValues(t, tokens, whole.Usage.CompletionTokens)
		assert.Positive(t, failovers)
	}
}

// startConnect runs `ebbgate connect` until the test ends, and returns its URL.
func startConnect(t *testing.T, routers ...*local.Process) string {
	_, url := runConnect(t, local.URLs(routers)...)
	return url
}

func runConnect(t *testing.T, routers ...string) (*exec.Cmd, string) {
	cmd := command(t, append([]string{"connect", "--listen", "127.0.0.1:0"}, routers...)...)
	output, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	var url string
	_, err = fmt.Fscanf(bufio.NewReader(output), "OPENAI_BASE_URL=%s", &url)
	require.NoError(t, err)
	return cmd, strings.TrimSuffix(url, "/v1")
}

func TestConnectOutlivesARouterAndItsMachineTogether(t *testing.T) {
	const tokens = 300
	cluster := startCluster(t, laxTargets, oneController)
	client := officialClient(startConnect(t, cluster.Routers...), cluster.APIKey)
	whole, err := streamWhole(t.Context(), client, question("large", "hello"), func(count int) {
		if count != 5 {
			return
		}
		killRouterAndGate(t, cluster)
	}, simTokens(tokens), option.WithJSONSet("sim_sampled", true))
	require.NoError(t, err)
	words := strings.Fields(whole.Choices[0].Message.Content)
	require.Len(t, words, tokens)
	for k, word := range words {
		require.Equal(t, fmt.Sprintf("L%d%s", k, words[0][2:]), word)
	}
}

// The reasoning is sampled, so its one tag shows that it was continued and not started again.
func TestConnectContinuesReasoningOnTheMessagesAPI(t *testing.T) {
	cluster := startCluster(t, laxTargets, oneController)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, startConnect(t, cluster.Routers...)+"/v1/messages", strings.NewReader(
		`{"model":"large","max_tokens":999,"stream":true,"messages":[{"role":"user","content":"hi"}],
		"sim_reasoning_tokens":150,"sim_output_tokens":20,"sim_sampled":true}`))
	require.NoError(t, err)
	request.Header.Set("X-Api-Key", cluster.APIKey)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var thinking, text, last string
	for events, count := sse.NewReader(response.Body), 0; last != "message_stop"; count++ {
		event, err := events.Next()
		require.NoError(t, err, last)
		fields := gjson.ParseBytes(event.Data)
		thinking, text, last = thinking+fields.Get("delta.thinking").Str, text+fields.Get("delta.text").Str, fields.Get("type").Str
		if count == 5 {
			killRouterAndGate(t, cluster)
		}
	}
	words := strings.Fields(thinking + text)
	require.Len(t, words, 170)
	require.Len(t, strings.Fields(text), 20)
	for k, word := range words {
		require.Equal(t, fmt.Sprintf("%c%d%s", "RL"[k/150], k%150, words[0][2:]), word)
	}
}

// killRouterAndGate kills both under the cluster's one answer.
func killRouterAndGate(t *testing.T, cluster *local.Cluster) {
	router, gate := busyOne(t, cluster.Routers, "ebbgate_router_open_requests 1"), busyOne(t, cluster.Gates(), "ebbgate_gate_streams 1")
	router.Pause() // or it would move the answer itself
	gate.Kill()
	router.Kill()
}

// busyOne returns the process whose metrics have the line.
func busyOne(t *testing.T, processes []*local.Process, line string) *local.Process {
	for _, process := range processes {
		if page, _ := process.Get(t.Context(), "/metrics"); strings.Contains(page, "\n"+line+"\n") {
			return process
		}
	}
	require.FailNow(t, "no process has "+line)
	return nil
}
