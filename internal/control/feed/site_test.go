package feed

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

// site runs hubs and nodes on loopback sockets.
type site struct {
	t         *testing.T
	authority *pkitest.Site
	clock     clock.Clock
	ledger    *testLedger
}

// testLedger stands in for Raft.
type testLedger struct {
	mu      sync.Mutex
	record  *membership.Record
	epoch   uint64
	entries int
	// noQuorum fails every change.
	noQuorum bool
}

func (l *testLedger) Membership() (*membership.Record, uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.record, l.epoch
}

func (l *testLedger) ChangeMembership(_ context.Context, change *membership.Change) (err error) {
	l.edit(func() {
		if l.noQuorum {
			err = errors.New("no quorum")
			return
		}
		l.record, l.entries = l.record.Apply(time.Now(), change), l.entries+1
	})
	return err
}

func (l *testLedger) edit(edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit()
}

// begin waits until a lead has a roster to plan by.
func (s *site) begin(lead *Lead) {
	for !lead.Begin() {
		time.Sleep(time.Millisecond)
	}
}

func newSite(t *testing.T) *site {
	t.Parallel()
	return &site{t: t, authority: pkitest.New(t), clock: clock.New(1), ledger: &testLedger{epoch: 1}}
}

func (s *site) options(role pki.Role, name string, hubs ...*testHub) Options {
	options := Options{Clock: s.clock, Identity: s.authority.Identity(role, name), Log: slog.New(slog.DiscardHandler)}
	for _, hub := range hubs {
		options.Controllers = append(options.Controllers, hub.address)
	}
	return options
}

// start runs until the test ends or stop is called.
func (s *site) start(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	return stop
}

func (s *site) eventually(what string, holds func() bool) {
	s.t.Helper()
	require.Eventually(s.t, holds, 20*time.Second, 10*time.Millisecond, what)
}

func (s *site) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	return listener
}

type testHub struct {
	*Hub
	address string
	stop    func()
}

func (s *site) hub(name string, above ...*testHub) *testHub {
	return s.hubAs(pki.Controller, name, above...)
}

func (s *site) hubAs(role pki.Role, name string, above ...*testHub) *testHub {
	hub, listener := NewHub(s.options(role, name, above...)), s.listen()
	return &testHub{hub, listener.Addr().String(), s.start(func(ctx context.Context) { hub.Serve(ctx, listener) })}
}

func declaration(t testing.TB, name string, instances int) plan.Gate {
	profile, err := profiles.Load("larkspur-large")
	require.NoError(t, err)
	gate := plan.Gate{Name: name, Address: name + ":7000", Labels: map[string]string{"rack": "a"}}
	for i := range instances {
		gate.Instances = append(gate.Instances,
			plan.Instance{Name: fmt.Sprint(name, "/", i), Pool: fleet.Large, Model: profile.Name, Profile: profile})
	}
	return gate
}

// gate has two instances, whose loads are 7 and 9.
func (s *site) gate(name string, hubs ...*testHub) *Node {
	node := NewGate(s.options(pki.Gate, name, hubs...), declaration(s.t, name, 2), func(float64) []report.Instance {
		return []report.Instance{{Up: true, Load: 7}, {Up: true, Load: 9}}
	})
	s.start(node.Run)
	return node
}

func (s *site) router(options Options) (node *Node, stop func()) {
	node = NewRouter(options, func(float64) report.Router { return report.Router{Accepted: 3} })
	return node, s.start(node.Run)
}

// testLeader plans like the controller: it opens the instances that it has heard from and echoes their loads.
type testLeader struct {
	stop func()

	mu      sync.Mutex
	reports map[string]int
	first   *plan.Plan
}

func (s *site) lead(hub *testHub, term uint64) *testLeader {
	leader := &testLeader{reports: map[string]int{}}
	leader.stop = s.start(func(ctx context.Context) {
		lead := hub.Lead(s.ledger)
		defer lead.Resign()
		latest := map[string]report.Gate{}
		s.clock.Sleep(ctx, QuietS)
		s.begin(lead)
		for version := (plan.Version{Epoch: 1, Term: term, Seq: 1}); ctx.Err() == nil; version.Seq++ {
			p, loads := leader.step(lead, latest)
			lead.HandOver(s.clock.NowS(), term)
			if p.Version = version; lead.Publish(s.clock.NowS(), &p, loads, nil) != nil {
				return
			}
			s.clock.Sleep(ctx, plan.PeriodS)
		}
	})
	return leader
}

func (l *testLeader) step(lead *Lead, latest map[string]report.Gate) (plan.Plan, plan.Loads) {
	l.mu.Lock()
	defer l.mu.Unlock()
	roster, reports := lead.Roster(), lead.Collect()
	for _, heard := range reports.Gates {
		latest[heard.Report.Name] = heard.Report
		l.reports[heard.Report.Name]++
	}
	for _, heard := range reports.Routers {
		l.reports[heard.Report.Name]++
	}
	p, loads := plan.Plan{Numbering: roster.Numbering, Roles: make([]plan.Role, roster.SlotCount)}, make(plan.Loads, roster.SlotCount)
	for _, member := range roster.Members {
		if len(latest[member.Name].Instances) != len(member.Instances) {
			continue
		}
		for i, instance := range latest[member.Name].Instances {
			p.Roles[int(member.FirstSlot)+i], loads[int(member.FirstSlot)+i] = plan.Open, instance.Load
		}
	}
	if l.first == nil {
		l.first = &p
	}
	return p, loads
}

func (l *testLeader) heard(name string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reports[name]
}

func streamsTo(node *Node, hub *testHub) bool {
	current := node.uplink.current.Load()
	return current != nil && current.address == hub.address && current.hubRank() >= rankLeading
}

func seated(node *Node) bool {
	view := node.View()
	return view.Held.Plan != nil && view.Seat.Numbering == view.Held.Plan.Numbering
}

// pass gives one end of the feed another's whole plan.
func pass(from, to *holder) error { return takeFrames(to, from.appendWhole(nil, from.View(), nil)) }

func takeFrames(to *holder, frames []byte) error { return takeFramesAfter(to, frames, &preamble{}) }

func takeFramesAfter(to *holder, frames []byte, ahead *preamble) error {
	reader := bufio.NewReader(bytes.NewReader(frames))
	for {
		k, payload, err := readFrame(reader, len(frames))
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = to.take(k, payload, ahead)
		}
		if err != nil {
			return err
		}
	}
}

func wholeFrames(p *wholePlan, agedOutline []byte) []byte {
	return appendFrame(appendFrame(nil, kindDetail, p.detail.patchFrom(nil)), kindPlan, agedOutline)
}
