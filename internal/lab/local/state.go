package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const (
	stateFile   = "local.json"
	stateFormat = 1
	lockFile    = "local.lock"
)

// state is what a directory remembers between runs of its cluster.
type state struct {
	Format        int            `json:"format"`
	Fleet         scenario.Fleet `json:"fleet"`
	ClockScale    float64        `json:"clock_scale"`
	Ports         map[string]int `json:"ports"`
	APIKey        string         `json:"api_key"`
	OperatorToken string         `json:"operator_token"`
	Enrol         bool           `json:"enrol,omitempty"`
}

func loadState(dir string) (*state, error) {
	saved := &state{Format: stateFormat, Ports: map[string]int{}}
	return saved, readState(filepath.Join(dir, stateFile), saved, &saved.Format)
}

// readState decodes a file into saved, and checks format, which is a field of saved. A missing file changes nothing.
func readState(path string, saved any, format *int) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(text, saved)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *format != stateFormat {
		return fmt.Errorf("%s: has format %d, but this release reads format %d", path, *format, stateFormat)
	}
	return nil
}

func (s *state) save(dir string) error { return writeJSON(filepath.Join(dir, stateFile), s) }

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o600)
}

// Previous returns the fleet and clock scale of the cluster that last ran in dir, or zeros.
func Previous(dir string) (scenario.Fleet, float64, error) {
	saved, err := loadState(dir)
	if err != nil {
		return scenario.Fleet{}, 0, err
	}
	return saved.Fleet, saved.ClockScale, nil
}

// claim makes dir this process's own until the returned file is closed.
func claim(dir string) (*os.File, error) {
	if !exists(dir, lockFile) && (exists(dir, config.FileName) || exists(dir, config.Default().Credentials)) {
		return nil, fmt.Errorf("%s holds a site's own files, which a local cluster would overwrite: choose another directory", dir)
	}
	if err := os.MkdirAll(filepath.Join(dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another cluster is running in %s: %w", dir, err)
	}
	_ = os.Remove(filepath.Join(dir, ManifestFile)) // left if the last run was killed
	return lock, nil
}

// Forget removes a stopped cluster's directory, if there is one, and refuses any other directory.
func Forget(dir string) error {
	if !exists(dir, ".") {
		return nil
	}
	if !exists(dir, lockFile) {
		return fmt.Errorf("%s is in the way, and no cluster made it", dir)
	}
	lock, err := claim(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return os.RemoveAll(dir)
}

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}
