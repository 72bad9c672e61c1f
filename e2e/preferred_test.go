//go:build long

package e2e_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestBalancersPassOverABusyRouter(t *testing.T) {
	for name, c := range map[string]struct {
		shipped string
		wrap    func(dir, text string) (string, []string)
	}{"nginx": {"nginx.conf", wrapNginx}, "haproxy": {"haproxy.cfg", wrapHAProxy}} {
		t.Run(name, func(t *testing.T) {
			program := needProgram(t, name)
			takeTurn(t)
			var busy [2]atomic.Bool
			var routers []*local.Process
			for i, name := range []string{"a", "b"} {
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/readyz/preferred" && (r.Method != http.MethodGet || busy[i].Load()) {
						w.WriteHeader(http.StatusServiceUnavailable)
					}
					_, _ = w.Write([]byte(name))
				}))
				t.Cleanup(server.Close)
				routers = append(routers, &local.Process{URL: server.URL})
			}
			url := "http://" + startProxy(t, program, c.shipped, routers, c.wrap) + "/v1/chat/completions"
			servedBy := func(a, b bool) {
				t.Helper()
				require.Eventually(t, func() bool {
					served := map[string]bool{}
					for range 10 {
						code, reply := call(t, http.MethodPost, url, "key", "{}")
						if served[reply] = true; code != http.StatusOK {
							t.Errorf("got %d: %s", code, reply)
						}
					}
					return served["a"] == a && served["b"] == b
				}, patience, poll)
			}
			servedBy(true, true)
			busy[0].Store(true)
			servedBy(false, true)
			busy[1].Store(true)
			servedBy(true, true)
			busy[0].Store(false)
			servedBy(true, false)
		})
	}
}
