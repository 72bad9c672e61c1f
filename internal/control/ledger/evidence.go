package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Record returns the evidence between two times, with at most limit rows in
// each list. If there is more, next is the time from which to ask again.
// Like View, it is current only after Confirm.
func (l *Ledger) Record(from, to time.Time, limit int) (found command.Record, next time.Time, err error) {
	l.machine.mu.RLock()
	archived, newest := l.machine.archive, l.machine.state.Record
	l.machine.mu.RUnlock()
	add := func(rows command.Record) {
		found.Merge(rows.Between(from, to)) // Rows that came late make blocks overlap.
		if head, rest := found.Head(limit); !rest.IsZero() {
			found, next, to = head, rest, rest.Add(-time.Millisecond)
		}
	}
	for _, b := range archived.blocks {
		if b.ToMS != 0 && b.ToMS >= from.UnixMilli() && b.FromMS <= to.UnixMilli() {
			rows, err := archived.read(b)
			if err != nil {
				l.machine.suspect()
				return command.Record{}, time.Time{}, fmt.Errorf("cannot read evidence from %s: %w", l.cfg.Dir, err)
			}
			add(rows.Record)
		}
	}
	add(newest)
	return found, next, nil
}

// Command returns the command with an id, even a retired one, or command.ErrNotFound.
func (l *Ledger) Command(id string) (found command.Command, err error) {
	l.View(func(s *command.State) { found, err = s.Find(id) })
	if err != nil {
		return l.retired(id)
	}
	return found, nil
}

func (l *Ledger) retired(id string) (command.Command, error) {
	l.machine.mu.RLock()
	archived, newest := l.machine.archive, l.machine.state.Retired
	l.machine.mu.RUnlock()
	hash := hashOfID(id)
	for _, b := range archived.blocks {
		if slices.Contains(b.ids, hash) {
			rows, err := archived.read(b)
			if err != nil {
				l.machine.suspect()
				return command.Command{}, fmt.Errorf("cannot read older commands from %s: %w", l.cfg.Dir, err)
			}
			if found, err := findAmong(rows.Retired, id); err == nil {
				return found, nil
			}
		}
	}
	return findAmong(newest, id)
}

func findAmong(commands []command.Command, id string) (command.Command, error) {
	return (&command.State{Commands: commands}).Find(id)
}
