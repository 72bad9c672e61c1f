//go:build long

package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestAMachineCanBeSwitchedOffAsSoonAsRetireReturns(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.ClockScale = 1 })
	// answers returns the id of each key's answer, or the error that is final.
	answers := func() (ids []string) {
		for key := range 10 {
			require.Eventually(t, func() bool {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
					cluster.Routers[0].URL+"/v1/chat/completions", strings.NewReader(chatBody("large", 2)))
				require.NoError(t, err)
				request.Header = http.Header{"Authorization": {"Bearer " + cluster.APIKey}, "Idempotency-Key": {fmt.Sprint(key)}}
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body) // a part has no id
				if response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests {
					return false
				}
				ids = append(ids, gjson.GetBytes(body, "[id,error.code]").Raw)
				return true
			}, patience, poll)
		}
		return ids
	}
	firsts := answers()
	require.Contains(t, firsts[0], "chatcmpl-")
	output, code := ebbgate(t, "retire", "gate-0", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	cluster.Machines[0].Gate.Kill()
	assert.Equal(t, firsts, answers())
}
