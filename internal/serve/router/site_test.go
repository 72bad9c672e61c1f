package router_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/gate"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/router"
	"github.com/ebbgate/ebbgate/internal/serve/strain/straintest"
	"github.com/ebbgate/ebbgate/internal/serve/tracing"
	"github.com/ebbgate/ebbgate/profiles"
)

const (
	largeModel = "big"
	smallModel = "little"
	// slowClock keeps every timeout out of a test that is not about them.
	slowClock = 0.1
	patience  = 40 * time.Second
)

// layout describes a site. Each machine has a large engine and a small one.
type layout struct {
	machines, routers int
	clockScale        float64
	// maxRunning, if set, replaces the profile's limit. ranks is the profile's too.
	maxRunning, ranks int
	// promptTokenMs, if set, is the profile's time to read a token.
	promptTokenMs float64
	// memoryBytes, if set, is each router's memory, and gateBytes each gate's.
	memoryBytes, gateBytes int
	// prepare may set up a machine's engines, before its gate starts.
	prepare func(*machine)
	// adjust may change the second API key.
	adjust func(*auth.Key)
	// log, if set, takes the routers' logs.
	log *slog.Logger
	// mayRunIn is the first API key's. join, if set, makes each router one of a fleet's.
	mayRunIn fleet.Residency
	join     func(*site, *router.Options)
	// tracer, if set, is every router's.
	tracer *tracing.Tracer
}

// site is real routers and gates, with scripted engines and no controller.
//
// Build it inside sockettest.OnFakeTime. Only a test that needs the kernel's sockets builds one outside, on the wall clock.
type site struct {
	t testing.TB
	// ctx is the test's context, and client is an HTTP client. Both dial on the test's network.
	ctx      context.Context
	client   *http.Client
	clock    clock.Clock
	pki      *pkitest.Site
	network  *netfault.Network
	profile  string
	secrets  [2]string
	keys     []auth.Key
	machines []*machine
	routers  []*front
	table    *table

	memoryBytes, gateBytes int
	log                    *slog.Logger
	join                   func(*site, *router.Options)
	tracer                 *tracing.Tracer

	script atomic.Value
	// runs counts the answers that engines began, and errors the requests that they gave a status.
	runs, errors atomic.Int64
}

type machine struct {
	site         *site
	name         string
	large, small *engine
	// role is the large engine's.
	role config.Role
	// address is the proxy in front of listen.
	address, listen string
	feed            *fakeFeed
	gate            *gate.Gate
	lag             *straintest.Lag
	metrics         *prometheus.Registry
	drain           context.CancelFunc
	drainS          float64
	dataDir         string
	trustsProxy     bool
	stopped         chan struct{}
	listener        *trackingListener
}

// front is a router.
type front struct {
	*router.Router
	name, url string
	keysPath  string
	table     *tableLink
	lag       *straintest.Lag
	feed      *fakeFeed
	metrics   *prometheus.Registry
	listener  *trackingListener
	drain     context.CancelFunc
	stopped   chan struct{}
	rows      chan requestlog.Row
}

func newSite(t *testing.T, l layout) *site {
	goParallel(t)
	return buildSite(t, l)
}

// goParallel does for a test on the wall clock what sockettest.OnFakeTime does for the others.
func goParallel(t *testing.T) {
	if sockettest.Of(t) == nil {
		t.Parallel()
	}
}

func buildSite(t testing.TB, l layout) *site {
	s := &site{t: t, clock: clock.New(cmp.Or(l.clockScale, slowClock)), pki: pkitest.New(t), network: netfault.New(1, 0)}
	s.memoryBytes, s.gateBytes = l.memoryBytes, l.gateBytes
	s.ctx, s.client = sockettest.Context(t), &http.Client{Transport: sockettest.NewTransport(t)}
	s.log, s.join, s.tracer, s.table = l.log, l.join, l.tracer, s.newTable()
	s.setScript(func(run, int) step { return emit })
	s.writeProfile(l)
	for i := range s.secrets {
		key, secret := auth.NewKey(fmt.Sprint("tenant-", i), auth.Chat)
		if i == 0 {
			key.MayRunIn = l.mayRunIn
		} else if l.adjust != nil {
			l.adjust(&key)
		}
		s.keys, s.secrets[i] = append(s.keys, key), secret
	}
	roster := plan.Roster{Numbering: 1}
	for i := range l.machines {
		m := s.addMachine(fmt.Sprint("machine-", i), l.prepare)
		roster = roster.Join(m.gate.Declaration())
		m.feed.change(func(view *feed.View) { view.Seat = roster.Seat(roster.Members[i]) })
	}
	for i := range max(l.routers, 1) {
		s.addRouter(fmt.Sprint("router-", i), &roster)
	}
	for _, f := range s.routers {
		s.await("the routers to link to every gate", func() bool { return total(f.metrics, "ebbgate_router_links") == float64(l.machines) })
	}
	return s
}

