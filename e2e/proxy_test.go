//go:build long

package e2e_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/resume"
)

// needProgram finds a program that is not Go's. CI sets EBBGATE_NEED_PROGRAMS, so that there none is skipped.
func needProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("EBBGATE_NEED_PROGRAMS") == "" {
		t.Skipf("%s is not on the PATH", name)
	}
	require.NoError(t, err)
	return path
}

func freeAddress(t *testing.T) string {
	address, release, err := local.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

// startServer runs a program until the test ends, and waits for readyURL to answer 200.
func startServer(t *testing.T, readyURL, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), program, args...)
	var output strings.Builder
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &output, &output, time.Second
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		if _ = cmd.Wait(); t.Failed() {
			t.Logf("%s:\n%s", program, output.String()[max(0, output.Len()-3000):])
		}
	})
	require.Eventually(t, func() bool {
		code, _ := call(t, http.MethodGet, readyURL, "", "")
		return code == http.StatusOK
	}, patience, poll)
	return cmd
}

// startProxy runs a shipped config with only its addresses changed, and returns its address.
func startProxy(t *testing.T, program, shipped string, routers []*local.Process, wrap func(dir, text string) (string, []string)) string {
	text, err := os.ReadFile(filepath.Join("..", "deploy", shipped))
	require.NoError(t, err)
	address, dir := freeAddress(t), t.TempDir()
	whole, args := wrap(dir, strings.NewReplacer("127.0.0.1:8080", address,
		"127.0.0.1:8081", hostOf(routers[0].URL), "127.0.0.1:8082", hostOf(routers[1].URL)).Replace(string(text)))
	path := filepath.Join(dir, shipped)
	require.NoError(t, os.WriteFile(path, []byte(whole), 0o600))
	startServer(t, "http://"+address+"/readyz", program, append(args, path)...)
	return address
}

func hostOf(url string) string { return strings.TrimPrefix(url, "http://") }

func wrapNginx(dir, text string) (string, []string) {
	var paths strings.Builder
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&paths, "%s_temp_path %s;\n", kind, filepath.Join(dir, kind))
	}
	return "daemon off; master_process off; pid nginx.pid; error_log stderr; events {}\nhttp { access_log off;\n" + paths.String() + text + "}\n",
		[]string{"-p", dir, "-e", "stderr", "-c"}
}

func TestBehindNginx(t *testing.T) { testBehindProxy(t, "nginx", "nginx.conf", wrapNginx) }

func wrapHAProxy(_, text string) (string, []string) {
	return "global\n    maxconn 100\n    nbthread 1\n" + text, []string{"-db", "-f"}
}

func TestBehindHAProxy(t *testing.T) { testBehindProxy(t, "haproxy", "haproxy.cfg", wrapHAProxy) }

