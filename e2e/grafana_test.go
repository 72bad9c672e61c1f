//go:build long

package e2e_test

import (
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/release"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// prometheusServer scrapes a cluster every second, under the manual's names for jobs.
type prometheusServer struct {
	t   *testing.T
	url string
}

func startPrometheus(t *testing.T, program string, cluster *local.Cluster) prometheusServer {
	jobs := map[string][]*local.Process{"controllers": cluster.Controllers, "routers": cluster.Routers}
	for _, machine := range cluster.Machines {
		jobs["gates"] = append(jobs["gates"], machine.Gate)
	}
	var scrapes []any
	for job, nodes := range jobs {
		var targets []string
		for _, node := range nodes {
			targets = append(targets, strings.TrimPrefix(node.URL, "http://"))
		}
		scrapes = append(scrapes, map[string]any{"job_name": "ebbgate-" + job, "static_configs": []any{map[string]any{"targets": targets}}})
	}
	settings, err := json.Marshal(map[string]any{"global": map[string]string{"scrape_interval": "1s"}, "scrape_configs": scrapes})
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "prometheus.yaml"), settings, 0o600))
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	defer log.Close()
	server := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	server.Dir, server.Stderr = dir, log
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	p := prometheusServer{t: t}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		text, _ := os.ReadFile(log.Name())
		address := regexp.MustCompile(`Listening on.* address=(127\.0\.0\.1:[1-9]\d*)`).FindSubmatch(text)
		require.NotNil(c, address, string(text))
		p.url = "http://" + string(address[1])
	}, patience, poll)
	return p
}

// await runs a query until its series pass a check. Each must have a number, and there must be one.
func (p prometheusServer) await(query string, check func(c *assert.CollectT, series []gjson.Result)) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(c *assert.CollectT) {
		_, reply := callOnce(p.t, http.MethodGet, p.url+"/api/v1/query?query="+url.QueryEscape(query), "", "")
		series := gjson.Get(reply, "data.result").Array()
		require.NotEmpty(c, series, reply)
		for _, one := range series {
			require.False(c, math.IsNaN(one.Get("value.1").Float()), reply)
		}
		check(c, series)
	}, patience, 4*poll, query)
}

func (p prometheusServer) awaitValue(query string, want int) {
	p.t.Helper()
	p.await(query, func(c *assert.CollectT, series []gjson.Result) {
		assert.EqualValues(c, want, series[0].Get("value.1").Int())
	})
}

func TestEveryQueryOfTheGrafanaDashboardGivesData(t *testing.T) {
	program := needProgram(t, "prometheus")
	cluster := startCluster(t, func(o *local.Options) {
		o.Feeds = []scenario.Feed{{Name: "a", Machines: scenario.MachineRange{End: 1}, LimitKW: 100}}
	})
	p := startPrometheus(t, program, cluster)
	startSteadyLoad(t, cluster, 1, 2)
	operate(t, cluster, "curtail", "1kW", "--for", "1h", "--no-wait")

	queries := gjson.Get(repositoryText(t, "deploy/grafana.json"), "panels.#.targets|@flatten").Array()
	require.Greater(t, len(queries), 30)
	for _, query := range queries {
		expression := strings.ReplaceAll(query.Get("expr").Str, "$__rate_interval", "1m")
		require.NotRegexp(t, `\bvector\(|\babsent|\$`, expression, "a query must not make up data, or need a variable")
		p.await(expression, func(c *assert.CollectT, series []gjson.Result) {
			for _, label := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(query.Get("legendFormat").Str, -1) {
				assert.NotEmpty(c, series[0].Get("metric."+label[1]).Str, "its legend needs the label %s", label[1])
			}
		})
	}

	nodeCount := len(cluster.Controllers) + len(cluster.Routers) + len(cluster.Machines)
	p.awaitValue(`sum(ebbgate_ready * on (instance) ebbgate_build_info{version="`+release.Number+`"})`, nodeCount)
	for _, machine := range cluster.Machines {
		machine.Sim.Kill()
	}
	p.awaitValue(`sum(ebbgate_ready{job="ebbgate-gates"})`, 0)
	p.awaitValue(`max(ebbgate_health{condition="outage"})`, 1)
	p.awaitValue(`sum(ebbgate_health)`, 1)
}
