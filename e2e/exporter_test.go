//go:build long

package e2e_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestAnExporterThatCannotBeReadShowsInStatusUntilItCan(t *testing.T) {
	var broken atomic.Bool
	var simulated atomic.Pointer[string]
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if broken.Load() {
			http.NotFound(w, r)
			return
		}
		http.Redirect(w, r, *simulated.Load(), http.StatusTemporaryRedirect)
	}))
	t.Cleanup(exporter.Close)
	cluster := startCluster(t, oneController, func(o *local.Options) {
		o.Edit = func(site *config.Config) {
			gate := site.Gates["gate-0"]
			simulated.Store(new(gate.PowerURL))
			gate.PowerURL = strings.Replace(exporter.URL, "//", "//reader:secret@", 1)
			site.Gates["gate-0"] = gate
		}
	})
	await := func(condition string) gjson.Result {
		return awaitStatus(t, cluster, cluster.Controllers[0], func(status gjson.Result) bool {
			warned := strings.Contains(status.Get("warnings").Raw, "power_url")
			return status.Get("health.condition").Str == condition && warned == broken.Load()
		})
	}
	await("healthy")
	broken.Store(true)
	warnings := await("degraded").Get("warnings").Raw
	assert.Regexp(t, `"gate-0: its power_url cannot be read.*404`, warnings)
	assert.NotContains(t, warnings, "secret")
	broken.Store(false)
	await("healthy")
}
