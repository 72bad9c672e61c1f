// Package node holds what every role's process has: a name, the site config, an identity, a clock, a log, metrics and an
// HTTP server.
//
// node.go builds those, and reload.go follows the config. Most other files guard the server (serve.go) against clients
// that are unauthenticated (conns.go) or slow (stall.go), and keep replies whole when it stops (delivery.go).
package node

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/contain"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// Node is one process's shared parts. A standalone node has no Config or Identity.
type Node struct {
	Name     string
	Config   *config.Config
	Identity *pki.Identity
	Clock    clock.Clock
	Log      *slog.Logger
	Metrics  *prometheus.Registry
	// Mux already has /healthz, /readyz and /metrics. A role adds its own routes.
	Mux *http.ServeMux
	// Dialer makes every connection to another node.
	Dialer *net.Dialer
	// PublicTLS, if set, secures what Serve serves.
	PublicTLS *tls.Config
	public    *publicCertificate
	// Advise, if set before serving, adds headers to /readyz.
	Advise func(http.Header, *http.Request)
	// FinishRequests makes Serve wait for open requests when it stops, however long they take.
	FinishRequests bool

	conns      connSet
	closesIdle atomic.Bool

	flags Flags

	mu            sync.Mutex
	readyChecks   []func() error
	warnings      []func() []string
	reloaded      *config.Config
	configProblem string
	keys          *auth.Keyring
}

// New loads the site config and the node's certificate, which must be for role.
func New(flags Flags, role pki.Role) (*Node, error) {
	n, err := Open(flags)
	if err != nil {
		return nil, err
	}
	return n, n.LoadIdentity(role)
}

// Open loads the site config. The node has no Identity yet.
func Open(flags Flags) (*Node, error) {
	site, err := config.Load(flags.ConfigPath)
	if err != nil {
		return nil, err
	}
	for _, address := range flags.Feeds {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
			return nil, fmt.Errorf("--feeds or EBBGATE_FEEDS has %q, which is not a controller's host:port", address)
		}
	}
	n, err := NewStandalone(flags, site.ClockScale)
	if err != nil {
		return nil, err
	}
	n.Config = site
	promauto.With(n.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ebbgate_node_problems",
		Help: "How many problems of its own this node has, such as a config that it refused. Status describes them.",
	}, func() float64 { return float64(len(n.About().Problems)) })
	budget.LimitRuntime()
	return n, nil
}

// FeedsOr returns the controllers' addresses from the flags, or else those from the config.
func (n *Node) FeedsOr(configured []string) []string {
	if len(n.flags.Feeds) > 0 {
		return n.flags.Feeds
	}
	return configured
}

// NewStandalone makes a node that reads no site config. The zero Flags are valid, for tests.
func NewStandalone(flags Flags, clockScale float64) (*Node, error) {
	if !(clockScale > 0) {
		return nil, fmt.Errorf("the clock scale is %v, but must be above 0", clockScale)
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(cmp.Or(flags.LogLevel, "info"))); err != nil {
		return nil, fmt.Errorf("--log-level is %q: use debug, info, warn or error", flags.LogLevel)
	}
	dialer, err := newDialer(flags.SourceAddress)
	if err != nil {
		return nil, err
	}
	hostname, _ := os.Hostname() // with no name at all, loading the certificate fails and says why
	n := &Node{
		Name:    cmp.Or(flags.Name, hostname),
		Clock:   newClock(clockScale, flags.ClockSkewFile),
		Metrics: prometheus.NewRegistry(),
		Mux:     http.NewServeMux(),
		Dialer:  dialer,
		flags:   flags,
	}
	stderr := &logQueue{out: os.Stderr}
	n.Log = slog.New(slog.NewJSONHandler(stderr, &slog.HandlerOptions{Level: level})).With("node", n.Name)
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(n.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "ebbgate_log_lines_dropped_total", Help: "Lines that were lost because standard error took no more.",
	}, func() float64 { return float64(stderr.dropped.Load()) })
	contain.ReportTo(n.Log)
	promauto.With(n.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "ebbgate_contained_panics_total", Help: "Requests that failed because their body or their engine's output met a bug. The log has each stack.",
	}, func() float64 { return float64(contain.Count()) })
	// The page is small, and compressing it would in time keep 1 MB for every core.
	n.Mux.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{DisableCompression: true}))
	n.serveHealth()
	return n, nil
}

func newClock(scale float64, skewFile string) clock.Clock {
	if skewFile == "" {
		return clock.New(scale)
	}
	return clock.New(scale).SkewedBy(func() time.Duration {
		text, _ := os.ReadFile(skewFile) // until the file exists, the clock is right
		skew, _ := time.ParseDuration(string(text))
		return skew
	})
}

func newDialer(sourceAddress string) (*net.Dialer, error) {
	dialer := &net.Dialer{Timeout: 5 * time.Second}
	if sourceAddress != "" {
		ip := net.ParseIP(sourceAddress)
		if ip == nil {
			return nil, fmt.Errorf("--source-address is %q, which is not an IP address", sourceAddress)
		}
		dialer.LocalAddr = &net.TCPAddr{IP: ip}
	}
	return dialer, nil
}
