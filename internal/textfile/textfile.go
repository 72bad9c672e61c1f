// Package textfile reads the text files that people edit: configs, profiles,
// scenarios and traces.
package textfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader decodes UTF-8, or UTF-16 with a byte order mark, and drops the mark.
func NewReader(raw io.Reader) io.Reader {
	return transform.NewReader(raw, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
}

// DecodeYAML fills into from raw. An unknown key is an error that names its line.
func DecodeYAML(raw io.Reader, into any) error {
	decoder := yaml.NewDecoder(NewReader(raw))
	decoder.KnownFields(true)
	err := decoder.Decode(into)
	if errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	}
	return err
}

// ReadYAML is DecodeYAML for the file at path.
func ReadYAML(path string, into any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := DecodeYAML(file, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Cell keeps a spreadsheet from running someone's text in a CSV file as a formula.
func Cell(text string) string {
	if strings.IndexAny(strings.TrimLeft(text, " \t\r\n"), "=+-@") == 0 {
		return "'" + text
	}
	return text
}
