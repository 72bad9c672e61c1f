package gate

import (
	"fmt"
	"net/http"
	"sync"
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
		page, err := in.engine.MetricsPage(ctx)
		turn.Unlock()
		if err != nil {
			http.Error(w, "the engine gave no metrics", http.StatusBadGateway)
			return
		}
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		_, _ = w.Write(page) // the caller has gone
	}
}
