// Package apitest runs real ledgers and control APIs over a stand-in for the planner.
package apitest

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// The stand-in site draws BaselineKW, and sheds up to AvailableKW the moment it is asked.
const (
	BaselineKW  = 7000.0
	AvailableKW = 1500.0
	// WithNoticeKW takes LeadS to reach.
	WithNoticeKW = 1800.0
	LeadS        = 40.0
)

// Cluster is three controllers on a network in memory.
type Cluster struct {
	*grouptest.Network
	Names []string
	// Tokens has a secret for each role. The key's name is the role's.
	Tokens map[auth.Role]string
	Keys   *auth.Keyring
	// HTTP reaches a controller at URL(name).
	HTTP *http.Client
	// Told is every Node's.
	Told atomic.Pointer[[]command.Start]
	// OnChange, if set, is called as a request for a change reaches a controller.
	OnChange atomic.Pointer[func()]

	// NoMeter has the names of the controllers that cannot reach the meter.
	NoMeter sync.Map
	// WriteTimes has, for each controller whose disk is slow, the time.Duration that a write takes.
	WriteTimes sync.Map
	// Skew is the time.Duration by which every wall clock is ahead. A controller that starts has a new host.
	Skew atomic.Int64
	// FirstPlan, if set, holds back the accounts of the controllers that start from now on, until it is closed.
	FirstPlan atomic.Pointer[chan struct{}]
	// ProbePeriod is that of the controllers that start from now on.
	ProbePeriod time.Duration
	// Log, if set, is that of the controllers that start from now on.
	Log *slog.Logger

	t      *testing.T
	root   string
	peers  api.Peers
	beside func(context.Context, *Node)
	mu     sync.Mutex
	nodes  map[string]*Node
}

// Node is one running controller.
type Node struct {
	Ledger *ledger.Ledger
	Server *api.Server
	Mux    *http.ServeMux
	Clock  clock.Clock
	Log    *slog.Logger
	// A test sets these in place of the controller's loop. Told has the starts that gates tell of.
	StandsIn, Behind, Stalled atomic.Bool
	Told                      *atomic.Pointer[[]command.Start]
	// Stale, if set, is the account that the loop has yet to renew.
	Stale atomic.Pointer[loop.Account]

	firstPlan *chan struct{}
	stop      func()
	mu        sync.Mutex
	planned   *plan.Order
}

// New starts a cluster and waits for a leader. beside, if not nil, runs with each controller.
func New(t *testing.T, beside func(context.Context, *Node)) *Cluster {
	return start(t, []string{"c0", "c1", "c2"}, nil, beside)
}

// NewOfFive starts five controllers, of which two can reach each other and still have no quorum.
func NewOfFive(t *testing.T) *Cluster {
	return start(t, []string{"c0", "c1", "c2", "c3", "c4"}, nil, nil)
}

func start(t *testing.T, names []string, peers api.Peers, beside func(context.Context, *Node)) *Cluster {
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	c := &Cluster{
		Network: grouptest.NewNetwork(ctx), Names: names, Tokens: map[auth.Role]string{},
		t: t, root: t.TempDir(), beside: beside, peers: peers, nodes: map[string]*Node{},
	}
	var keys []auth.Key
	for _, role := range []auth.Role{auth.Chat, auth.View, auth.Command} {
		key, secret := auth.NewKey(string(role), role)
		keys, c.Tokens[role] = append(keys, key), secret
	}
	var err error
	c.Keys, err = auth.New(keys...)
	require.NoError(t, err)
	c.HTTP = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return c.Dialer("operator")(ctx, strings.TrimSuffix(address, ":80"))
	}}}
	t.Cleanup(func() {
		cancel()
		c.Stop(c.Names...)
		time.Sleep(600 * time.Millisecond) // Outlasts the goroutines that net/http leaves behind.
	})
	for _, name := range c.Names {
		c.Start(name)
	}
	c.Leader()
	return c
}

// URL is a controller's API. Its host is the name under which the network knows it.
func URL(name string) string { return "http://" + name + ".api" }

// Client is an operator's client of some controllers.
func (c *Cluster) Client(names ...string) *api.Client {
	var urls []string
	for _, name := range names {
		urls = append(urls, URL(name))
	}
	return api.NewClient(urls, c.Tokens[auth.Command], c.HTTP)
}

// Start starts a controller on whatever its disk holds.
func (c *Cluster) Start(name string) {
	n := &Node{Told: &c.Told, firstPlan: c.FirstPlan.Load(), Mux: http.NewServeMux(), Log: cmp.Or(c.Log, slog.New(slog.DiscardHandler))}
	n.Clock = clock.New(1).SkewedBy(func() time.Duration { return time.Duration(c.Skew.Load()) })
	var err error
	n.Ledger, err = ledger.Open(ledger.Config{
		Name: name, Members: c.Names, Dir: filepath.Join(c.root, name),
		Listener: c.Listen(name), Dial: c.Dialer(name), Clock: n.Clock, Log: n.Log,
		ProbePeriod: c.ProbePeriod, DiskFault: func() error { return c.awaitDisk(name) },
	})
	require.NoError(c.t, err)
	n.Server = api.New(api.Config{Ledger: n.Ledger, Site: site{n}, Peers: c.peers, Keys: c.Keys, Clock: n.Clock, Log: n.Log})
	n.Server.Register(n.Mux)
	web, listener := &http.Server{Handler: c.watchChanges(n.Mux)}, c.Listen(name+".api")
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = web.Serve(listener) })
	running.Go(func() { n.Server.Run(ctx) })
	running.Go(func() {
		wobble := 0.01
		n.Clock.Every(ctx, 1, func() {
			wobble = -wobble
			if _, lost := c.NoMeter.Load(name); lost {
				return
			}
			n.Server.Meter(statusUnder(n.Ledger.Order(), n.Clock.NowS()).PowerKW+wobble, metering.Verdict{})
		})
	})
	if c.beside != nil {
		running.Go(func() { c.beside(ctx, n) })
	}
	n.stop = func() {
		cancel()
		_ = web.Close()
		require.NoError(c.t, n.Ledger.Close())
		running.Wait()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[name] = n
}

