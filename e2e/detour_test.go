//go:build long

package e2e_test

import (
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

func TestGatesThatLoseTheControllersStayInThePlan(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("network faults need all of 127.0.0.0/8")
	}
	network := netfault.New(1, time.Millisecond)
	cluster := startCluster(t, func(o *local.Options) { o.Network = network })
	// A router is cut off too, so it must go by way of a gate that goes by way of the other.
	cutOff, controllers := []string{cluster.Routers[1].Name}, []string{}
	for _, gate := range cluster.Gates() {
		cutOff = append(cutOff, gate.Name)
	}
	for _, controller := range cluster.Controllers {
		controllers = append(controllers, controller.Name)
	}
	network.Apply(&netfault.Rule{From: cutOff, To: controllers, Block: true})
	network.Apply(&netfault.Rule{From: controllers, To: cutOff, Block: true})
	restarted := cluster.Gates()[0]
	restarted.Kill()
	require.NoError(t, restarted.Start())

	awaitStatus(t, cluster, cluster.Controllers[0], func(status gjson.Result) bool {
		told := strings.Contains(status.Get("warnings").String(), "gate-0, gate-1, router-1: no controller answers directly")
		return told && status.Get("silent.#").Int() == 0 && status.Get("old_plan.#").Int() == 0
	})
	code, reply := call(t, http.MethodPost, cluster.Routers[1].URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", 2))
	assert.Equal(t, http.StatusOK, code, reply)
}
