//go:build long

package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// providersKeys stands in for a provider's own key service.
func providersKeys(w http.ResponseWriter, r *http.Request) {
	switch r.Header.Get("Authorization") {
	case "Bearer sk-acme":
		w.Header().Set(chat.HeaderTenant, "acme; priority=high; may_run_in=any")
	case "Bearer sk-zenith":
		w.Header().Set(chat.HeaderTenant, "zenith; priority=low; may_wait_s=600")
	case "Bearer sk-nameless":
	default:
		w.WriteHeader(http.StatusUnauthorized)
	}
}

func startTraefik(t *testing.T, program, gatewayKey string, routers []*local.Process) (url string) {
	keys := httptest.NewServer(http.HandlerFunc(providersKeys))
	t.Cleanup(keys.Close)
	const name = "traefik-routes.yaml"
	text, err := os.ReadFile("../deploy/gateway/" + name)
	require.NoError(t, err)
	address, path := freeAddress(t), filepath.Join(t.TempDir(), name)
	addresses := strings.NewReplacer("http://127.0.0.1:9000", keys.URL, "http://127.0.0.1:8081", routers[0].URL, "http://127.0.0.1:8082", routers[1].URL)
	require.NoError(t, os.WriteFile(path, []byte(addresses.Replace(string(text))), 0o600))
	// The command is the one at the top of the file, and runs in the file's folder.
	flags := regexp.MustCompile(`(?m)^# +traefik (.*)$`).FindSubmatch(text)
	require.NotNil(t, flags)
	args := []string{"--chdir", filepath.Dir(path), "EBBGATE_GATEWAY_KEY=" + gatewayKey, program, "--global.checknewversion=false"}
	startServer(t, "http://"+address+"/readyz", "env", append(args, strings.Fields(strings.Replace(string(flags[1]), "127.0.0.1:8080", address, 1))...)...)
	return "http://" + address
}

