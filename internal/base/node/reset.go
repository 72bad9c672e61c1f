package node

import (
	"net/http"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// ResetOnClose matters to HTTP/1.0, whose responses end with the connection. If
// the process dies, the kernel then sends a reset, which cannot be taken for the end.
func ResetOnClose(r *http.Request, reset bool) {
	if r.ProtoAtLeast(1, 1) {
		return
	}
	if tcp, ok := socket.Beneath(Conn(r.Context())).(interface{ SetLinger(seconds int) error }); ok {
		lingerS := -1
		if reset {
			lingerS = 0
		}
		_ = tcp.SetLinger(lingerS) // it fails only once the connection is closed
	}
}

// ResetIfCut has ResetOnClose hold until next returns. A handler that aborts does not return.
func ResetIfCut(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ResetOnClose(r, true)
		next.ServeHTTP(w, r)
		ResetOnClose(r, false)
	})
}
