package resume

import (
	"errors"
	"io"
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
			// ReverseProxy passes on an offer of h2c, which is for this hop alone, and which HTTP/2 cannot carry.
			proxied.Out.Header.Del("Connection")
			proxied.Out.Header.Del("Upgrade")
		},
		ModifyResponse: func(response *http.Response) error {
			response.Body = endAtErrorEvent{response.Body}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			// Once work may have started, other failures are responses.
			told := chat.Unavailable(err.Error(), time.Second)
			if r.Context().Err() != nil { // a client that has shut only its sending side still reads this
				told = chat.Interrupted("the request was cancelled")
			}
			dialect.WriteError(w, apiPath(r.URL.Path), told)
		},
	}
}

// endAtErrorEvent ends a body after its error event, as a router does. If the
// connection were aborted, some clients would drop what they had not yet read, and the reason with it.
type endAtErrorEvent struct{ io.ReadCloser }

func (b endAtErrorEvent) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if _, told := errors.AsType[toldError](err); told {
		return n, io.EOF
	}
	return n, err
}
