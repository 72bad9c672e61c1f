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
	archived, newest, frames := l.machine.archive, l.machine.state.Record, l.machine.state.FramesMS
	l.machine.mu.RUnlock()
	shifts := frames.Shifts()
	add := func(rows command.Record) {
		for _, shiftMS := range shifts {
			found.Merge(frames.Between(rows, from, to, shiftMS)) // Rows that came late make blocks overlap.
		}
		if head, rest := found.Head(limit); !rest.IsZero() {
			found, next, to = head, rest, rest.Add(-time.Millisecond)
		}
	}
	for _, b := range archived.blocks {
		overlaps := func(shiftMS int64) bool {
			return b.ToMS+shiftMS >= from.UnixMilli() && b.FromMS+shiftMS <= to.UnixMilli()
		}
		if b.ToMS != 0 && slices.ContainsFunc(shifts, overlaps) {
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

// Finder returns a Finder with an empty cache.
func (l *Ledger) Finder() Finder { return Finder{l, map[blockID][]command.Command{}} }

// Command returns the command with an id, even a retired one, or command.ErrNotFound.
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
				return command.Command{}, err
			}
			if found, err := findAmong(commands, id); err == nil {
				return found, nil
			}
		}
	}
	return findAmong(newest, id)
}

// soughtRevisions bounds the search for a retired part, since the archive is indexed by whole ids. A part is found if the
// site had any revision below this.
const soughtRevisions = 4096

// Part returns the highest revision of this site's part of a call, even a retired one, or command.ErrNotFound.
func (f Finder) Part(giver, id string) (highest command.Command, err error) {
	l := f.ledger
	l.machine.mu.RLock()
	highest, held := l.machine.state.HeldPart(giver, id)
	archived, candidates := l.machine.archive, slices.Clip(l.machine.state.Retired)
	l.machine.mu.RUnlock()
	if held {
		return highest, nil
	}
	sought := map[uint32]bool{}
	for revision := 0; revision < soughtRevisions && len(archived.blocks) > 0; revision++ {
		sought[hashOfID(command.Origin{Giver: giver, ID: id, Revision: revision}.PartID())] = true
	}
	for _, b := range archived.blocks {
		if slices.ContainsFunc(b.ids, func(hash uint32) bool { return sought[hash] }) {
			commands, err := f.unpack(archived, b)
			if err != nil {
				return highest, err
			}
			candidates = append(candidates, commands...)
		}
	}
	if highest, held = (&command.State{Commands: candidates}).HeldPart(giver, id); !held {
		return findAmong(nil, command.PartID(giver, id))
	}
	span := highest.Span()
	candidates, err = f.RetiredBetween(time.UnixMilli(span.FromMS), time.UnixMilli(span.ToMS))
	for _, c := range candidates {
		if o := c.Origin; c.IsPart() && o.Giver == giver && o.ID == id && o.Revision >= highest.Origin.Revision {
			highest = c
		}
	}
	return highest, err
}

// RetiredBetween returns the retired commands that were recorded, in force or asked to be at any moment between two times.
func (f Finder) RetiredBetween(from, to time.Time) (found []command.Command, err error) {
	l := f.ledger
	l.machine.mu.RLock()
	archived, newest := l.machine.archive, l.machine.state.Retired
	l.machine.mu.RUnlock()
	wanted := command.Span{FromMS: from.UnixMilli(), ToMS: to.UnixMilli()}
	add := func(commands []command.Command) {
		for i := range commands {
			if commands[i].Span().Overlaps(wanted) {
				found = append(found, commands[i])
			}
		}
	}
	for _, b := range archived.blocks {
		if len(b.ids) > 0 && b.commands.Overlaps(wanted) {
			commands, err := f.unpack(archived, b)
			if err != nil {
				return nil, err
			}
			add(commands)
		}
	}
	add(newest)
	return found, nil
}

func (f Finder) unpack(archived archive, b block) ([]command.Command, error) {
	id := blockID{b.offset, b.checksum}
	if commands, known := f.unpacked[id]; known {
		return commands, nil
	}
	rows, err := archived.read(b)
	if err != nil {
		f.ledger.machine.suspect()
		return nil, fmt.Errorf("cannot read older commands from %s: %w", f.ledger.cfg.Dir, err)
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

// Unarchived says why this member cannot move older evidence to its disk, or is nil. Its memory grows meanwhile.
func (l *Ledger) Unarchived() error {
	if err := l.machine.spillErr.Load(); err != nil {
		return fmt.Errorf("it cannot move the meter's samples to disk, so they wait in memory: %w", *err)
	}
	return nil
}
