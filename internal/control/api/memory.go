package api

import (
	"net/http"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/node"
)

// requestBytes is about what an open request costs besides its headers and its reply: goroutines, buffers and copies of the largest body.
const requestBytes = 64<<10 + 2*MaxBodyBytes

// memory is what a controller may hold for open requests. Those that can change something have a budget of their own,
// so that no number of reads keeps a cut from being called or released.
type memory map[auth.Role]*budget.Budget

func newMemory(totalBytes int, keys *auth.Keyring) memory {
	return memory{auth.View: budget.New(totalBytes/4, keys.Callers), auth.Command: budget.New(totalBytes/8, keys.Callers)}
}

// Require lets only keys with the needed role reach next, and charges each request to its key until the reply has been taken.
func (s *Server) Require(needed auth.Role, next http.Handler) http.Handler {
	return s.cfg.Keys.Require(needed, charged(s.memory[needed], next))
}

func charged(room *budget.Budget, next http.Handler) http.Handler {
	// Each request counts for enough bytes that those of one budget cannot hold over a third of the open files either.
	leastBytes := room.Limit() / max(lobby.Shared().Files()/3, 1)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		share := room.Share(auth.From(r.Context()).Name)
		if !share.Try(max(requestBytes+node.HeaderBytes(r.Header)+2*len(r.RequestURI), leastBytes)) {
			node.Dismiss(w, r)
			w.Header().Set("Retry-After", "1")
			refusal(http.StatusTooManyRequests, "too_many_requests", "this token has too many requests open at this controller").write(w)
			return
		}
		defer node.AfterReply(w, func() { share.Set(0) })
		next.ServeHTTP(chargedWriter{w, &share}, r)
	})
}

// chargedWriter charges a reply as it is written. That cannot be refused, but the key's next request can.
type chargedWriter struct {
	http.ResponseWriter
	share *budget.Share
}

func (w chargedWriter) Write(data []byte) (int, error) {
	w.share.Set(w.share.Bytes() + len(data))
	return w.ResponseWriter.Write(data)
}

func (w chargedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
