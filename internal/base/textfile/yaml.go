package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// MaxYAMLBytes fits a config that lists ten thousand gates, each in full.
const MaxYAMLBytes = 32 << 20

// DecodeYAML fills into from raw. An unknown key is an error that names its line.
func DecodeYAML(raw io.Reader, into any) error {
	text, err := io.ReadAll(io.LimitReader(NewReader(raw), MaxYAMLBytes+1))
	if err != nil {
		return err
	}
	if endPromiseLine.Match(text) && !endMarkLine.Match(text) {
		return fmt.Errorf("the file has lost its end, as if a write had stopped; if that is meant, make %q its last line", EndMark)
	}
	if len(text) > MaxYAMLBytes {
		return fmt.Errorf("the file is over the limit of %d MiB", MaxYAMLBytes>>20)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(into); err != nil {
		return explain(err, text)
	}
	if err := checkNumbers(text, into); err != nil {
		return err
	}
	for {
		var more any
		if err := decoder.Decode(&more); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || more != nil {
			return errors.New("the file goes on after a --- line, and the rest would be ignored: remove that line")
		}
	}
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

// invisibleFaults are what the parser's errors cannot show, and editors and web pages put in.
var invisibleFaults = []struct {
	pattern *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile(`(?m)^ *\t`), "is indented with a tab: use spaces"},
	{regexp.MustCompile(`(?m)^[^#\n]*\x{a0}`), "has a no-break space: use a plain one"},
	{regexp.MustCompile("(?m)^```"), "is a Markdown fence: remove it"},
}

// rewordings put the parser's talk of Go types into the file's terms.
var rewordings = []struct {
	pattern *regexp.Regexp
	plain   string
}{
	{regexp.MustCompile(`field (.*) not found in type .*`), `unknown key "$1"`},
	{
		regexp.MustCompile("cannot unmarshal !!\\w+ `(.*)` into (?:float\\d+|u?int\\d*)$"),
		"expected a number, without quotes or unit, and not `$1`",
	},
	{regexp.MustCompile(`cannot unmarshal .* into \[\].*`), "expected a list, such as [a, b]"},
	{regexp.MustCompile(`cannot unmarshal .* into (?:map\[|config\.(?:Meter|Grid|Site|Feed)$).*`), "expected keys and values, such as {a: b}"},
}

func explain(err error, text []byte) error {
	if errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	}
	if mismatch, ok := errors.AsType[*yaml.TypeError](err); ok {
		for i := range mismatch.Errors {
			for _, rewording := range rewordings {
				mismatch.Errors[i] = rewording.pattern.ReplaceAllString(mismatch.Errors[i], rewording.plain)
			}
		}
		err = errors.New(strings.Join(mismatch.Errors, "\n"))
	}
	for _, fault := range invisibleFaults {
		if at := fault.pattern.FindIndex(text); at != nil {
			return fmt.Errorf("%w (line %d %s)", err, 1+bytes.Count(text[:at[0]], []byte("\n")), fault.advice)
		}
	}
	return err
}
