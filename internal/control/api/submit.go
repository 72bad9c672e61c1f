package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

// Submit records a command on this controller, if it leads.
func (s *Server) Submit(ctx context.Context, by string, request command.Request) (command.Result, error) {
	return s.submit(ctx, command.Entry{By: by, TriedAt: s.now()}, request)
}

func (s *Server) submit(ctx context.Context, entry command.Entry, request command.Request) (command.Result, error) {
	if err := request.Validate(); err != nil {
		return command.Result{}, err
	}
	if _, leading := s.cfg.Ledger.Leading(); !leading {
		return command.Result{}, ledger.ErrNotLeader
	}
	receivedS := s.cfg.Clock.NowS()
	_ = s.awaitPlanning(&entry)
	entry.Submit, entry.Vetted = &request, true
	if request.Feed != "" {
		return s.submitOnFeed(ctx, entry)
	}
	entry.Baseline = s.baseline(ctx, entry.AskedAt(s.now()), request.WindowS())
	entry.Baseline = s.cfg.Site.Account().Lost.For(request, entry.Baseline)
	entry.Warning = s.OutOfReach(request)
	result, err := s.changeSince(ctx, receivedS, entry)
	c := result.Command
	if err == nil && !result.Repeat {
		s.cfg.Log.Info("command recorded", "id", c.ID, "by", entry.By, "start", c.Start, "end", c.End,
			"baseline_kw", c.Baseline.KW, "warning", c.Warning)
	}
	return result, err
}

// awaitPlanning is Planning for a change. The wait for a new leader's first plan may end with another time, so the first try is kept as an age.
func (s *Server) awaitPlanning(entry *command.Entry) bool {
	triedAt := time.Now().Add(entry.TriedAt.Sub(s.now()))
	planning := s.Planning()
	entry.TriedAt = s.now().Add(time.Until(triedAt))
	return planning
}

// CheckFeed gives the warning that a feed's ceiling would be recorded with, or why it would be refused.
func (s *Server) CheckFeed(request command.Request) (warning string, err error) {
	account := s.cfg.Site.Account()
	return account.CheckFeed(request.Feed, *request.LimitKW)
}

// submitOnFeed records a feed's ceiling, which needs no baseline.
func (s *Server) submitOnFeed(ctx context.Context, entry command.Entry) (command.Result, error) {
	account, request := s.cfg.Site.Account(), entry.Submit
	if account.State == "" {
		return command.Result{}, ledger.ErrNotLeader
	}
	warning, err := account.CheckFeed(request.Feed, *request.LimitKW)
	if _, unknown := s.cfg.Ledger.Command(request.ID); unknown != nil { // a repeat stands, whatever has become of its feed
		entry.Warning, entry.Refusal = warning, command.RefusalOf(err)
	}
	result, err := s.change(ctx, entry)
	if c := result.Command; err == nil && !result.Repeat {
		s.cfg.Log.Info("command recorded", "id", c.ID, "by", entry.By, "feed", c.Feed, "start", c.Start, "end", c.End, "warning", c.Warning)
	}
	return result, err
}

// Lost names the commands that nodes have started and the record lacks. One that is given again keeps its first baseline.
func (s *Server) Lost() []string { return slices.Collect(maps.Keys(s.cfg.Site.Account().Lost)) }

// OutOfReach says why a valid, scheduled request looks like more than the site can deliver, or is empty.
func (s *Server) OutOfReach(request command.Request) string {
	leftS := s.cfg.Clock.Seconds(request.StartAt.Sub(s.now()))
	if leftS <= 0 {
		return ""
	}
	account := s.cfg.Site.Account()
	warning := account.OutOfReach(request)
	if warning != "" || leftS >= plan.NoticeS {
		return warning
	}
	preview, _ := s.cfg.Site.Preview(request.CutFromKW(account.BaselineKW))
	if preview.LeadS == nil && account.BetweenCuts == fleet.Save { // only readiness can bring it within reach
		const gettingReadyS = 120.0
		preview.LeadS = new(gettingReadyS)
	}
	if preview.Firm || preview.LeadS == nil || *preview.LeadS <= leftS {
		return ""
	}
	return fmt.Sprintf("the cut of %.1f kW looks out of reach at its start: it needs %.0f s of notice, and has %.0f",
		preview.CutKW, *preview.LeadS, leftS)
}

