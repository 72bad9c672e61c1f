//go:build long

package e2e_test

import (
	"bytes"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
