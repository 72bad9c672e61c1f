package config

import (
	"bytes"
	"errors"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"
)

// Write saves the config in this release's format, under a one-line comment.
func (c *Config) Write(path, comment string) error {
	c.Format = Format
	text := bytes.NewBufferString("# " + comment + "\n")
	encoder := yaml.NewEncoder(text)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(c), encoder.Close()); err != nil {
		return err
	}
	return renameio.WriteFile(path, text.Bytes(), 0o644)
}
