package textfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type sample struct {
	Rate   float64  `yaml:"rate"`
	Models []string `yaml:"models"`
}

func TestEveryEncodingAndLineEndingReadsTheSame(t *testing.T) {
	for _, raw := range []string{"a\n\nb\n", "a\r\n\r\nb\r\n", "a\r\rb\r", "\ufeffa\n\nb\n", "\xff\xfea\x00\r\x00\n\x00\n\x00b\x00\n\x00"} {
		text, err := io.ReadAll(iotest.OneByteReader(NewReader(strings.NewReader(raw))))
		require.NoError(t, err)
		assert.Equal(t, "a\n\nb\n", string(text), "%q", raw)
	}
}

func TestYAMLErrorsNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                             "the file is empty",
		"rate: 1\nrte: 2":              `line 2: unknown key "rte"`,
		`rate: "2"`:                    "line 1: expected a number, without quotes or unit, and not `2`",
		"models: big":                  "line 1: expected a list",
		"models:\n\t- big":             "line 2 is indented with a tab",
		"rate:\u00a01\nmodels: [a]":    "line 1 has a no-break space",
		"```yaml\nrate: 1\n```":        "line 1 is a Markdown fence",
		"rate: 1\n---\nmodels: [a]":    "goes on after a --- line",
		"rate: 1\nmodels: []\nrate: 2": `"rate" already defined`,
	} {
		assert.ErrorContains(t, DecodeYAML(strings.NewReader(text), &sample{}), want)
	}
	assert.ErrorContains(t, DecodeYAML(strings.NewReader("ups=a"), new(map[string]string)), "line 1: expected keys and values")
	assert.ErrorContains(t, DecodeYAML(strings.NewReader(strings.Repeat("#", MaxYAMLBytes+1)), &sample{}), "32 MiB")
}

func TestDocumentMarkersAroundOneDocumentAreFine(t *testing.T) {
	var got sample
	require.NoError(t, DecodeYAML(strings.NewReader("---\nrate: 2.5\n---\n"), &got))
	assert.Equal(t, 2.5, got.Rate)
}

func TestNoNumberIsSilentlyMisread(t *testing.T) {
	type numbers struct {
		Name   string         `yaml:"name"`
		Rate   float64        `yaml:"rate"`
		Counts map[string]int `yaml:"counts"`
	}
	for text, want := range map[string]string{
		"name: a\nrate: 01200":       "line 2: a number that begins with 0",
		"counts: {a: -0_10}":         "line 1: a number that begins with 0",
		"rate: 0.5\ncounts: {a: .5}": "line 2: expected a whole number",
		"counts: {a: 5e-1}":          "line 1: expected a whole number",
	} {
		assert.ErrorContains(t, DecodeYAML(strings.NewReader(text), &numbers{}), want, text)
	}
	var got numbers
	require.NoError(t, DecodeYAML(strings.NewReader("name: 010\nrate: 0.5\ncounts: {010: 2.0, b: 007, c: 1e3, d: 09}"), &got))
	assert.Equal(t, numbers{Name: "010", Rate: 0.5, Counts: map[string]int{"010": 2, "b": 7, "c": 1000, "d": 9}}, got)
}
