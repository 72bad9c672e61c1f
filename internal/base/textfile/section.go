package textfile

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"
)

// ReadYAMLSection fills into from one top-level key of a file, whatever is wrong with the rest. It ignores unknown keys.
func ReadYAMLSection(path, key string, into any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(NewReader(file), MaxYAMLBytes))
	if err != nil {
		return err
	}
	// The whole file is tried first, since the section may use an anchor. Failing that, each line from the end of
	// the section is dropped in turn: a slip of indentation can make the lines after it look like its own.
	section := sectionOf(text, key)
	ends := regexp.MustCompile(`\n|\z`).FindAllIndex(section, mostSectionLines)
	candidates := [][]byte{text}
	for _, end := range slices.Backward(ends) {
		candidates = append(candidates, section[:end[1]])
	}
	for _, candidate := range candidates {
		top := root(candidate)
		if top == nil || top.Kind != yaml.MappingNode || valueOf(top, key) == nil {
			continue
		}
		if err := valueOf(top, key).Decode(into); err != nil {
			return fmt.Errorf("%s: %w", path, explain(err, text))
		}
		return nil
	}
	return fmt.Errorf("%s: cannot find %s in it", path, key)
}

const mostSectionLines = 500

// sectionOf is the text from a top-level key up to the next, or nil.
func sectionOf(text []byte, key string) []byte {
	return regexp.MustCompile(`(?m)^["']?` + regexp.QuoteMeta(key) + `["']? *:.*(\n([ \t#\]-].*)?$)*`).Find(text)
}