func (c *Cluster) watchChanges(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hook := c.OnChange.Load(); hook != nil && r.Method != http.MethodGet {
			(*hook)()
		}
		next.ServeHTTP(w, r)
	})
}

func (c *Cluster) awaitDisk(name string) error {
	for began := time.Now(); c.Node(name) != nil; time.Sleep(10 * time.Millisecond) {
		if takes, slow := c.WriteTimes.Load(name); !slow || time.Since(began) >= takes.(time.Duration) {
			break
		}
	}
	return nil
}

// Node is a running controller, or nil.
func (c *Cluster) Node(name string) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[name]
}

// Stop stops controllers.
func (c *Cluster) Stop(names ...string) {
	for _, name := range names {
		if n := c.Node(name); n != nil {
			c.mu.Lock()
			delete(c.nodes, name)
			c.mu.Unlock()
			n.stop()
		}
	}
}

// Leader waits for a leader, and returns its name and the others'.
func (c *Cluster) Leader() (leader string, others []string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for i, name := range c.Names {
			if n := c.Node(name); n != nil && n.Ledger.Confirm(c.t.Context()) == nil {
				return name, slices.Delete(slices.Clone(c.Names), i, i+1)
			}
		}
	}
	require.FailNow(c.t, "no controller leads")
	return "", nil
}

// Planned is the order as of the controller's last Replan.
func (n *Node) Planned() *plan.Order {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.planned
}

type site struct{ *Node }

func (s site) Baseline(_, _ float64) command.Baseline {
	return command.Baseline{KW: statusUnder(s.Ledger.Order(), s.Clock.NowS()).PowerKW, Measured: true}
}

func (s site) Replan() bool {
	if _, leading := s.Ledger.Leading(); !leading || s.Stalled.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.planned = s.Ledger.Order()
	return true
}

func (s site) Account() loop.Account {
	if _, leading := s.Ledger.Leading(); !leading && !s.StandsIn.Load() {
		return loop.Account{}
	}
	if s.firstPlan != nil {
		<-*s.firstPlan
	}
	if stale := s.Stale.Load(); stale != nil {
		return *stale
	}
	agenda := s.Ledger.Agenda()
	now := s.Ledger.Now()
	nowS := s.Clock.NowS()
	var told []command.Start
	if starts := s.Told.Load(); starts != nil {
		told = slices.DeleteFunc(slices.Clone(*starts), func(start command.Start) bool {
			c, _ := agenda.Find(start.ID)
			return !c.Waiting()
		})
	}
	started := slices.Concat(told, agenda.Advance(now, told, func(windowS float64) command.Baseline { return s.Baseline(0, windowS) }))
	status := statusUnder(agenda.Order(now, nowS), nowS)
	roster := s.Roster()
	status.Activity = slices.Repeat([]planner.Activity{planner.Open}, roster.SlotCount)
	return loop.Account{Status: status, Roster: &roster, LiveRouters: 2, Started: started, Leaderless: s.StandsIn.Load()}
}

func (site) Preview(cutKW float64) (planner.Preview, bool) {
	preview := planner.Preview{CutKW: cutKW, BaselineKW: BaselineKW, Firm: cutKW <= AvailableKW}
	if cutKW <= WithNoticeKW {
		preview.LeadS = new(LeadS)
	}
	return preview, true
}

func (s site) CaughtUp() bool { return !s.Behind.Load() }

func (site) Nodes() []report.Node { return nil }

func (site) Keepers([]string) ([]string, bool) { return nil, true }

func (site) Claim(pki.Application) error { return nil }

func (site) Roster() plan.Roster {
	gate := func(name, rack string) plan.Gate {
		return plan.Gate{
			Name: name, Labels: map[string]string{"site/rack": rack}, Instances: []plan.Instance{{Pool: fleet.Large}, {Pool: fleet.Small}},
		}
	}
	return plan.Roster{Absent: []string{"forgotten"}}.Join(gate("m1", "r1"), gate("m2", "r1"), gate("m3", "r2"))
}

func statusUnder(order *plan.Order, nowS float64) planner.Status {
	s := planner.Status{
		State: planner.Normal, PowerKW: BaselineKW, BaselineKW: BaselineKW, AvailableKW: AvailableKW, AvailableWithNoticeKW: WithNoticeKW,
	}
	if order == nil {
		return s
	}
	s.State = planner.Holding
	s.CommandID = order.CommandID
	s.BaselineKW = order.BaselineKW
	s.TargetKW = order.CutKW
	askedKW := BaselineKW - order.BaselineKW + order.CutKW
	s.Slack = order.OnlyCeilings() && askedKW < 0
	if nowS >= order.EndS {
		s.State, askedKW = planner.Releasing, askedKW*(1-(nowS-order.EndS)/order.ReleaseS)
	} else if askedKW > AvailableKW {
		s.State, s.ShortfallKW, s.Reason = planner.Short, askedKW-AvailableKW, "too much traffic"
	}
	if order.RampKW > 0 {
		askedKW = max(askedKW, BaselineKW-order.RampKW)
	}
	s.PowerKW -= max(0, min(askedKW, AvailableKW))
	s.DeliveredKW = order.BaselineKW - s.PowerKW
	s.DeliverableKW = s.DeliveredKW
	return s
}
