package gate

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/health"
)

// Register adds /answers, which counts the answers that a stop would wait for, and a copy of each engine's metrics, since an engine
// that listens on loopback cannot be scraped.
func (g *Gate) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /answers", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, g.active()) })
	for index, in := range g.instances {
		mux.Handle(fmt.Sprintf("GET /engines/%d/metrics", index), in.metricsCopier())
	}
}

// metricsCopier asks for one page at a time, so that callers, who need no credential, cannot crowd the engine.
func (in *instance) metricsCopier() http.HandlerFunc {
	var turn sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := in.checkContext(r.Context())
		defer cancel()
		turn.Lock()
		defer turn.Unlock()
		page, err := in.engine.OpenMetrics(ctx)
		if err != nil {
			http.Error(w, "the engine gave no metrics", http.StatusBadGateway)
			return
		}
		defer page.Close()
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		// The page may be of any size, so it is passed on as it comes. A caller that stops reading must not keep the turn.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(health.CheckTimeoutS * time.Second)) // every real connection has deadlines
		if _, err := io.Copy(w, page); err != nil {
			panic(http.ErrAbortHandler) // so that half a page does not pass for a whole one
		}
	}
}