// writeProfile gives engines so fast that only their count of requests limits them.
func (s *site) writeProfile(l layout) {
	profile, err := profiles.Load("larkspur-small")
	require.NoError(s.t, err)
	profile.StepMs, profile.PerRequestMs, profile.PerPromptTokenMs = 0.1, 0.0001, cmp.Or(l.promptTokenMs, 0.0001)
	profile.MaxRunning, profile.Ranks = cmp.Or(l.maxRunning, profile.MaxRunning), l.ranks
	text, err := yaml.Marshal(profile)
	require.NoError(s.t, err)
	s.profile = filepath.Join(s.t.TempDir(), "fast.yaml")
	require.NoError(s.t, os.WriteFile(s.profile, text, 0o600))
}

func (s *site) setScript(next script) { s.script.Store(next) }
func (s *site) currentScript() script { return s.script.Load().(script) }

// reserve returns an address that no other socket gets until the test ends, even while its node is down.
func (s *site) reserve() string {
	if network := sockettest.Of(s.t); network != nil {
		return network.NewAddress()
	}
	address, release, err := local.ReserveAddress()
	require.NoError(s.t, err)
	s.t.Cleanup(release)
	return address
}

// listen takes a new address if it is given none.
func (s *site) listen(address string) *trackingListener {
	if address == "" {
		address = s.reserve()
	}
	var listener net.Listener
	var err error
	if network := sockettest.Of(s.t); network != nil {
		listener, err = network.Listen(address)
	} else {
		listener, err = node.Listen(s.ctx, "test", address)
	}
	require.NoError(s.t, err)
	return &trackingListener{Listener: listener}
}

func (s *site) addMachine(name string, prepare func(*machine)) *machine {
	m := &machine{site: s, name: name, dataDir: s.t.TempDir(), feed: newFakeFeed(s.clock), lag: straintest.New(s.t, s.clock)}
	m.feed.change(func(view *feed.View) { view.Seat.Address = name }) // until the roster is made, so that it waits for no controller
	m.large, m.small = newEngine(s.t, m, largeModel), newEngine(s.t, m, smallModel)
	if prepare != nil {
		prepare(m)
	}
	proxy := s.listen("")
	m.address = proxy.Addr().String()
	m.start()
	go s.network.Proxy(s.ctx, proxy, name, m.listen)
	s.machines = append(s.machines, m)
	return m
}

// start starts the machine's gate, or a successor with no memory of it.
func (m *machine) start() {
	s := m.site
	listener := s.listen(m.listen)
	m.listen, m.metrics, m.listener = listener.Addr().String(), prometheus.NewRegistry(), listener
	var err error
	m.gate, err = gate.New(s.ctx, gate.Options{
		Identity: s.pki.Identity(pki.Gate, m.name), Advertise: m.address,
		Machine: config.Machine{Engines: []config.Engine{
			{Name: "large", URL: m.large.URL, Pool: fleet.Large, Role: m.role, Profile: s.profile},
			{Name: "small", URL: m.small.URL, Pool: fleet.Small, Profile: s.profile},
		}},
		Models:  config.Models{fleet.Large: {largeModel}, fleet.Small: {smallModel}},
		Classes: fleet.DefaultClasses(), DrainS: cmp.Or(m.drainS, 60), Clock: s.clock, Strain: m.lag.Monitor, Log: slog.New(slog.DiscardHandler), Metrics: m.metrics,
		MemoryBytes: s.gateBytes, DataDir: m.dataDir,
		HasWorkers:  map[fleet.Pool]bool{fleet.Large: len(s.machines) > 0 && s.machines[0].role == config.RolePrefill},
		TrustsProxy: m.trustsProxy,
	})
	require.NoError(s.t, err)
	ctx, drain := context.WithCancel(s.ctx)
	g, stopped := m.gate, make(chan struct{})
	m.drain, m.stopped = drain, stopped
	go func() {
		defer close(stopped)
		g.Serve(ctx, listener, m.feed)
	}()
	s.await("the gate to test its engines", func() bool { return !strings.Contains(fmt.Sprint(g.Ready()), "being tested") })
}

// kill breaks the connections of the gate and its engines, as the death of their processes would.
func (m *machine) kill() {
	m.listener.closeAll()
	m.drain()
	m.large.CloseClientConnections()
	m.small.CloseClientConnections()
}

// isolate makes the machine fall silent, as a pause or a partition would.
func (m *machine) isolate() (heal func()) {
	var routers []string
	for _, f := range m.site.routers {
		routers = append(routers, f.name)
	}
	return m.site.network.Apply(
		&netfault.Rule{From: routers, To: []string{m.name}, Block: true},
		&netfault.Rule{From: []string{m.name}, To: routers, Block: true})
}

