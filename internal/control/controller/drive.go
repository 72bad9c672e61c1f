package controller

import (
	"context"
	"errors"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/dashboard"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

// tickS is how soon a change of leader is noticed, and how often reports are taken in between plans.
const tickS = 0.02

// run is the shell of the controller's loop.
func (s *site) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-s.commands.Changed():
		case <-ctx.Done():
			s.mu.Lock()
			defer s.mu.Unlock()
			s.resign()
			s.loop = loop.New(nil) // so that a late request plans nothing
			return
		}
		timer.Reset(s.clock.Real(s.tick()))
	}
}

// tick does what the loop has due, and returns how long to wait.
func (s *site) tick() (waitS float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.review()
	s.hub.RecallRoster(rosterLedger{s.commands})
	if s.loop.State() == loop.Following {
		s.follow()
		if roster := s.hub.View().Roster; roster != nil {
			s.loop.Prepare(roster)
		}
		return tickS
	}
	if !s.loop.State().Planning() {
		s.absorb()
		if held := s.hub.View().Held; held.Plan != nil {
			s.loop.LastPlanned(s.clock.NowS(), held.MadeAtS)
		}
		agenda := s.commands.Agenda()
		gathered := s.loop.Gathered(s.clock.NowS(), s.lead.Expected(), s.hub.View().Roster, agenda)
		s.hub.SetBehind(!gathered && s.loop.Behind(agenda))
		if !gathered || !s.lead.Begin() {
			return tickS / 4
		}
		s.begin()
	}
	if s.clock.NowS() >= s.loop.NextS() {
		s.plan()
		return 0
	}
	s.absorbAhead()
	// Ticks come closer as the plan nears, so that it finds few reports waiting.
	leftS := s.loop.NextS() - s.clock.NowS()
	return min(leftS, max(leftS/2, tickS/4), tickS)
}

// review gives the loop the ledger's leadership, and reports whether the loop changed role or started over. If so, it
// restarts the feed's lead too.
func (s *site) review() bool {
	lead, _ := s.commands.Leading()
	standing := loop.Standing{
		Lead: plan.Version{Epoch: lead.Epoch, Term: lead.Term}, Led: s.commands.Leader() != "",
		Ready: s.loop.CaughtUp() || s.commands.Ready() == nil,
	}
	was := s.loop.State()
	restarted := s.loop.Review(s.clock.NowS(), standing)
	s.caughtUp.Store(s.loop.CaughtUp())
	if !restarted {
		return false
	}
	state := s.loop.State()
	s.log.Info("the control loop changed state", "from", was, "to", state, "term", lead.Term)
	s.resign()
	if state != loop.Following {
		var roster feed.Ledger
		if !state.Leaderless() {
			roster = rosterLedger{s.commands}
		}
		s.lead, s.following, s.gatherFromS = s.hub.Lead(roster), "", s.clock.NowS()
		s.witnesses = witnesses{}
		agenda := s.commands.Agenda()
		s.lead.SetRests(agenda.Rests)
		s.lead.Retire(agenda.RetiredMachines())
	}
	return true
}

func (s *site) resign() {
	s.latest.Store(nil)
	if s.lead != nil {
		s.lead.Resign()
		s.lead = nil
	}
}

// follow points the feed at the leader. With none known, the last one is still the best guess.
func (s *site) follow() {
	if leader := s.commands.Leader(); leader != "" && leader != s.name && leader != s.following {
		if member, err := s.config.Controller(leader); err == nil {
			s.hub.Follow(member.Feed)
		}
		s.following = leader
	}
}

func (s *site) begin() {
	s.recallTime(s.commands.Agenda().Guess, true)
	left, leftAtS, err := inherit(s.lead.Inherit)
	inherited := &left.Handover
	s.history = left.Chart.Shifted(leftAtS - left.AtS)
	s.timelines = left.Timelines
	s.timelines.Resume(s.clock.NowS(), leftAtS-left.AtS, max(leftAtS, s.hub.View().Held.MadeAtS))
	if err != nil {
		inherited, s.history, s.timelines = nil, dashboard.History{}, timeline.Book{}
		if !errors.Is(err, feed.ErrNoHandover) {
			s.log.Warn("cannot read the last leader's memory, so starting without it", "error", err)
		}
	}
	s.loop.Begin(s.clock.NowS(), s.lead.Roster(), s.hub.View().Held.Version(), inherited, leftAtS)
	s.log.Info("planning", "state", s.loop.State(), "first_plan_s", s.clock.NowS()-s.gatherFromS, "warm", inherited != nil)
}

