package api

import (
	"cmp"
	"context"
	"net/http"
	"net/url"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Schedule is the body of GET /v1/schedules/{id}, and the reply to a change.
type Schedule struct {
	ID string `json:"id"`
	// Curtailments are the schedule's ceilings, in order of time.
	Curtailments []command.Command `json:"curtailments"`
}

func (s *Server) postSchedule(r *http.Request, entry command.Entry) (int, any, error) {
	var schedule command.Schedule
	if err := cmp.Or(readJSON(r.Body, &schedule), readAssumed(r, &entry.Assumed), schedule.Validate()); err != nil {
		return 0, nil, err
	}
	if _, leading := s.cfg.Ledger.Leading(); !leading || !s.awaitPlanning(&entry) {
		return 0, nil, ledger.ErrNotLeader
	}
	entry.Schedule, entry.Vetted, entry.Warnings = &schedule, true, map[string]string{}
	entry.Baseline = s.baseline(r.Context(), s.now(), plan.DefaultBaselineS)
	_, unknown := s.schedule(schedule.ID)
	account := s.cfg.Site.Account()
	for _, request := range schedule.Requests(s.cfg.Clock.Scale()) {
		var warning string
		var err error
		if request.Feed == "" {
			warning = s.OutOfReach(request)
		} else if warning, err = account.CheckFeed(request.Feed, *request.LimitKW); unknown != nil { // a repeat stands, whatever has become of its feed
			entry.Refusal = cmp.Or(entry.Refusal, command.RefusalOf(err))
		}
		if warning != "" {
			entry.Warnings[request.ID] = warning
		}
	}
	result, err := s.change(r.Context(), entry)
	if err != nil {
		return 0, nil, err
	}
	reply, _ := s.schedule(schedule.ID) // The ceilings of a repeat may all be too old to list.
	if !result.Repeat {
		s.cfg.Log.Info("schedule recorded", "id", schedule.ID, "by", entry.By, "ceilings", len(reply.Curtailments), "replaces", schedule.Replaces)
	}
	return createdUnless(result.Repeat), reply, nil
}

func (s *Server) deleteSchedule(r *http.Request, entry command.Entry) (int, any, error) {
	entry.Unschedule = new(r.PathValue("id"))
	result, err := s.change(r.Context(), entry)
	if err != nil {
		return 0, nil, err
	}
	if !result.Repeat {
		s.cfg.Log.Info("schedule released", "id", *entry.Unschedule, "by", entry.By)
	}
	return s.getSchedule(r)
}

func (s *Server) getSchedule(r *http.Request) (int, any, error) {
	reply, err := s.schedule(r.PathValue("id"))
	return http.StatusOK, reply, err
}

func (s *Server) schedule(id string) (reply Schedule, err error) {
	var ceilings []command.Command
	s.cfg.Ledger.View(func(state *command.State) { ceilings, err = state.Ceilings(id) })
	return Schedule{ID: id, Curtailments: append([]command.Command{}, ceilings...)}, err
}

// Schedule records a schedule's ceilings, all or none. repeat is set if an earlier call had recorded them.
func (c *Client) Schedule(ctx context.Context, schedule command.Schedule) (reply Schedule, repeat bool, err error) {
	status, err := c.change(ctx, http.MethodPost, "/v1/schedules", schedule, &reply)
	return reply, status == http.StatusOK, err
}

// ReleaseSchedule ends a schedule's ceiling in force, and cancels its later ones.
func (c *Client) ReleaseSchedule(ctx context.Context, id string) (Schedule, error) {
	return change[Schedule](ctx, c, http.MethodDelete, "/v1/schedules/"+url.PathEscape(id), nil)
}
