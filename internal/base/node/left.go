package node

import (
	"context"
	"net/http"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

const leftCheckPeriod = 500 * time.Millisecond

// CancelIfLeft cancels a request whose client has left. net/http stops watching a
// connection at any byte past the request, such as a stray line break.
func CancelIfLeft(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		go func() {
			defer cancel()
			for left := false; !left; {
				select {
				case <-ctx.Done():
					return
				case <-time.After(leftCheckPeriod):
					left = socket.PeerLeft(Conn(ctx))
				}
			}
		}()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