// plan makes and sends one plan, unless the loop has to start over meanwhile. It reports whether the plan went out.
func (s *site) plan() (sent bool) {
	began, roster := time.Now(), s.lead.Roster()
	s.loop.SetRoster(roster)
	s.absorb()
	nowS, agenda := s.clock.NowS(), s.commands.Agenda()
	s.lead.SetRests(agenda.Rests)
	s.lead.Retire(agenda.RetiredMachines())
	s.recallTime(agenda.Guess, false)
	now := s.commands.Now()
	decision := s.loop.Step(nowS, now, agenda)
	decision.Plan.MadeAtMS = now.UnixMilli()
	decision.Plan.KeysStand = s.keysStand != nil && s.keysStand()
	if s.review() {
		return false
	}
	s.lead.ForgetRouters(decision.Account.DeadRouters)
	s.hub.SetBehind(decision.Account.Restored != "")
	_, spare := s.commands.Absent()
	s.lead.KeepNodes(spare == 0 && len(s.config.Controllers) > 1)
	if !decision.Withheld {
		sendingS := s.clock.NowS()
		if err := s.lead.Publish(nowS, decision.Plan, decision.Loads, decision.Kinds); err != nil {
			s.log.Warn("not planning", "error", err)
			return false // and so the loop finds itself stalled
		}
		s.noteSent(sendingS, &decision)
	}
	s.loop.Sent(s.clock.NowS())
	s.planSeconds.Observe(time.Since(began).Seconds())

	status := &decision.Account.Status
	if nowS-s.chartedAtS >= 1 {
		s.history, s.chartedAtS = s.history.With(nowS, new(decision.Account.Shown()), s.meterKW), nowS
		s.slow = s.loop.Planner().SlowMachines()
	}
	if decision.Handover != nil {
		s.lead.HandOver(nowS, handover{*decision.Handover, s.history, s.timelines})
	}
	last := s.latest.Swap(&outcome{
		atS: nowS, sentAtS: s.clock.NowS(), version: decision.Plan.Version, account: decision.Account,
		roster: roster, loads: decision.Loads[:min(len(decision.Loads), roster.SlotCount)], history: s.history, slow: s.slow,
		duplicates: feed.Ask(s.lead, (*membership.Tracker).Duplicates), lead: s.lead,
	})
	if last != nil {
		s.savings.add(&last.account, nowS-last.atS)
	}
	if last != nil && last.account.State != status.State {
		s.log.Info("state changed", "state", status.State, "command", status.CommandID,
			"target_kw", status.TargetKW, "delivered_kw", status.DeliveredKW, "reason", status.Reason)
	}
	return !decision.Withheld
}

// absorbAhead takes in reports between plans, so that few are left for the next plan. While the roster is changing the
// reports wait, since the planner ignores a gate that it does not know yet.
func (s *site) absorbAhead() {
	if s.lead.RosterSettled() {
		began := time.Now()
		s.absorb()
		s.absorbSeconds.Add(time.Since(began).Seconds())
	}
}

// absorb gives the loop and the recorder the reports that are waiting.
func (s *site) absorb() {
	reports := s.lead.Collect()
	go func() { // counting here would take a quarter of the planning thread's time on reports
		for _, heard := range reports.Gates {
			s.recorder.Gate(heard.Report)
		}
	}()
	for _, heard := range reports.Gates {
		s.loop.Gate(heard.AtS, heard.Report)
		s.timelines.Gate(heard.AtS, &heard.Report)
		s.witnesses.noteGate(s.clock, heard.AtS, heard.Report)
	}
	for _, heard := range reports.Routers {
		s.loop.Router(heard.AtS, heard.Report)
		s.timelines.Router(heard.AtS, &heard.Report)
		s.witnesses.noteRouter(s.clock, heard.AtS, heard.Report)
		s.recorder.Router(heard.Report)
	}
}