func testBehindProxy(t *testing.T, name, shipped string, wrap func(dir, text string) (string, []string)) {
	program := needProgram(t, name)
	site := startTappedSite(t, laxTargets)
	address := startProxy(t, program, shipped, site.Routers, wrap)
	url := "http://" + address
	client := officialClient(url, site.APIKey)
	killServingRouter := func(count int) {
		if count == 3 {
			busyOne(t, site.Routers, "ebbgate_router_open_requests 1").Kill()
		}
	}

	t.Run("tokens are not buffered", func(t *testing.T) {
		// The engine goes no further until the client has its first token.
		seen := make(chan struct{})
		wait := func(http.ResponseWriter, *http.Request) {
			select {
			case <-seen:
			case <-time.After(patience / 3):
				t.Error("the first token was held up")
			}
		}
		_, err := streamWhole(t.Context(), client, site.ask(t, runScript{stop: wait, after: 2}), func(count int) {
			if count == 2 {
				close(seen)
			}
		}, simTokens(50))
		require.NoError(t, err)
	})
	t.Run("a large body passes", func(t *testing.T) {
		_, err := client.New(t.Context(), question("small", "hello"), simTokens(1), option.WithJSONSet("x", strings.Repeat("x", 9<<20)))
		require.NoError(t, err)
	})
	t.Run("the longest trace headers pass", func(t *testing.T) {
		long := "k=" + strings.Repeat("x", 8<<10-2)
		_, err := client.New(t.Context(), question("small", "hello"), simTokens(1),
			option.WithHeader("Tracestate", long), option.WithHeader("Baggage", long), option.WithHeader("X-Other", strings.Repeat("x", 30<<10)))
		require.NoError(t, err)
	})
	t.Run("many small headers pass", func(t *testing.T) {
		options := []option.RequestOption{simTokens(1)}
		for k := range 500 {
			options = append(options, option.WithHeader(fmt.Sprint("X-", k), "1"))
		}
		_, err := client.New(t.Context(), question("small", "hello"), options...)
		require.NoError(t, err)
	})
	t.Run("HTTP/1.0 is refused", func(t *testing.T) {
		assert.Equal(t, http.StatusHTTPVersionNotSupported, streamOverHTTP10(t, address, site.APIKey, 5).StatusCode)
	})
	t.Run("a hung router gets no request", func(t *testing.T) {
		// This spans several of nginx's fail_timeouts, after each of which it tries the router again.
		askFor := func(span time.Duration) {
			var asking sync.WaitGroup
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				asking.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), patience/3)
					defer cancel()
					_, err := client.New(ctx, question("large", "hello"), simTokens(40), option.WithMaxRetries(0))
					assert.NoError(t, err)
				})
			}
			asking.Wait()
		}
		site.Routers[0].Pause()
		time.Sleep(2 * time.Second)
		askFor(7 * time.Second)
		site.Routers[0].Resume()
	})
	t.Run("resume outlives a router", func(t *testing.T) {
		transport, err := resume.New(resume.Config{Routers: []string{url}})
		require.NoError(t, err)
		whole, err := streamWhole(t.Context(), client, question("large", "hello"), killServingRouter,
			simTokens(200), option.WithHTTPClient(&http.Client{Transport: transport}))
		require.NoError(t, err)
		assert.Equal(t, simText("L", "hello", 200), whole.Choices[0].Message.Content)
	})
	t.Run("HTTP/2 is refused", func(t *testing.T) {
		h2c := &http.Transport{Protocols: new(http.Protocols)}
		h2c.Protocols.SetUnencryptedHTTP2(true)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/models", nil)
		if response, err := h2c.RoundTrip(request); err == nil { // nginx does not speak it on a plain port
			defer response.Body.Close()
			assert.Equal(t, http.StatusHTTPVersionNotSupported, response.StatusCode)
		}
	})
	t.Run("a dead router is not a clean end", func(t *testing.T) {
		_, err := streamWhole(t.Context(), client, question("large", "hello"), killServingRouter, simTokens(5000))
		require.Error(t, err)
		assert.NotErrorIs(t, err, errLookedWhole)
	})
}

func streamOverHTTP10(t *testing.T, address, key string, tokens int) *http.Response {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	body := `{"stream":true,` + chatBody("large", tokens)[1:]
	fmt.Fprintf(conn, "POST /v1/chat/completions HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", key, len(body), body)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	return response
}

func TestADeadRouterIsNotACleanEndOverHTTP10(t *testing.T) {
	cluster := startCluster(t, laxTargets, oneController)
	router := cluster.Routers[0]
	whole, err := io.ReadAll(streamOverHTTP10(t, hostOf(router.URL), cluster.APIKey, 5).Body)
	require.NoError(t, err)
	assert.True(t, strings.HasSuffix(string(whole), "data: [DONE]\n\n"), "%s", whole)

	response := streamOverHTTP10(t, hostOf(router.URL), cluster.APIKey, 5000)
	require.Equal(t, http.StatusOK, response.StatusCode)
	router.Kill()
	_, err = io.ReadAll(response.Body)
	assert.ErrorIs(t, err, syscall.ECONNRESET)

	t.Run("nor through an nginx that speaks it to the router", func(t *testing.T) {
		router := cluster.Routers[1]
		address := startProxy(t, needProgram(t, "nginx"), "nginx.conf", []*local.Process{router, router}, func(dir, text string) (string, []string) {
			return wrapNginx(dir, strings.NewReplacer("proxy_http_version 1.1", "proxy_http_version 1.0", "proxy_buffering off;", "").Replace(text))
		})
		_, err := streamWhole(t.Context(), officialClient("http://"+address, cluster.APIKey), question("large", "hello"),
			func(int) { router.Kill() }, simTokens(5000))
		require.Error(t, err)
		assert.NotErrorIs(t, err, errLookedWhole)
	})
}
