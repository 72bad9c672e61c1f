//go:build long

package audit

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listedCommands is how many commands the list holds.
const listedCommands = 2000

// TestAnEarlierReleasesDataOpensWhole has -old write a snapshot and a log after it, kills it, and starts this build on the same directories.
func TestAnEarlierReleasesDataOpensWhole(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("needs -old, and about three minutes")
	}
	local := startLocal(t, t.TempDir(), Plan{Large: 4, ClockScale: 1})
	site := desk{t, local.Site}
	controllers := local.nodes[Controller]
	time.Sleep(5 * time.Second) // for some samples before the first command
	site.must(http.MethodPost, "/v1/cordons", `{"selector":"gate-3","note":"=fan, \"swap\" é"}`)
	site.must(http.MethodPost, "/v1/curtailments", `{"id":"standing","limit_kw":900,"for_s":9000,"alongside":true,"note":"é"}`)
	site.giveCommands("early", listedCommands+100)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(controllers, func(n *node) bool {
			snapshots, _ := filepath.Glob(filepath.Join(n.dataDir(), "snapshots", "*[0-9]", "meta.json"))
			return len(snapshots) == 0
		})
	}, 3*time.Minute, time.Second, "no snapshot was written")
	site.must(http.MethodPost, "/v1/curtailments", `{"id":"in-force","cut_kw":2,"for_s":9000}`)
	site.must(http.MethodPost, "/v1/curtailments",
		fmt.Sprintf(`{"id":"tomorrow","cut_kw":3,"for_s":60,"start_at":%q}`, time.Now().Add(24*time.Hour).Format(time.RFC3339)))
	commands, cordons := site.must(http.MethodGet, "/v1/curtailments", ""), site.must(http.MethodGet, "/v1/cordons", "")
	evidence := site.evidence("standing")
	require.Greater(t, len(evidence.Samples), 30)

	nodes := slices.Concat(controllers, local.nodes[Gate], local.nodes[Router])
	for _, n := range nodes {
		n.stop(syscall.SIGKILL)
	}
	for _, n := range nodes {
		require.NoError(t, n.start())
	}
	for _, n := range nodes {
		require.NoError(t, n.awaitReady(t.Context()))
		log, err := os.ReadFile(n.log)
		require.NoError(t, err)
		assert.NotRegexp(t, `without a saved file|"level":"ERROR"`, string(log))
	}
	assert.JSONEq(t, commands, site.must(http.MethodGet, "/v1/curtailments", ""))
	assert.JSONEq(t, cordons, site.must(http.MethodGet, "/v1/cordons", ""))
	assert.Contains(t, site.must(http.MethodGet, "/v1/status", ""), `"command_id":"in-force"`)

	// What the earlier release still had stays, after it has left the list and each controller has lost its disk in turn.
	const oldest = "early-200"
	before := site.must(http.MethodGet, "/v1/curtailments/"+oldest, "")
	site.must(http.MethodDelete, "/v1/curtailments/in-force", "")
	site.giveCommands("late", 300)
	require.NotContains(t, site.must(http.MethodGet, "/v1/curtailments", ""), `"`+oldest+`"`)
	for _, n := range controllers {
		require.NoError(t, blow{kind: wipe, node: n}.inflict(0))
		require.NoError(t, n.awaitReady(t.Context()))
	}
	assert.JSONEq(t, before, site.must(http.MethodGet, "/v1/curtailments/"+oldest, ""))
	code, reply := site.call(http.MethodPost, "/v1/curtailments", shortCommand(oldest))
	assert.Equal(t, http.StatusOK, code, "an id never runs twice: %s", reply)
	after := site.evidence("standing")
	assert.Subset(t, after.Samples, evidence.Samples)
	assert.Subset(t, after.Periods, evidence.Periods)
}

// desk is an operator who expects every call to be answered.
type desk struct {
	t *testing.T
	Site
}

func (d desk) call(method, path, body string) (code int, reply string) {
	require.NoError(d.t, await(d.t.Context(), func() error {
		request, err := http.NewRequestWithContext(d.t.Context(), method, d.Controllers[0].URL+path, strings.NewReader(body))
		require.NoError(d.t, err)
		request.Header.Set("Authorization", "Bearer "+d.OperatorToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		data, err := io.ReadAll(response.Body)
		if code, reply = response.StatusCode, string(data); code == http.StatusServiceUnavailable {
			return fmt.Errorf("%s %s: %s", method, path, reply)
		}
		return err
	}))
	return code, reply
}

func (d desk) must(method, path, body string) string {
	code, reply := d.call(method, path, body)
	require.Less(d.t, code, http.StatusMultipleChoices, "%s %s: %s", method, path, reply)
	return reply
}

func (d desk) evidence(id string) (evidence Evidence) {
	require.NoError(d.t, json.Unmarshal([]byte(d.must(http.MethodGet, "/v1/curtailments/"+id+"/record", "")), &evidence))
	return evidence
}

func shortCommand(id string) string {
	return fmt.Sprintf(`{"id":%q,"cut_kw":1,"for_s":60,"release_s":0}`, id)
}

func (d desk) giveCommands(prefix string, count int) {
	for i := range count {
		id := fmt.Sprintf("%s-%d", prefix, i)
		d.must(http.MethodPost, "/v1/curtailments", shortCommand(id))
		d.must(http.MethodDelete, "/v1/curtailments/"+id, "")
	}
}
