//go:build long

package e2e_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/resume"
)

func TestOnlyPrivateKeysThatMayLeaveOutliveTheirSite(t *testing.T) {
	const tokens = 300
	sites := startSites(t, 1, "south", "east")
	south, east := sites[0], sites[1]
	var begun, ended sync.WaitGroup
	for _, test := range []struct {
		mayRunIn     fleet.Residency
		key, failure string
	}{
		{mayRunIn: fleet.Anywhere},
		{mayRunIn: fleet.Anywhere, key: "order-1", failure: "own Idempotency-Key"},
		{mayRunIn: fleet.InArea, failure: "may_run_in"},
		{mayRunIn: fleet.InSite, failure: "may_run_in"},
	} {
		config := resume.Config{Routers: []string{south.Routers[0].URL}, Fallbacks: [][]string{{east.Routers[0].URL}}}
		if test.failure != "" {
			config.Patience = 4 * time.Second
		}
		transport, err := resume.New(config)
		require.NoError(t, err)
		begun.Add(1)
		ended.Go(func() {
			begin := sync.OnceFunc(begun.Done)
			defer begin()
			client := officialClient(south.Routers[0].URL, south.ResidencyKeys[test.mayRunIn])
			whole, err := streamWhole(t.Context(), client, question("large", "hello"), func(int) { begin() },
				simTokens(tokens), withKey(test.key), option.WithHTTPClient(&http.Client{Transport: transport}))
			if test.failure != "" {
				assert.ErrorContains(t, err, test.failure)
			} else if assert.NoError(t, err) {
				assert.Equal(t, simText("L", "hello", tokens), whole.Choices[0].Message.Content)
			}
		})
	}
	begun.Wait()
	south.Kill()
	ended.Wait()
}
