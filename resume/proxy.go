package resume

import (
	"log/slog"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// Proxy returns a handler that gives clients which cannot take a Transport its
// failover. It holds no key: each client sends its own. Failovers go to log.
func (t *Transport) Proxy(log *slog.Logger) http.Handler {
	observe := func(failover Failover) {
		log.Warn("giving up on a router", "router", failover.Router, "cause", failover.Cause)
	}
	return &httputil.ReverseProxy{
		Transport:     t,
		FlushInterval: -1,
		ErrorLog:      slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.Out = proxied.Out.WithContext(WithTrace(proxied.Out.Context(), observe))
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			// Once work may have started, failures are responses.
			dialect.WriteError(w, apiPath(r.URL.Path), chat.Unavailable(err.Error(), time.Second))
		},
	}
}
