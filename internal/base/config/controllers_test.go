package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheControllersURLsAreNeededToReachThem(t *testing.T) {
	const controllers = `controllers:
  - {name: a, raft: "a:7401", feed: "a:7402", url: "https://a:7400"}
  # the second
  - name: b
    raft: [typo]
    fed: "b:7402"
    url: https://b:7400
`
	path := filepath.Join(t.TempDir(), FileName)
	for name, text := range map[string]string{
		"a wrong value":          controllers + "commitment_kw: 1.2MW\n",
		"an unknown key":         "format: 9\nclases: {}\n" + controllers,
		"a key twice":            "format: 1\nformat: 1\n" + controllers,
		"an open quote before":   "models: {large: [\"x]}\n" + controllers + "placement: spread\n",
		"an open bracket after":  controllers + "models: {large: [x\n",
		"a tab in the next line": controllers + "\tmodels: {}\n",
		"an indented next key":   controllers + " models:\n   large: [x]\n",
		"a merge conflict":       controllers + "<<<<<<< ours\na: 1\n=======\n",
		"a second document":      "format: 1\n---\n" + controllers,
		"a control character":    "note: \x00\n" + controllers,
		"an anchor":              "x: &first https://a:7400\ncontrollers: [{url: *first}, {url: 'https://b:7400'}]\n",
		"JSON":                   `{"oops": 1, "controllers": [{"url": "https://a:7400"}, {"url": "https://b:7400"}]}`,
		"one with a bad URL":     controllers + "  - {name: c, url: c}\n  - {name: d}\n",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		urls, err := ControllerURLs(path)
		require.NoError(t, err, name)
		assert.Equal(t, []string{"https://a:7400", "https://b:7400"}, urls, name)
	}
	for text, want := range map[string]string{"format: 1\n": "cannot find controllers", "controllers: [{url: c}]": "controllers[0].url"} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := ControllerURLs(path)
		assert.ErrorContains(t, err, want)
	}
}
