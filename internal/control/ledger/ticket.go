package ledger

import (
	"context"
	"errors"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// NewTicket returns a ticket that is later than all that were given before the call, or ErrNotLeader.
func (l *Ledger) NewTicket(ctx context.Context) (command.Ticket, error) {
	if err := l.Confirm(ctx); err != nil {
		return command.Ticket{}, err
	}
	lead, leading := l.Leading()
	if !leading {
		return command.Ticket{}, ErrNotLeader
	}
	return command.Ticket{Epoch: lead.Epoch, Term: lead.Term, Serial: l.tickets.Add(1)}, nil
}

// checkTicket refuses a ticket that no leader has given. Once recorded, it would overtake all that are given later.
func (l *Ledger) checkTicket(ctx context.Context, lead Lead, ticket command.Ticket) error {
	if !ticket.After(command.Ticket{Epoch: lead.Epoch, Term: lead.Term, Serial: l.tickets.Load()}) {
		return nil
	}
	if err := l.Confirm(ctx); err != nil { // It may be a successor's.
		return err
	}
	return command.StaleTicket(ticket)
}

// answerFinished answers an entry about a command that has ended, and reports whether it did. Such an entry cannot be
// left to command.State, which forgets a command once it is retired to the archive, as may happen before the entry
// commits. The entry changes nothing, so it needs no receipt.
func (l *Ledger) answerFinished(entry command.Entry) (result command.Result, answered bool, err error) {
	if entry.Schedule != nil {
		return l.answerFinishedSchedule(*entry.Schedule)
	}
	if entry.CommandID() == "" {
		return result, false, nil
	}
	if entry.Origin.Giver != "" {
		if held, err := l.checkPart(entry); held || err != nil {
			return result, err != nil, err
		}
	}
	known, err := l.Command(command.OwnID(entry.CommandID(), entry.Site))
	switch {
	case errors.Is(err, command.ErrNotFound) || err == nil && known.Open():
		return result, false, nil
	case err != nil:
		return result, true, err
	case entry.Submit != nil && !entry.Origin.Withdrawn:
		result, err = known.Resubmit(*entry.Submit)
		return result, true, err
	}
	// A release is left to command.State while that knows the command, since a command that seems missed may yet be found to
	// have started.
	remembered, now := false, l.Now()
	if entry.Release != nil {
		l.View(func(s *command.State) {
			_, unknown := s.Find(known.ID)
			remembered = unknown == nil
			if call, _ := s.OthersCall(*entry.Release, now); !remembered && call.Open() && entry.Site != "" {
				err = command.SharedID(known.FullName(entry.Site), call.FullName(entry.Site))
			}
		})
	}
	return command.Result{Command: known, Repeat: true}, !remembered, err
}

// answerFinishedSchedule is answerFinished for a schedule, any of whose ids may be that of a command that has ended.
func (l *Ledger) answerFinishedSchedule(schedule command.Schedule) (result command.Result, answered bool, err error) {
	finder := l.Finder()
	for _, request := range schedule.Requests(1) {
		switch known, err := finder.Command(request.ID); {
		case errors.Is(err, command.ErrNotFound) || err == nil && known.Open():
		case err != nil:
			return result, true, err
		default:
			result, err = schedule.Resubmit(known)
			return result, true, err
		}
	}
	return result, false, nil
}

// checkPart reports whether command.State has a revision of the part that an entry gives or withdraws, and so must judge the
// entry. A refusal is given here, since the sender tries again several times a second, and each try would fill the log.
func (l *Ledger) checkPart(entry command.Entry) (held bool, err error) {
	entry.At, entry.ClockScale = l.Now(), l.cfg.Clock.Scale()
	l.View(func(s *command.State) {
		_, held = s.HeldPart(entry.Origin.Giver, entry.Origin.ID)
		err = s.CheckPart(entry)
	})
	return held, err
}
