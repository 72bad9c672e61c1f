package textfile

import (
	"bytes"
	"errors"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"
)

// WriteYAML saves a value under a one-line comment, whole or not at all, and Marked so that a copy shows whether it is whole.
func WriteYAML(path, comment string, value any) error {
	text := bytes.NewBufferString("# " + comment + "\n")
	encoder := yaml.NewEncoder(text)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(value), encoder.Close()); err != nil {
		return err
	}
	return renameio.WriteFile(path, Marked(text.Bytes()), 0o644)
}
