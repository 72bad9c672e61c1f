package keygroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// A table that was put back from a backup lacks later answers, and nothing in its data shows that. So a stamp beside it
// records the identities that the file system gave to the stamp and to the table's directory. No copy of either has those.

// dropCopy empties Dir if it is not the one that was stamped. The group then treats this member as any that lost its disk.
func (s *Server) dropCopy() error {
	if s.StampPath == "" {
		return nil
	}
	stamped, readErr := os.ReadFile(s.StampPath)
	if stamp, err := stampOf(s.StampPath, s.Dir); readErr == nil && err == nil && string(stamped) == stamp {
		// A new stamp gives away an earlier backup that is written over these very files. On a full disk the old one must do.
		_ = s.writeStamp()
		return nil
	}
	if entries, _ := os.ReadDir(s.Dir); len(entries) > 0 {
		s.Log.Warn("emptying this controller's copy of the key table", "reason", "its files are copies, as from a backup")
	}
	if err := removeAllBut(s.Dir, ""); err != nil {
		return err
	}
	return s.writeStamp()
}

func (s *Server) writeStamp() error {
	file, err := renameio.NewPendingFile(s.StampPath, renameio.WithTempDir(filepath.Dir(s.StampPath)))
	if err != nil {
		return err
	}
	stamp, err := stampOf(file.Name(), s.Dir)
	if err == nil {
		_, err = file.WriteString(stamp)
	}
	if err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}

// stampOf has each file's inode number and time of birth, since numbers are used again.
func stampOf(paths ...string) (stamp string, err error) {
	for _, path := range paths {
		var status syscall.Stat_t
		if err := syscall.Stat(path, &status); err != nil {
			return "", err
		}
		stamp += fmt.Sprintln(status.Ino, birthNS(path))
	}
	return stamp, nil
}
