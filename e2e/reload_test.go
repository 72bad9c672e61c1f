//go:build long

package e2e_test

import (
	"bytes"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestTheConfigChangesWithoutARestart(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.Fleet.Routers = 1 })
	operator := operatorOf(cluster, cluster.Controllers...)
	await := func(what string, holds func(api.Status) bool) {
		require.Eventually(t, func() bool {
			status, err := operator.Status(t.Context())
			return err == nil && holds(status)
		}, patience, poll, what)
	}
	warns := func(text string) func(api.Status) bool {
		return func(s api.Status) bool {
			return slices.ContainsFunc(s.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
		}
	}
	chat := func(class string, tokens int) int {
		code, _ := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody(class, tokens))
		return code
	}
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	require.Equal(t, http.StatusNotFound, chat("batch", 5))
	long := make(chan int, 1)
	go func() { long <- chat("flex", 200) }()

	site.Classes = config.Classes{"batch": {Pools: []fleet.Pool{fleet.Small}, PerTokenMs: new(200.0)}, "flex": {Name: "auto", PerTokenMs: new(80.0)}}
	site.TimeZone, site.Commitment.Spans = "Asia/Kolkata", map[string]float64{"0-12": 1.5, "12-24": 1.5}
	require.NoError(t, site.Write(cluster.ConfigPath, "Changed."))
	await("the leader has the commitment, and the class is served", func(s api.Status) bool {
		return s.CommitmentKW == 1.5 && len(s.ConfigDiffers) == 0 && chat("batch", 5) == http.StatusOK
	})
	assert.Equal(t, http.StatusOK, chat("auto", 5))
	assert.Equal(t, http.StatusNotFound, chat("flex", 5))
	assert.Equal(t, http.StatusOK, <-long)

	whole, err := os.ReadFile(cluster.ConfigPath)
	require.NoError(t, err)
	firstPart, _, _ := bytes.Cut(whole, []byte("\nplacement:"))
	require.NoError(t, os.WriteFile(cluster.ConfigPath, append(firstPart, '\n'), 0o600))
	await("no node takes up a write that stopped", func(s api.Status) bool {
		return warns("controller-0, controller-1, controller-2, gate-0, gate-1, router-0: the old")(s) && warns("has lost its end")(s)
	})

	require.NoError(t, os.WriteFile(cluster.ConfigPath, []byte("format: 1\nclases: {}\n"), 0o600))
	await("every node refuses a bad file", warns("controller-0, controller-1, controller-2, gate-0, gate-1, router-0: the old config stays in force"))
	await("with its cause", warns("clases"))
	assert.Equal(t, http.StatusOK, chat("batch", 5))

	// Only one gate must refuse this file, and only the router needs a restart for it.
	delete(site.Gates, "gate-1")
	site.AllowedOrigins = []string{"*"}
	require.NoError(t, site.Write(cluster.ConfigPath, "Changed."))
	await("the gate that is left behind is named", func(s api.Status) bool {
		return slices.Equal(s.ConfigDiffers, []string{"gate-1"}) && warns("router-0: needs a restart to take up the change to allowed_origins")(s)
	})
}

func TestAModelIsRemovedInOneEditWhileItsGatesServeAnother(t *testing.T) {
	t.Parallel()
	t.Run("with a meter", func(t *testing.T) { removeAModel(t, func(*config.Config) {}) })
	t.Run("with none", func(t *testing.T) { removeAModel(t, func(site *config.Config) { site.Meter.URL = "" }) })
}

func removeAModel(t *testing.T, edit func(*config.Config)) {
	cluster := startCluster(t, func(o *local.Options) { o.Fleet.Routers, o.Edit = 1, edit })
	operator := operatorOf(cluster, cluster.Controllers...)
	chat := func(class string, tokens int) int {
		code, _ := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody(class, tokens))
		return code
	}
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	restartGates := func() {
		for _, gate := range cluster.Gates() {
			gate.Stop(t.Context())
			require.NoError(t, gate.Start())
			require.NoError(t, gate.WaitReady(t.Context()))
		}
	}
	// The default pools always have a class, so the small engines first move to a pool of the site's own.
	site.Models = config.Models{fleet.Large: site.Models[fleet.Large], "coder": site.Models[fleet.Small]}
	for _, gate := range site.Gates {
		for i := range gate.Engines {
			if gate.Engines[i].Pool == fleet.Small {
				gate.Engines[i].Pool = "coder"
			}
		}
	}
	require.NoError(t, site.Write(cluster.ConfigPath, "Changed."))
	restartGates()
	require.Eventually(t, func() bool { return chat("coder", 5) == http.StatusOK }, patience, poll)
	running := make(chan int, 1)
	go func() { running <- chat("coder", 1000) }()

	delete(site.Models, "coder")
	for name, gate := range site.Gates {
		gate.Engines = slices.DeleteFunc(gate.Engines, func(engine config.Engine) bool { return engine.Pool == "coder" })
		site.Gates[name] = gate
	}
	site.Classes = config.Classes{"gold": {Pools: []fleet.Pool{fleet.Large}}}
	require.NoError(t, site.Write(cluster.ConfigPath, "Changed."))
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, err := operator.Status(t.Context())
		require.NoError(c, err)
		assert.Empty(c, status.ConfigDiffers)
		assert.Contains(c, status.Warnings, "gate-0, gate-1: needs a restart to take up the change to models, gates")
		assert.Equal(c, http.StatusOK, chat("gold", 5))
		assert.Equal(c, api.Degraded, status.Health.Condition)
	}, patience, poll)
	assert.Equal(t, http.StatusNotFound, chat("coder", 5))
	assert.Equal(t, http.StatusOK, <-running)

	restartGates()
	// The removed engines go on drawing power, and the gates' trials are a burst. A meter may show either, and status then warns of it.
	ofMeter := regexp.MustCompile(`^(the facility meter stepped by|a reading of the facility meter was set aside)`)
	awaitStatus(t, cluster, cluster.Controllers[0], func(status gjson.Result) bool {
		condition, warnings := status.Get("health.condition").Str, status.Get("warnings").Array()
		onlyOfMeter := len(warnings) > 0 && !slices.ContainsFunc(warnings, func(warning gjson.Result) bool { return !ofMeter.MatchString(warning.Str) })
		ailing := status.Get("pools.#(down>0)").Exists() || status.Get("silent.#").Int()+status.Get("old_plan.#").Int()+status.Get("health.dead_controllers.#").Int() > 0
		return condition == "healthy" || condition == "degraded" && onlyOfMeter && !ailing
	})
}
