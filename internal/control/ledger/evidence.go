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
func (l *Ledger) Command(id string) (command.Command, error) {
	return l.Finder().Command(id)
}

// Finder looks up many commands, and unpacks each block of retired ones once. It holds those in memory, so it is
// for one task of one goroutine.
type Finder struct {
	ledger   *Ledger
	unpacked map[blockID][]command.Command
}

// blockID has the checksum too, since a snapshot may replace the archive.
type blockID struct {
	offset   int64
	checksum uint32
}

// mostUnpackedBlocks bounds a Finder's memory, and is more than a week of one command a minute.
const mostUnpackedBlocks = 256

// Finder returns one that has read nothing.
func (l *Ledger) Finder() Finder { return Finder{l, map[blockID][]command.Command{}} }

// Command is as the Ledger's.
func (f Finder) Command(id string) (found command.Command, err error) {
	f.ledger.View(func(s *command.State) { found, err = s.Find(id) })
	if err != nil {
		return f.retired(id)
	}
	return found, nil
}

func (f Finder) retired(id string) (command.Command, error) {
	l := f.ledger
	l.machine.mu.RLock()
	archived, newest := l.machine.archive, l.machine.state.Retired
	l.machine.mu.RUnlock()
	hash := hashOfID(id)
	for _, b := range archived.blocks {
		if slices.Contains(b.ids, hash) {
			commands, err := f.unpack(archived, b)
			if err != nil {
				l.machine.suspect()
				return command.Command{}, fmt.Errorf("cannot read older commands from %s: %w", l.cfg.Dir, err)
			}
			if found, err := findAmong(commands, id); err == nil {
				return found, nil
			}
		}
	}
	return findAmong(newest, id)
}

func (f Finder) unpack(archived archive, b block) ([]command.Command, error) {
	id := blockID{b.offset, b.checksum}
	if commands, known := f.unpacked[id]; known {
		return commands, nil
	}
	rows, err := archived.read(b)
	if err != nil {
		return nil, err
	}
	if len(f.unpacked) >= mostUnpackedBlocks {
		clear(f.unpacked)
	}
	f.unpacked[id] = rows.Retired
	return rows.Retired, nil
}

func findAmong(commands []command.Command, id string) (command.Command, error) {
	return (&command.State{Commands: commands}).Find(id)
}
