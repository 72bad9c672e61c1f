package openadr

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// change submits a command, or else releases one.
type change struct {
	submit  *command.Request
	release string
	// by is when the change must be in the ledger. It is zero for a change that cannot wait.
	by time.Time
}

// inTurn orders the changes: those that cannot wait, and then the soonest. A submission stays ahead of the release of the
// command that it replaces.
func (todo changes) inTurn(h history, now time.Time) (turns []change) {
	by := func(start time.Time, lead time.Duration) time.Time {
		if start.Before(now.Add(command.SkewS * time.Second)) {
			return time.Time{}
		}
		return start.Add(-lead)
	}
	starts := map[string]time.Time{}
	for _, records := range h {
		for _, r := range records {
			starts[r.ID] = r.Start
		}
	}
	for _, request := range todo.submit {
		turn := change{submit: &request}
		if request.Note != withdrawalNote { // The next version of the event may hide a withdrawal.
			turn.by = by(request.StartAt, plan.NoticeS*time.Second)
		}
		turns = append(turns, turn)
	}
	for _, id := range todo.release {
		turns = append(turns, change{release: id, by: by(starts[id], 0)})
	}
	slices.SortStableFunc(turns, func(a, b change) int { return a.by.Compare(b.by) })
	return turns
}

// apply makes the changes, and adds to problems each event whose command the ledger refuses. Once the next poll is due it
// leaves the changes that can wait, so that a long timetable and a slow disk cannot delay an urgent call.
func (p *poller) apply(ctx context.Context, turns []change, problems map[string]error) error {
	began, couldWait := time.Now(), false
	for _, turn := range turns {
		if couldWait && time.Since(began).Seconds() > p.cfg.Grid.PollPeriodS() {
			p.behind = true
			break
		}
		if turn.submit == nil {
			if _, err := p.cfg.Control.Release(ctx, Sender, turn.release); err != nil && !errors.Is(err, command.ErrNotFound) {
				return fmt.Errorf("cannot release a command: %w", err)
			}
		} else if _, err := p.cfg.Control.Submit(ctx, Sender, *turn.submit); errors.Is(err, command.ErrInvalid) || errors.Is(err, command.ErrConflict) {
			problems[eventOf(command.Command{Request: *turn.submit, By: Sender})] = err
			continue // It will be refused at every poll, and must not use up their time.
		} else if err != nil {
			return fmt.Errorf("cannot record a command: %w", err)
		}
		couldWait = !turn.by.IsZero()
	}
	return nil
}
