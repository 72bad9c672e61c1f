//go:build long

package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAGateAtANewAddressServesOnceItIsReady(t *testing.T) {
	cluster := startCluster(t, laxTargets, oneController)
	moving, other := cluster.Machines[0].Gate, cluster.Machines[1].Gate
	moving.Stop(t.Context())
	listen, link := freeAddress(t), freeAddress(t)
	startServer(t, "http://"+listen+"/readyz", command(t).Path,
		"gate", "--config", cluster.ConfigPath, "--name", moving.Name, "--listen", listen, "--link-listen", link, "--advertise", link)
	other.Kill()
	code, reply := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", 2))
	assert.Equal(t, http.StatusOK, code, reply)
}
