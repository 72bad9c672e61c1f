package router_test

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// uvicorn is a listener whose server rejects a request that it cannot read in uvicorn's words.
type uvicorn struct{ net.Listener }

type uvicornConn struct{ net.Conn }

func (l uvicorn) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return uvicornConn{c}, err
}

func (c uvicornConn) Write(reply []byte) (int, error) {
	_, err := c.Conn.Write(bytes.Replace(reply, []byte("\r\n\r\n400 Bad Request"), []byte("\r\n\r\nInvalid HTTP request received."), 1))
	return len(reply), err
}

func TestAnSGLangBehindAnHTTPProxyGetsWorkOnlyIfThatIsTrusted(t *testing.T) {
	for name, test := range map[string]struct{ proxied, onUvicorn, trusted bool }{
		"direct": {}, "proxied": {proxied: true}, "proxied by uvicorn": {proxied: true, onUvicorn: true}, "trusted": {proxied: true, trusted: true},
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 1})
			m := s.machines[0]
			m.kill()
			m.large.maker.Store("sglang")
			sglang := sockettest.NewUnstartedServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Origin") != "" {
					w.Header().Set("Access-Control-Allow-Origin", "*")
				}
				m.large.Config.Handler.ServeHTTP(w, r)
			}))
			sglang.Listener = uvicorn{sglang.Listener}
			sglang.Start()
			m.large.URL, m.trustsProxy = sglang.URL, test.trusted
			if test.proxied {
				routes := http.NewServeMux()
				relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: sglang.Listener.Addr().String()})
				relay.Transport = s.client.Transport
				routes.Handle("/", relay)
				proxy := sockettest.NewUnstartedServer(t, routes)
				if test.onUvicorn {
					proxy.Listener = uvicorn{proxy.Listener}
				}
				proxy.Start()
				m.large.URL = proxy.URL
			}
			m.start()
			defer m.kill()
			s.await("the small engine", func() bool { return s.send(ask{class: "small"}).readAll().StatusCode == http.StatusOK })
			if test.proxied && !test.trusted {
				s.send(ask{}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
				return
			}
			s.await("the large engine", func() bool { return s.send(ask{}).readAll().StatusCode == http.StatusOK })
		})
	}
}
