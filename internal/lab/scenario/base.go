package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/scenarios"
)

// decodeOverBase decodes a scenario over the one that it is based on, if any. A list replaces the base's, and a map changes only the keys that it has.
func decodeOverBase(text io.Reader, dir string) (*Scenario, error) {
	var own Scenario
	var raw bytes.Buffer
	if err := textfile.DecodeYAML(io.TeeReader(text, &raw), &own); err != nil || own.BasedOn == "" {
		return &own, err
	}
	s, err := decodeBase(own.BasedOn, dir)
	if err != nil {
		return nil, fmt.Errorf("based_on: %w", err)
	}
	err = textfile.DecodeYAML(&raw, s)
	s.Name, s.BasedOn = own.Name, ""
	return s, err
}

// decodeBase reads the shipped scenario of that name, or else a file. The paths that it returns start at dir.
func decodeBase(name, dir string) (*Scenario, error) {
	if _, missing := fs.Stat(scenarios.Files, name+".yaml"); missing == nil {
		name = shippedRoot + name + ".yaml"
	}
	file, err := Open(resolve(dir, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var base Scenario
	if err := textfile.DecodeYAML(file, &base); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if base.BasedOn != "" {
		return nil, errors.New(name + " has a based_on of its own, and only one step is allowed")
	}
	for _, path := range base.Files() {
		*path = resolve(filepath.Dir(name), *path)
	}
	return &base, nil
}
