package auth

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
)

const fileFormat = 1

type file struct {
	Format int   `yaml:"format"`
	Keys   []Key `yaml:"keys"`
}

// ReadFile reads and checks a credentials file.
func ReadFile(path string) ([]Key, error) {
	var read file
	if err := textfile.ReadYAML(path, &read); err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	if read.Format != fileFormat {
		return nil, fmt.Errorf("%s: format: is %d, but this release reads format %d", path, read.Format, fileFormat)
	}
	if err := normalizeAll(read.Keys); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return read.Keys, nil
}

// WriteFile replaces a credentials file in one step, so that no node reads half of it.
func WriteFile(path string, keys ...Key) error {
	keys = slices.Clone(keys)
	if err := normalizeAll(keys); err != nil {
		return err
	}
	text, err := yaml.Marshal(file{Format: fileFormat, Keys: keys})
	if err != nil {
		return err
	}
	next, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = next.Cleanup() }()
	keepOwner(path, next.File)
	if _, err := next.Write(textfile.Marked(text)); err != nil {
		return err
	}
	return next.CloseAtomicallyReplace()
}

// keepOwner lets the nodes go on reading a file that root edits. If they could
// not, they would keep the old keys, and a removed one would still work.
func keepOwner(path string, next *os.File) {
	var old syscall.Stat_t
	if syscall.Stat(path, &old) == nil && next.Chown(int(old.Uid), int(old.Gid)) != nil {
		_ = next.Chown(-1, int(old.Gid)) // only root can give a file away
	}
}

// EditFile changes the keys in a credentials file, which it creates if need be.
// Edits take turns, so that none undoes another.
func EditFile(path string, edit func([]Key) ([]Key, error)) error {
	if target, err := filepath.EvalSymlinks(path); err == nil { // the nodes may read it by its own name
		path = target
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	// The file itself is replaced, and a lock on it would be lost with it.
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("cannot lock %s: %w", dir.Name(), err)
	}
	keys, err := ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	keys, err = edit(keys)
	if err != nil {
		return err
	}
	return WriteFile(path, keys...)
}

func normalizeAll(keys []Key) error {
	names, owners := map[string]bool{}, map[string]string{}
	for i := range keys {
		key := &keys[i]
		if err := key.normalize(); err != nil {
			return fmt.Errorf("key %d (%q): %w", i+1, key.Name, err)
		}
		if names[key.Name] {
			return fmt.Errorf("two keys are named %q", key.Name)
		}
		if owner, taken := owners[key.SHA256]; taken {
			return fmt.Errorf("keys %q and %q have the same secret", owner, key.Name)
		}
		names[key.Name], owners[key.SHA256] = true, key.Name
	}
	return nil
}