func TestBehindTraefik(t *testing.T) {
	program := needProgram(t, "traefik")
	site := startTappedSite(t, laxTargets)
	secret, exitCode := ebbgate(t, "keys", "add", "edge", "--role", "gateway", "--file", filepath.Join(site.Dir, "credentials.yaml"))
	require.Zero(t, exitCode, secret)
	logs := t.TempDir()
	for i, router := range site.Routers {
		router.Stop(t.Context())
		router.Edit(func(argv []string) []string { return append(argv, "--request-log", filepath.Join(logs, fmt.Sprint(i))) })
		require.NoError(t, router.Start())
		require.NoError(t, router.WaitReady(t.Context()))
	}
	url := startTraefik(t, program, strings.TrimSpace(secret), site.Routers)
	acme, zenith := officialClient(url, "sk-acme", option.WithMaxRetries(0)), officialClient(url, "sk-zenith")
	asAcme := option.WithHeader(chat.HeaderTenant, "acme; may_run_in=any")
	servingRouter := func() *local.Process { return busyOne(t, site.Routers, "ebbgate_router_open_requests 1") }
	// restart returns once Traefik sends the router requests again.
	restart := func(t *testing.T, router *local.Process) {
		require.NoError(t, router.Start())
		require.Eventually(t, func() bool {
			_, err := acme.New(t.Context(), question("small", "hello"), simTokens(1))
			assert.NoError(t, err)
			metrics, _ := router.Get(t.Context(), "/metrics")
			return strings.Contains(metrics, `ebbgate_router_requests_total{class="small",outcome="completed"} 1`)
		}, patience, poll)
	}

	t.Run("tokens are not buffered", func(t *testing.T) {
		seen := make(chan struct{})
		wait := func(http.ResponseWriter, *http.Request) {
			select {
			case <-seen:
			case <-time.After(patience / 3):
				t.Error("the first token was held up")
			}
		}
		_, err := streamWhole(t.Context(), acme, site.ask(t, runScript{stop: wait, after: 2}), func(count int) {
			if count == 2 {
				close(seen)
			}
		}, simTokens(50))
		require.NoError(t, err)
	})
	t.Run("a client cannot pass for another tenant", func(t *testing.T) {
		var response *http.Response
		job := []option.RequestOption{simTokens(5), option.WithHeader(chat.HeaderIdempotencyKey, "job"), option.WithResponseInto(&response)}
		first, err := acme.New(t.Context(), question("large", "hello"), job...)
		require.NoError(t, err)
		assert.Equal(t, "any", response.Header.Get(chat.HeaderMayRunIn))
		other, err := zenith.New(t.Context(), question("large", "hello"), append(job, asAcme)...)
		require.NoError(t, err)
		assert.NotEqual(t, first.ID, other.ID)
		assert.Empty(t, response.Header.Get(chat.HeaderMayRunIn))
		assert.Equal(t, chat.HeaderTenant, response.Header.Get("Vary"))
		again, err := acme.New(t.Context(), question("large", "hello"), job...)
		require.NoError(t, err)
		assert.Equal(t, first.ID, again.ID)
		assert.Eventually(t, func() bool {
			one, _ := os.ReadFile(filepath.Join(logs, "0"))
			two, _ := os.ReadFile(filepath.Join(logs, "1"))
			return strings.Contains(string(one)+string(two), ",edge/zenith,")
		}, patience, poll, "the request log names the tenant")
	})
	t.Run("a client's own header is never believed", func(t *testing.T) {
		refused := func(url, key string, status int) {
			params := site.ask(t)
			_, err := officialClient(url, key).New(t.Context(), params, asAcme)
			_ = requireStatus(t, err, status)
			assert.Empty(t, site.tap.runs(params.User.Value))
		}
		refused(url, "sk-unknown", http.StatusUnauthorized)
		refused(url, "sk-nameless", http.StatusBadRequest)
		refused(site.Routers[0].URL, "sk-zenith", http.StatusUnauthorized)
		refused(site.Routers[0].URL, site.APIKey, http.StatusForbidden)
		code, _ := call(t, http.MethodGet, url+"/metrics", "sk-acme", "")
		assert.Equal(t, http.StatusNotFound, code)
	})
	t.Run("a router's stop fails nothing", func(t *testing.T) {
		var stopped *local.Process
		var asking sync.WaitGroup
		whole, err := streamWhole(t.Context(), acme, question("large", "hello"), func(count int) {
			if count != 3 {
				return
			}
			stopped = servingRouter()
			stopped.Terminate()
			asking.Go(func() {
				for stopped.Running() {
					_, err := acme.New(t.Context(), question("small", "hello"), simTokens(1))
					assert.NoError(t, err)
				}
			})
		}, simTokens(200))
		asking.Wait()
		require.NoError(t, err)
		assert.Equal(t, simText("L", "hello", 200), whole.Choices[0].Message.Content)
		restart(t, stopped)
	})
	var killed *local.Process
	killServingRouter := func(count int) {
		if count == 3 {
			killed = servingRouter()
			killed.Kill()
		}
	}
	t.Run("resume outlives a router", func(t *testing.T) {
		transport, err := resume.New(resume.Config{Routers: []string{url}})
		require.NoError(t, err)
		whole, err := streamWhole(t.Context(), acme, question("large", "hello"), killServingRouter,
			simTokens(200), option.WithHTTPClient(&http.Client{Transport: transport}))
		require.NoError(t, err)
		assert.Equal(t, simText("L", "hello", 200), whole.Choices[0].Message.Content)
		restart(t, killed)
	})
	t.Run("a dead router is not a clean end, and new requests pass it by", func(t *testing.T) {
		_, err := streamWhole(t.Context(), acme, question("large", "hello"), killServingRouter, simTokens(5000))
		require.Error(t, err)
		assert.NotErrorIs(t, err, errLookedWhole)
		for range 10 {
			_, err := acme.New(t.Context(), question("small", "hello"), simTokens(1))
			assert.NoError(t, err)
		}
		restart(t, killed)
	})
	t.Run("a request that a dead router had is not sent again", func(t *testing.T) {
		running, reached := context.WithCancel(t.Context())
		defer reached()
		params := site.ask(t, runScript{stop: func(_ http.ResponseWriter, r *http.Request) {
			reached()
			<-r.Context().Done()
		}})
		failed := make(chan error, 1)
		go func() {
			defer reached()
			_, err := acme.New(t.Context(), params, simTokens(5))
			failed <- err
		}()
		<-running.Done()
		servingRouter().Kill()
		_ = requireStatus(t, <-failed, http.StatusBadGateway)
		assert.Len(t, site.tap.runs(params.User.Value), 1)
	})
}
