//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestCallersKeysLeaveInACutAndKeepTheirAnswersWhenThePeerDies(t *testing.T) {
	const streams, longTokens = 12, 400
	sites := startSites(t, 1, "south", "east")
	south, east := sites[0], sites[1]
	client := officialClient(south.Routers[0].URL, south.ResidencyKeys[fleet.Anywhere])
	ask := func(key string, tokens int, began func()) (id string) {
		whole, err := streamWhole(t.Context(), client, question("large", key), func(int) { began() }, simTokens(tokens), withKey(key))
		if assert.NoError(t, err, key) {
			assert.Equal(t, simText("L", key, tokens), whole.Choices[0].Message.Content)
			id = whole.ID
		}
		return id
	}
	counted := func(series string) bool {
		_, metrics := call(t, http.MethodGet, south.Routers[0].URL+"/metrics", south.OperatorToken, "")
		return strings.Contains(metrics, series)
	}
	code, reply := call(t, http.MethodPost, south.Controllers[0].URL+"/v1/curtailments", south.OperatorToken, `{"id":"a","limit_kw":1,"for_s":600}`)
	require.Less(t, code, http.StatusMultipleChoices, reply)
	var short []string
	askShort := func(number int) string { return ask(fmt.Sprint("short-", number), 20, func() {}) }
	require.Eventually(t, func() bool {
		short = append(short, askShort(len(short)))
		return counted(`"taken"`)
	}, patience, poll)

	var begun, ended sync.WaitGroup
	for i := range streams {
		begun.Add(1)
		ended.Go(func() {
			key, begin := fmt.Sprint("long-", i), sync.OnceFunc(begun.Done)
			defer begin()
			assert.Equal(t, ask(key, longTokens, begin), ask(key, longTokens, func() {}))
		})
	}
	begun.Wait()
	east.Kill()
	for number, id := range short {
		assert.Equal(t, id, askShort(number))
	}
	ended.Wait()
	assert.True(t, counted("ebbgate_router_moved_from_peer_total{"))
}
