//go:build long

package dialect_test

import (
	"fmt"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// declarations reads the types of Anthropic's Node SDK, and gives them the shape of a Go SDK's.
// Its Go SDK has the same types, and takes a minute of CPU to compile.
type declarations struct {
	*testing.T
	text string
}

var (
	comment  = regexp.MustCompile(`(?s)/\*\*.*?\*/`)
	property = regexp.MustCompile(`(?m)^    '?([\w-]+)'?\??: (.*);$`)
	literal  = regexp.MustCompile(`'(\w+)'`)
	// headers are parameters that the SDK does not send in the body.
	headers = regexp.MustCompile(`(?s)/\*\*\s+\* Header param:.*?\*/\s+\w+\??: [^\n]*`)

	scalars = map[string]reflect.Type{
		"string": reflect.TypeFor[string](), "number": reflect.TypeFor[float64](), "boolean": reflect.TypeFor[bool](),
		"true": reflect.TypeFor[bool](), "false": reflect.TypeFor[bool](), "unknown": reflect.TypeFor[any](), "Model": reflect.TypeFor[string](),
	}
)

func readDeclarations(t *testing.T, file string) declarations {
	text, err := os.ReadFile("../../../e2e/clients/node_modules/@anthropic-ai/sdk/resources/" + file)
	if err != nil && os.Getenv("EBBGATE_NEED_PROGRAMS") == "" {
		t.Skip("the SDKs are not installed")
	}
	require.NoError(t, err)
	return declarations{T: t, text: comment.ReplaceAllString(headers.ReplaceAllString(string(text), ""), "")}
}

// resolve reads a type as it is written.
func (d declarations) resolve(written string) reflect.Type {
	alternatives := splitUnion(written)
	if len(alternatives) > 1 {
		var members []reflect.StructField
		for place, alternative := range alternatives {
			members = append(members, reflect.StructField{Name: fmt.Sprint("Of", place), Type: d.resolve(alternative)})
		}
		return reflect.StructOf(members)
	}
	name := strings.TrimPrefix(alternatives[0], "MessagesAPI.")
	switch {
	case scalars[name] != nil:
		return scalars[name]
	case strings.HasPrefix(name, "'"), strings.HasPrefix(name, "(string"):
		return scalars["string"]
	case strings.HasPrefix(name, "Array<"):
		return reflect.SliceOf(d.resolve(name[len("Array<") : len(name)-1]))
	case strings.Contains(name, "{"), strings.HasSuffix(name, ".InputSchema"): // JSON of the client's own
		return reflect.TypeFor[map[string]any]()
	}
	if _, rest, found := strings.Cut(d.text, "\nexport type "+name+" = "); found {
		alias, _, _ := strings.Cut(rest, ";\n")
		return d.resolve(alias)
	}
	_, rest, found := strings.Cut(d.text, "\nexport interface "+name+" {")
	require.True(d, found, "the SDK does not declare %q", name)
	body, _, _ := strings.Cut(rest, "\n}")
	return d.object(body)
}

func (d declarations) object(body string) reflect.Type {
	// An object that is written out over several lines is only ever the client's own JSON.
	body = regexp.MustCompile(`\{\n\s+\[key: string\]: [^\n]*\n\s+\}`).ReplaceAllString(body, "{}")
	var members []reflect.StructField
	for place, match := range property.FindAllStringSubmatch(body, -1) {
		var tags []string
		for _, word := range literal.FindAllStringSubmatch(match[2], -1) {
			tags = append(tags, word[1])
		}
		members = append(members, reflect.StructField{
			Name: fmt.Sprint("Member", place), Type: d.resolve(match[2]),
			Tag: reflect.StructTag(fmt.Sprintf("json:%q default:%q", match[1], strings.Join(tags, ","))),
		})
	}
	require.Len(d, members, len(regexp.MustCompile(`(?m)^    [^\s\[]`).FindAllString(body, -1)), "a member was not read in %s", body)
	return reflect.StructOf(members)
}

// splitUnion returns a type's alternatives other than null.
func splitUnion(written string) (alternatives []string) {
	depth, start := 0, 0
	for at, character := range written + "|" {
		switch {
		case strings.ContainsRune("<({", character):
			depth++
		case strings.ContainsRune(">)}", character):
			depth--
		case character == '|' && depth == 0:
			if alternative := strings.TrimSpace(written[start:at]); alternative != "null" {
				alternatives = append(alternatives, alternative)
			}
			start = at + 1
		}
	}
	return alternatives
}
