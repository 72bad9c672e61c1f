package internal_test

import (
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	fencedCode  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	linkTarget  = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// brokenLinks lists the relative links in a tree's Markdown files whose file or heading is missing.
func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	t.Helper()
	err := fs.WalkDir(tree, ".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git"):
			return fs.SkipDir
		case path.Ext(file) != ".md":
			return nil
		}
		for _, link := range linkTarget.FindAllStringSubmatch(inlineCode.ReplaceAllString(prose(t, tree, file), ""), -1) {
			if !resolves(t, tree, file, link[1]) {
				broken = append(broken, file+": "+link[1])
			}
		}
		return nil
	})
	require.NoError(t, err)
	return broken
}

func prose(t *testing.T, tree fs.FS, file string) string {
	t.Helper()
	text, err := fs.ReadFile(tree, file)
	require.NoError(t, err)
	return fencedCode.ReplaceAllString(string(text), "")
}

func resolves(t *testing.T, tree fs.FS, file, link string) bool {
	t.Helper()
	target, err := url.Parse(link)
	if err != nil || target.IsAbs() {
		return err == nil
	}
	if target.Path != "" {
		file = path.Join(path.Dir(file), target.Path)
	}
	if _, err := fs.Stat(tree, file); err != nil || target.Fragment == "" {
		return err == nil
	}
	for _, title := range heading.FindAllStringSubmatch(prose(t, tree, file), -1) {
		words := notInAnchor.ReplaceAllString(strings.ToLower(strings.TrimSpace(title[1])), "")
		if strings.ReplaceAll(words, " ", "-") == target.Fragment {
			return true
		}
	}
	return false
}

func TestLinksInTheDocsResolve(t *testing.T) {
	assert.Empty(t, brokenLinks(t, os.DirFS("..")))
}

func TestBrokenLinksAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"a.md": {Data: []byte("[ok](docs/b.md#1-the-key-and-more) [ok](docs/) [ok](https://example.com/x) `[code](x)`\n" +
			"![no](c.png) [no](docs/b.md#comment) [no](#top)\n")},
		"docs/b.md": {Data: []byte("## 1. The `key`, and more\n[ok](../a.md)\n```sh\n# comment\n```\n")},
	}
	assert.Equal(t, []string{"a.md: c.png", "a.md: docs/b.md#comment", "a.md: #top"}, brokenLinks(t, tree))
}
