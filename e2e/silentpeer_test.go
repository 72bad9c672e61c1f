//go:build long

package e2e_test

import (
	"crypto/rand"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// The peer's router is paused under a short answer, sent a long prompt, and woken as soon as that prompt has come home.
// If the short answer is then still away, the prompt did not wait for the link to be given up. No time is measured.
// A busy host can wake the router too late, so rounds go on until one shows that order. Every round's answers must be whole.
func TestALongPromptLeavesASilentPeerBeforeShorterAnswers(t *testing.T) {
	options := local.Options{ClockScale: 1, Seed: 1, Fleet: scenario.Fleet{Large: 4, Small: 1, Machines: 1, Routers: 1, Controllers: 1}}
	laxTargets(&options) // The wait for a verdict then outlasts the link.
	sites := startFleet(t,
		local.SiteOptions{Location: fleet.Location{Site: "south-1", Area: "south"}, Options: options},
		local.SiteOptions{Location: fleet.Location{Site: "east-1", Area: "east"}, Options: options})
	south, peer := sites[0], sites[1].Routers[0]
	client := officialClient(south.Routers[0].URL, south.ResidencyKeys[fleet.Anywhere])
	ask := func(promptTokens, tokens int, onChunk func(int)) {
		prompt := rand.Text() + strings.Repeat(" and", promptTokens) // one that is cached would stay at home
		whole, err := streamWhole(t.Context(), client, question("large", prompt), onChunk, simTokens(tokens))
		if assert.NoError(t, err) {
			assert.Equal(t, simText("L", prompt, tokens), whole.Choices[0].Message.Content)
		}
	}
	watch := func(series string) (rose func() bool) {
		read := func() string {
			_, metrics := call(t, http.MethodGet, south.Routers[0].URL+"/metrics", south.OperatorToken, "")
			return regexp.MustCompile(`\nebbgate_router_` + series + `.*`).FindString(metrics)
		}
		before := read()
		return func() bool { return read() != before }
	}
	const inOrder = "the long prompt came home first"
	play := func() (outcome string) {
		for range 5 { // A site sends all of its work away only once it has seen some.
			taken := watch(`forwards_total.*"taken"`)
			if ask(1000, 5, nil); !taken() {
				return "some work still stays at home"
			}
		}
		taken, unanswered, moved := watch(`forwards_total.*"taken"`), watch(`forwards_total.*"unanswered"`), watch("moved_from_peer_total")
		var asking sync.WaitGroup
		defer asking.Wait()
		var ended atomic.Bool
		begun := make(chan struct{})
		begin := sync.OnceFunc(func() { close(begun) })
		asking.Go(func() {
			defer begin()
			ask(0, 400, func(int) { begin() })
			ended.Store(true)
		})
		<-begun
		if !taken() {
			return "the short answer was not sent away"
		}

		peer.Pause()
		asking.Go(func() {
			ask(9000, 5, nil)
			ended.Store(true)
		})
		for !unanswered() && !ended.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		peer.Resume()
		if ended.Load() {
			return "an answer ended before a forward was given up"
		}
		asking.Wait()
		if moved() {
			return "the short answer came home too"
		}
		return inOrder
	}

	operate(t, south, "curtail", "0kW", "--limit", "--for", "1h", "--no-wait")
	outcomes := map[string]int{}
	for began := time.Now(); outcomes[inOrder] == 0; outcomes[play()]++ {
		require.Less(t, time.Since(began), 3*patience, outcomes)
	}
	t.Log(outcomes)
}
