package controller

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/cores"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/dashboard"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/commitment"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

// firstPlanWaitS is well over the time that a new leader takes to gather reports.
const firstPlanWaitS = 3.0

// commands is the part of the ledger that planning needs.
type commands interface {
	Leading() (ledger.Lead, bool)
	Leader() string
	Changed() <-chan struct{}
	Ready() error
	Absent() (names []string, spare int)
	Now() time.Time
	RecallTime(now time.Time)
	Agenda() command.Agenda
	View(read func(*command.State))
	Apply(ctx context.Context, entry command.Entry) (command.Result, error)
}

// recorder keeps the evidence for settlement.
type recorder interface {
	Meter(kw float64, verdict metering.Verdict)
	Gate(report.Gate)
	Router(report.Router)
}

// site runs the controller's loop, and answers questions about it. It implements api.Site and dashboard.Site.
type site struct {
	name     string
	config   *config.Config
	clock    clock.Clock
	log      *slog.Logger
	hub      *feed.Hub
	commands commands
	recorder recorder
	about    func() report.About
	peers    *peers
	// keysStand, if set, reports whether the key table's time stands still.
	keysStand func() bool

	planSeconds   prometheus.Histogram
	absorbSeconds prometheus.Counter
	savings       savings

	// latest is nil unless this controller plans.
	latest   atomic.Pointer[outcome]
	caughtUp atomic.Bool

	// mu guards the fields below, and is held for the whole of each plan.
	mu       sync.Mutex
	loop     *loop.Loop
	settings planner.Settings
	week     *commitment.Week
	// lead is nil while the loop follows.
	lead                             *feed.Lead
	witnesses                        witnesses
	timelines                        timeline.Book
	following                        string
	history                          dashboard.History
	slow                             []planner.SlowMachine
	meterKW, chartedAtS, gatherFromS float64
}

// outcome is what the last plan left to be shown. It is never modified.
type outcome struct {
	atS, sentAtS float64
	version      plan.Version
	account      loop.Account
	roster       *plan.Roster
	loads        plan.Loads
	history      dashboard.History
	slow         []planner.SlowMachine
	duplicates   []string
	lead         *feed.Lead
}

func newSite(n *node.Node, hub *feed.Hub, commands commands, settings planner.Settings) *site {
	s := &site{
		name: n.Name, config: n.Config, clock: n.Clock, log: n.Log, hub: hub, commands: commands, about: n.About,
		settings:    settings,
		planSeconds: newPlanSeconds(), absorbSeconds: newAbsorbSeconds(), savings: newSavings(),
	}
	s.loop = loop.New(func() loop.Planner {
		settings := s.settings
		settings.Parallel = cores.Share
		return planner.New(settings)
	})
	s.peers = newPeers(n, s)
	s.week = n.Config.Week()
	s.loop.SetWeek(s.week)
	n.Metrics.MustRegister(s.savings, s.planSeconds, s.absorbSeconds, collector(s.metrics), collector(s.rosterMetrics))
	return s
}

// ready returns nil once plans arrive. Restored controllers withhold plans but count as ready, since operators must reach
// them to learn why.
func (s *site) ready() error {
	err := plansFlow(s.hub, s.clock.NowS())
	if err != nil && s.commands.Agenda().Restored != "" {
		return nil
	}
	return err
}

// current is the last plan's outcome, if that still describes the site.
func (s *site) current() *outcome {
	if last := s.latest.Load(); last != nil && s.clock.NowS()-last.sentAtS <= loop.StalledS {
		return last
	}
	return nil
}

// planned is the current outcome if this controller leads or stands in, or else nil.
// A new leader's callers wait a moment for its first plan, and get no empty answer.
func (s *site) planned() *outcome {
	for giveUpS := s.clock.NowS() + firstPlanWaitS; s.clock.NowS() < giveUpS; time.Sleep(s.clock.Real(tickS / 4)) {
		lead, leading := s.commands.Leading()
		last := s.current()
		switch {
		case last != nil && last.account.Leaderless != leading && (!leading || last.version.Term == lead.Term):
			return last
		case !leading:
			return nil
		}
	}
	return nil
}

// whilePlanning calls use, with the loop locked, if this controller plans.
func (s *site) whilePlanning(use func()) (planning bool) {
	if s.planned() == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	planning = s.loop.State().Planning()
	if planning {
		use()
	}
	return planning
}

func (s *site) meter(kw float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	verdict := s.loop.Meter(s.clock.NowS(), kw)
	s.recorder.Meter(kw, verdict)
	if verdict.State == metering.OK {
		s.meterKW = kw
	}
}

// duplicates warns of names that two live nodes are using.
func (s *site) duplicates() error {
	const most = 8
	last := s.current()
	if last == nil || len(last.duplicates) == 0 {
		return nil
	}
	return fmt.Errorf("%s; give each node a certificate of its own", strings.Join(last.duplicates[:min(len(last.duplicates), most)], "; "))
}

// Baseline implements api.Site.
func (s *site) Baseline(agoS, windowS float64) (baseline command.Baseline) {
	s.whilePlanning(func() { baseline = s.loop.Baseline(s.clock.NowS()-agoS, windowS) })
	return baseline
}

// Replan implements api.Site.
func (s *site) Replan() (sent bool) {
	s.whilePlanning(func() { sent = s.plan() })
	return sent
}

// CaughtUp implements api.Site.
func (s *site) CaughtUp() bool { return s.caughtUp.Load() }

// Account implements api.Site.
func (s *site) Account() loop.Account {
	if last := s.planned(); last != nil {
		account := last.account
		account.Peers = s.peers.explained(account.Peers)
		return account
	}
	return loop.Account{}
}

// Roster implements api.Site.
func (s *site) Roster() plan.Roster {
	if last := s.planned(); last != nil {
		return *last.roster
	}
	return plan.Roster{}
}

// Picture implements dashboard.Site.
func (s *site) Picture() (dashboard.Picture, bool) {
	last := s.planned()
	if last == nil {
		return dashboard.Picture{}, false
	}
	return dashboard.Picture{
		AtS: last.atS, ClockScale: s.clock.Scale(), Roster: last.roster, Activity: last.account.Activity, Loads: last.loads,
		Slow: last.slow, History: last.history,
	}, true
}

func (s *site) slowMachines() []planner.SlowMachine {
	if last := s.current(); last != nil {
		return last.slow
	}
	return nil
}

// Preview implements dashboard.Site.
func (s *site) Preview(cutKW float64) (preview planner.Preview, planning bool) {
	planning = s.whilePlanning(func() { preview = s.loop.Planner().Preview(cutKW) })
	return preview, planning
}