// Release ends or cancels a command on this controller, if it leads.
func (s *Server) Release(ctx context.Context, by, id string) (command.Result, error) {
	return s.release(ctx, command.Entry{By: by}, id)
}

func (s *Server) release(ctx context.Context, entry command.Entry, id string) (command.Result, error) {
	entry.Release = &id
	result, err := s.change(ctx, entry)
	if err == nil && !result.Repeat {
		s.cfg.Log.Info("command released", "id", id, "by", entry.By)
	}
	return result, err
}

// change records an entry, and sends the plan that follows from it before anyone is told.
func (s *Server) change(ctx context.Context, entry command.Entry) (command.Result, error) {
	return s.changeSince(ctx, s.cfg.Clock.NowS(), entry)
}

// changeSince is change for an entry whose request came at receivedS.
func (s *Server) changeSince(ctx context.Context, receivedS float64, entry command.Entry) (command.Result, error) {
	lead, _ := s.cfg.Ledger.Leading()
	account := s.cfg.Site.Account()
	// A deposed leader sees later plans too, and may lead again by the time that its entry is written.
	if account.Restored != "" && !s.stillLeads(ctx, lead) {
		return command.Result{}, ledger.ErrNotLeader
	}
	entry.Restored = account.Restored
	entry.Started, entry.Baseline.PowerKW, entry.Baseline.UncutKW = account.Started, account.PowerKW, account.UncutKW
	result, err := s.cfg.Ledger.Apply(ctx, entry)
	durableS := s.cfg.Clock.NowS()
	if err == nil && !s.cfg.Site.Replan() {
		// No node may ever hear of it. The caller's repeat is acknowledged by whoever plans next.
		return result, fmt.Errorf("%w: it is recorded, but %s has not sent it to the site", ledger.ErrUnknown, s.cfg.Ledger.Name())
	}
	if err == nil && result.Command.ID != "" && !result.Repeat && s.cfg.Timelines != nil {
		s.cfg.Timelines.Recorded(s.plannedAs(&result.Command), timeline.Path{ReceivedS: receivedS, DurableS: durableS, AcknowledgedS: s.cfg.Clock.NowS()})
	}
	return result, err
}

func (s *Server) stillLeads(ctx context.Context, lead ledger.Lead) bool {
	err := s.cfg.Ledger.Confirm(ctx)
	now, _ := s.cfg.Ledger.Leading()
	return err == nil && now == lead
}

// advance records the starts and ends of commands that are due, including starts that nodes made with no leader.
func (s *Server) advance(ctx context.Context) {
	if _, leading := s.cfg.Ledger.Leading(); !leading {
		return
	}
	corrected := s.cfg.Ledger.FollowClockStep()
	account, due := s.cfg.Site.Account(), false
	s.cfg.Ledger.View(func(state *command.State) {
		if account.Restored != "" {
			due = state.Restored == "" // so that it outlasts this leader
		} else {
			due = corrected || state.Lapsed(s.now()) || len(account.Started) > 0
		}
	})
	if account.State == "" || !due {
		return
	}
	// The next period tries again, here or on whoever leads then, so only the first failure in a row is logged.
	_, err := s.change(ctx, command.Entry{})
	failed := err != nil && ctx.Err() == nil
	if failedBefore := s.advanceFailed.Swap(failed); failed && !failedBefore {
		s.cfg.Log.Warn("cannot record that a command has started or ended", "error", err)
	}
}

// baseline gives a site that has only just started a moment to report. If it
// does not, a command is still recorded, and starts once there is a baseline.
func (s *Server) baseline(ctx context.Context, to time.Time, windowS float64) command.Baseline {
	const patienceS = 1.5
	for giveUpS := s.cfg.Clock.NowS() + patienceS; ; {
		baseline := s.cfg.Site.Baseline(max(s.cfg.Clock.Seconds(s.now().Sub(to)), 0), windowS)
		_, leading := s.cfg.Ledger.Leading()
		if baseline.KW > 0 || !leading || s.cfg.Clock.NowS() >= giveUpS || !s.cfg.Clock.Sleep(ctx, plan.PeriodS/4) {
			return baseline
		}
	}
}
