package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// namesUsed maps each function in the tests, as DIRECTORY/NAME, to the names that it uses.
func namesUsed(t *testing.T) map[string][]string {
	t.Helper()
	used := map[string][]string{}
	err := fs.WalkDir(os.DirFS(".."), ".", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, "_test.go") || under(file, "internal/knownbug") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), path.Join("..", file), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declared := range parsed.Decls {
			if function, ok := declared.(*ast.FuncDecl); ok && function.Body != nil {
				name := path.Join(path.Dir(file), function.Name.Name)
				for node := range ast.Preorder(function.Body) {
					if word, ok := node.(*ast.Ident); ok {
						used[name] = append(used[name], word.Name)
					}
				}
			}
		}
		return nil
	})
	require.NoError(t, err)
	return used
}

// expectedToFail names the tests that use package knownbug, themselves or through other functions.
func expectedToFail(t *testing.T) (tests []string) {
	used, marked := namesUsed(t), map[string]bool{}
	for grew := true; grew; {
		grew = false
		for function, names := range used {
			marks := func(name string) bool { return name == "knownbug" || marked[path.Join(path.Dir(function), name)] }
			if !marked[function] && slices.ContainsFunc(names, marks) {
				marked[function], grew = true, true
			}
		}
	}
	for function := range marked {
		if name := path.Base(function); strings.HasPrefix(name, "Test") {
			tests = append(tests, name)
		}
	}
	return tests
}

func TestTheKnownIssuesNameEveryTestThatIsExpectedToFail(t *testing.T) {
	page, err := os.ReadFile("../docs/known-issues.md")
	require.NoError(t, err)
	listed := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1)
	marked := expectedToFail(t)
	require.NotEmpty(t, marked)
	for _, test := range marked {
		assert.True(t, slices.Contains(listed, test), "%s is expected to fail, but is not in docs/known-issues.md", test)
	}
	for _, test := range listed {
		assert.True(t, slices.Contains(marked, test), "%s is in docs/known-issues.md, but is not expected to fail", test)
	}
}
