package powerhook

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/core/hook"
)

const (
	storeFile   = "rests.json"
	storeFormat = 1
)

// store keeps a hook.Memory in one file, which is replaced whole.
type store struct {
	// dir is locked, since two hooks would each wake the machines that the other rests.
	dir  *os.File
	path string
}

type stored struct {
	Format int `json:"format"`
	hook.Memory
}

// openStore goes on without a file that is damaged. A hook that refused to start would wake nobody, and the leader's next
// orders name every machine that is off.
func openStore(dir string, log *slog.Logger) (*store, hook.Memory, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, hook.Memory{}, err
	}
	opened, err := os.Open(dir)
	if err != nil {
		return nil, hook.Memory{}, err
	}
	s := &store{dir: opened, path: filepath.Join(dir, storeFile)}
	if err := syscall.Flock(int(opened.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, hook.Memory{}, errors.Join(fmt.Errorf("another hook is using %s: %w", dir, err), s.close())
	}
	var found stored
	text, err := os.ReadFile(s.path)
	if err == nil {
		err = json.Unmarshal(text, &found)
	}
	switch {
	case found.Format > storeFormat:
		err = fmt.Errorf("%s has format %d, but this release reads format %d", s.path, found.Format, storeFormat)
		return nil, hook.Memory{}, errors.Join(err, s.close())
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		log.Error("the times to wake are lost, so machines that are off stay so until a leader calls", "file", s.path, "error", err)
		found = stored{}
	}
	return s, found.Memory, nil
}

func (s *store) save(memory hook.Memory) error {
	text, err := json.Marshal(stored{storeFormat, memory})
	if err == nil {
		err = renameio.WriteFile(s.path, text, 0o600, renameio.WithTempDir(s.dir.Name()))
	}
	if err == nil {
		err = s.dir.Sync()
	}
	if err != nil {
		return fmt.Errorf("the hook cannot store its times to wake: %w", err)
	}
	return nil
}

func (s *store) close() error { return s.dir.Close() }
