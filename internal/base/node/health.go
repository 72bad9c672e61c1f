package node

import (
	"fmt"
	"net/http"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ebbgate/ebbgate/internal/base/release"
)

// Ready adds a condition to /readyz, which answers 503 with the first error.
func (n *Node) Ready(check func() error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.readyChecks = append(n.readyChecks, check)
}

func (n *Node) whyNotReady() error {
	n.mu.Lock()
	checks := n.readyChecks
	n.mu.Unlock()
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// serveHealth says that the node lives, whether it is ready, and which build it is: to probes, and as metrics.
func (n *Node) serveHealth() {
	n.Mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	n.Mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if n.Advise != nil {
			n.Advise(w.Header(), r)
		}
		if err := n.whyNotReady(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	with := promauto.With(n.Metrics)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "ebbgate_ready", Help: "1 if this node's /readyz answers 200."}, func() float64 {
		if n.whyNotReady() != nil {
			return 0
		}
		return 1
	})
	commit, _ := release.Commit()
	with.NewGauge(prometheus.GaugeOpts{
		Name: "ebbgate_build_info", Help: "1, with this node's release, and its commit if the build has one.",
		ConstLabels: prometheus.Labels{"version": release.Number, "revision": commit, "goversion": runtime.Version()},
	}).Set(1)
}
