package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// A member that finds damage at its start trusts nothing on its disk. It sets the files aside and joins as if wiped,
// which the floor makes safe (see join.go). A member that finds damage while it runs still has the data in memory or in
// its other files, and writes the damaged file again.

// ErrDamaged marks an error as damage to the stored data.
var ErrDamaged = errors.New("the data is damaged")

const (
	// asidePrefix begins the name of a directory of damaged files, within the data directory.
	asidePrefix = "damaged-"
	// ScrubPeriod is how often a member verifies its files. Unfound damage could otherwise build up on every member.
	ScrubPeriod = 10 * time.Minute
	// mendPause spaces the tries at mending.
	mendPause = 10 * time.Second
)

// Damaged returns an ErrDamaged.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// ReadError tells a file that is gone or that the disk cannot read, which is damage, from one that is forbidden, say.
func ReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
		return Damaged("%v", err)
	}
	return err
}

// setAside keeps a file or directory of the store's for a person to examine, with the cause beside it.
// The log file stays in place too, until it is replaced: without it, the member would look as if it had never run.
func (s *store) setAside(cause error, names ...string) error {
	aside, err := os.MkdirTemp(s.cfg.Dir, asidePrefix+s.cfg.Clock.UTC().Format("20060102T150405Z-"))
	if err != nil {
		return err
	}
	s.aside.Store(&aside)
	s.cfg.Log.Error("the "+s.cfg.Noun+" is damaged, and will be mended", "error", cause, "kept_in", aside)
	err = os.WriteFile(filepath.Join(aside, "cause.txt"), []byte(cause.Error()+"\n"), 0o600)
	for _, name := range names {
		keep := os.Rename
		if name == s.cfg.logName() {
			keep = os.Link
		}
		failed := keep(filepath.Join(s.cfg.Dir, name), filepath.Join(aside, filepath.Base(name)))
		if !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return errors.Join(err, syncDir(aside))
}

// startOver empties a damaged store, and marks it as one that had data.
func (s *store) startOver(cause error) error {
	if len(s.cfg.Members) == 1 {
		return fmt.Errorf("%w; there is no other controller to copy from: "+
			"restore a backup, or move the directory aside to start with no commands", cause)
	}
	s.header, s.held = logHeader{}, change{Values: numbers(map[string]uint64{keyMending: 1})}
	if err := s.setAside(cause, s.cfg.logName(), snapshotsDir); err != nil {
		return errors.Join(cause, err)
	}
	return errors.Join(os.MkdirAll(s.snapshots.dir, 0o700), s.replace())
}

// watchAside keeps s.aside current until ctx ends. It finds files that an earlier run set aside, and notices when an
// operator removes them.
func (s *store) watchAside(ctx context.Context) {
	for more := true; more; more = clock.Wait(ctx, time.Second/2) {
		known := s.aside.Load()
		entries, _ := os.ReadDir(s.cfg.Dir) // Writes report a directory that cannot be used.
		var aside *string
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), asidePrefix) {
				aside = new(filepath.Join(s.cfg.Dir, entry.Name()))
			}
		}
		s.aside.CompareAndSwap(known, aside)
	}
}

// damage describes what the store has found, until a person removes the files that were set aside.
func (s *store) damage() string {
	aside := s.aside.Load()
	unmended := s.unmended.Load()
	switch {
	case unmended != nil:
		return fmt.Sprintf("cannot mend its files yet (%v); a restart copies the others' data", *unmended)
	case s.number(keyMending) != 0:
		return "found its data damaged, and has yet to copy the others'"
	case aside != nil:
		return "found damage and has mended it: check its disk, then remove " + *aside
	}
	return ""
}

// Damage names the members that have found damage on their disks, or returns nil.
func (m *Member) Damage() error {
	var found []error
	for _, name := range m.cfg.Members {
		text := m.peers.lastPosition(name).Damage
		if name == m.cfg.Name {
			text = m.store.damage()
		}
		if text != "" {
			found = append(found, fmt.Errorf("controller %s %s", name, text))
		}
	}
	return errors.Join(found...)
}

// Suspect makes the member verify its files now. Call it when a read has failed.
func (m *Member) Suspect() { m.store.suspect() }

// keepMended mends the member's files until ctx ends.
func (m *Member) keepMended(ctx context.Context, j *joined) {
	for m.store.number(keyMending) != 0 && clock.Wait(ctx, m.RetryPause()) {
		if !m.store.lastEntry().before(j.guard.floor.Load().Last) && m.store.SetUint64([]byte(keyMending), 0) == nil {
			m.cfg.Log.Info("mended the " + m.cfg.Noun + " from the other controllers")
		}
	}
	for wait := ScrubPeriod; ; {
		select {
		case <-ctx.Done():
			return
		case <-m.store.suspected:
		case <-time.After(wait):
		}
		wait = ScrubPeriod
		if !m.scrub(ctx, j) && clock.Wait(ctx, mendPause) {
			wait = 0
		}
	}
}

// scrub reads each file back, mends what it can, and reports whether all is well.
func (m *Member) scrub(ctx context.Context, j *joined) bool {
	s := m.store
	keep := func(cause error, names ...string) {
		if err := s.setAside(cause, names...); err != nil {
			m.cfg.Log.Warn("cannot keep the damaged files", "error", err)
		}
	}
	logErr := s.scrub(func(cause error) { keep(cause, s.cfg.logName()) })
	var machineErr error
	if m.cfg.Scrub != nil {
		var mended error
		if mended, machineErr = m.cfg.Scrub(s.history); mended != nil {
			keep(mended)
		}
	}
	snapshotErr := s.verifySnapshot()
	if cause := snapshotErr; errors.Is(cause, ErrDamaged) && machineErr == nil {
		if id := s.snapshot().ID; slices.Contains(s.snapshots.names(), id) {
			keep(cause, filepath.Join(snapshotsDir, id))
		}
		snapshotErr = await(ctx, j.raft.Snapshot())
	}
	err := errors.Join(logErr, machineErr, snapshotErr)
	if err == nil {
		s.unmended.Store(nil)
	} else if ctx.Err() == nil {
		s.unmended.Store(&err)
		m.cfg.Log.Error("cannot mend the "+m.cfg.Noun, "dir", m.cfg.Dir, "error", err)
		m.handOver()
	}
	return err == nil
}

func (s *store) verifySnapshot() error {
	meta := s.snapshot()
	if meta == nil {
		return nil
	}
	_, body, err := s.snapshots.verified(meta.ID)
	if err == nil {
		return body.Close()
	}
	if s.snapshot() != meta {
		return nil
	}
	return err
}