func (s *site) addRouter(name string, roster *plan.Roster) {
	n, err := node.NewStandalone(node.Flags{LogLevel: "error"}, s.clock.Scale())
	require.NoError(s.t, err)
	n.Metrics.Unregister(collectors.NewGoCollector()) // tests poll the registry, and these two would be most of the cost
	n.Metrics.Unregister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	keysPath := filepath.Join(s.t.TempDir(), "credentials.yaml")
	require.NoError(s.t, auth.WriteFile(keysPath, s.keys...))
	keys, err := auth.Open(keysPath)
	require.NoError(s.t, err)
	f := &front{
		name: name, table: &tableLink{table: s.table}, keysPath: keysPath, feed: newFakeFeed(s.clock), metrics: n.Metrics, listener: s.listen(""),
		stopped: make(chan struct{}), rows: make(chan requestlog.Row, 10000), lag: straintest.New(s.t, s.clock),
	}
	f.url = "http://" + f.listener.Addr().String()
	f.feed.change(func(view *feed.View) { view.Roster = roster })
	options := router.Options{
		Identity: s.pki.Identity(pki.Router, name), Dialer: sockettest.DialerFrom(s.t, s.network.Join(name).AsSlice()),
		Classes: fleet.DefaultClasses(), Keys: keys, MemoryBytes: s.memoryBytes,
		DrainS: 60, Finished: func(row requestlog.Row) { f.rows <- row }, Clock: s.clock, Strain: f.lag.Monitor,
		Table: f.table, Log: cmp.Or(s.log, n.Log), Metrics: n.Metrics, Tracer: s.tracer,
	}
	if s.join != nil {
		s.join(s, &options)
	}
	f.Router = router.New(options)
	f.Follow(f.feed)
	f.Register(n.Mux)
	n.Ready(f.Ready)
	n.Advise = f.Advise
	var ctx context.Context
	ctx, f.drain = context.WithCancel(s.ctx)
	go func() {
		defer close(f.stopped)
		f.Run(ctx)
	}()
	go func() { _ = n.ServeOn(s.ctx, f.listener) }() // kill makes it fail
	s.routers = append(s.routers, f)
}

func (f *front) kill() { f.listener.closeAll() }

// awaitIdle waits until no engine, gate or router counts any request.
func (s *site) awaitIdle() {
	s.t.Helper()
	s.await("every count to return to zero", func() bool {
		open := 0.0
		for _, m := range s.machines {
			open += float64(m.large.running.Load()+m.small.running.Load()) + total(m.metrics, "ebbgate_gate_streams")
			for _, state := range m.gate.Report(s.clock.NowS()) {
				open += float64(len(state.Running))
			}
		}
		for _, f := range s.routers {
			open += total(f.metrics, "ebbgate_router_open_requests")
		}
		return open == 0
	})
}

func (s *site) await(what string, condition func() bool) {
	s.t.Helper()
	require.Eventually(s.t, condition, patience, 5*time.Millisecond, "waiting for %s", what)
}

// total sums the series of a counter or gauge whose labels include every given value.
func total(registry *prometheus.Registry, name string, values ...string) (sum float64) {
	families, _ := registry.Gather()
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
	series:
		for _, metric := range family.GetMetric() {
			for _, value := range values {
				if !strings.Contains(metric.String(), fmt.Sprintf("%q", value)) {
					continue series
				}
			}
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sum
}

// trackingListener can break every connection that it has accepted.
type trackingListener struct {
	net.Listener
	mu    sync.Mutex
	conns []net.Conn
}

func (l *trackingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conns = append(l.conns, conn)
	}
	return conn, err
}

func (l *trackingListener) accepted() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns)
}

func (l *trackingListener) closeAll() {
	l.Close()
	l.breakConnections()
}

func (l *trackingListener) breakConnections() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		conn.Close()
	}
}

// fakeFeed holds what a test puts in it.
type fakeFeed struct {
	clock   clock.Clock
	mu      sync.Mutex
	view    atomic.Pointer[feed.View]
	reports atomic.Int64
}

func newFakeFeed(clk clock.Clock) *fakeFeed {
	f := &fakeFeed{clock: clk}
	f.view.Store(&feed.View{})
	return f
}

func (f *fakeFeed) change(edit func(*feed.View)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	view := *f.View()
	edit(&view)
	f.view.Store(&view)
}

func (f *fakeFeed) hold(p *plan.Plan) {
	f.change(func(view *feed.View) {
		if p.Version.Compare(view.Held.Version()) > 0 {
			view.Held = plan.Held{Plan: p, MadeAtS: f.clock.NowS() + patience.Seconds()} // never stale
		}
	})
}

func (f *fakeFeed) View() *feed.View { return f.view.Load() }
func (*fakeFeed) Declare(plan.Gate)  {}
func (f *fakeFeed) ReportNow()       { f.reports.Add(1) }

func (*fakeFeed) Neighbours(func() []io.Writer) {}
func (*fakeFeed) Hear(io.Writer, []byte)        {}
