// Package ledger keeps a command.State on a quorum of controllers' disks, as one Raft group, and keeps the site's time.
package ledger

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Besides command's refusals, Apply gives these two answers.
var (
	// ErrNotLeader means that nothing was recorded.
	ErrNotLeader = raftgroup.ErrNotLeader
	// ErrUnknown means that the entry may or may not be recorded, now or later.
	ErrUnknown = raftgroup.ErrUnknown
)

type (
	// Config describes one member.
	Config = raftgroup.Config
	// Lead identifies one period of leadership.
	Lead = raftgroup.Lead
)

// Ledger is one member. It is safe for concurrent use.
type Ledger struct {
	*raftgroup.Member
	cfg     Config
	machine *machine
	clocks  clocks
	// tickets counts those that this process has given.
	tickets atomic.Uint64
}

// Open reads the member's directory, creating it if need be, and joins the others in the background.
func Open(cfg Config) (l *Ledger, err error) {
	l = &Ledger{cfg: cfg, machine: &machine{cfg: cfg}, clocks: clocks{started: time.Now(), walls: map[string]reading{}}}
	group := storedGroup(new(command.State))
	group.Machine, group.Scrub, group.TakeLead = l.machine, l.machine.scrub, l.takeLead
	group.SiteTime, group.Heard = l.settledNow, l.clocks.note
	if l.Member, err = raftgroup.Open(cfg, group); err != nil {
		return nil, err
	}
	l.machine.suspect = l.Suspect
	if cfg.Boot != nil {
		l.loadBootClock()
		l.Go(l.saveBootClock)
	}
	l.Start()
	return l, nil
}

// Close hands leadership over, if the member has it, and stops.
func (l *Ledger) Close() error { return cmp.Or(l.Member.Close(), l.Halt()) }

// Halt stops the member with no handover, as a crash would.
func (l *Ledger) Halt() error {
	err := l.Member.Halt()
	l.machine.archive.close()
	return err
}

// takeLead records whether the time is a guess, and gives a ledger that has none its first epoch.
func (l *Ledger) takeLead(ctx context.Context, term uint64) (epoch uint64, err error) {
	if guess := l.takeTime(term); guess != nil {
		_, err = l.apply(ctx, command.Entry{Guess: guess})
	}
	if err == nil && l.machine.epoch() == 0 {
		_, err = l.apply(ctx, command.Entry{RaiseEpoch: new(epochAt(l.Now()))})
	}
	return l.machine.epoch(), err
}

// epochAt takes a new epoch from the calendar, so that even a ledger that
// starts again from nothing outranks the plans that running nodes still hold.
func epochAt(now time.Time) uint64 { return uint64(max(now.Unix(), 1)) }

// Apply records an entry on a quorum's disks, applies it, and returns the
// result. It sets the entry's time.
func (l *Ledger) Apply(ctx context.Context, entry command.Entry) (command.Result, error) {
	lead, leading := l.Leading()
	if !leading {
		return command.Result{}, ErrNotLeader
	}
	if err := l.checkTicket(ctx, lead, entry.Ticket); err != nil {
		return command.Result{}, err
	}
	var result command.Result
	var answered bool
	var err error
	l.View(func(s *command.State) { result, answered, err = s.Recall(entry) }) // A retry need not wait for slow disks again.
	if !answered {
		result, answered, err = l.answerFinished(entry)
	}
	if answered {
		return result, err
	}
	return l.apply(ctx, entry)
}

func (l *Ledger) apply(ctx context.Context, entry command.Entry) (command.Result, error) {
	entry.At, entry.Correction = l.stamp()
	if entry.Submit != nil || entry.Schedule != nil {
		entry.ClockScale = l.cfg.Clock.Scale()
	}
	data, err := encodeEntry(entry)
	if err != nil {
		return command.Result{}, fmt.Errorf("%w: %w", command.ErrInvalid, err)
	}
	response, err := l.Propose(ctx, data)
	if err != nil {
		return command.Result{}, err
	}
	answer, _ := response.(applied)
	return answer.result, answer.err
}

// View calls read with this member's copy of the state, which read must not
// change or keep. The copy is current only after Confirm.
func (l *Ledger) View(read func(*command.State)) {
	l.machine.mu.RLock()
	defer l.machine.mu.RUnlock()
	read(&l.machine.state)
}

// Order is the command in force or being released, or nil.
func (l *Ledger) Order() (order *plan.Order) {
	l.View(func(s *command.State) { order = s.Order(l.Now(), l.cfg.Clock.NowS()) })
	return order
}

// Agenda copies what plans are made from. Like View, it is current only after Confirm.
func (l *Ledger) Agenda() (agenda command.Agenda) {
	l.View(func(s *command.State) { agenda = s.Agenda() })
	return agenda
}
