package auth

import (
	"fmt"
	"slices"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/textfile"
)

const fileVersion = 1

type file struct {
	Version int   `yaml:"version"`
	Keys    []Key `yaml:"keys"`
}

// ReadFile reads and checks a credentials file.
func ReadFile(path string) ([]Key, error) {
	var read file
	if err := textfile.ReadYAML(path, &read); err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	if read.Version != fileVersion {
		return nil, fmt.Errorf("%s: version must be %d, not %d", path, fileVersion, read.Version)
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
	text, err := yaml.Marshal(file{Version: fileVersion, Keys: keys})
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o600)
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
