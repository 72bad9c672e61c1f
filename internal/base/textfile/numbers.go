package textfile

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// The YAML library reads 01200 as 640, and 0.5 as 0 where a whole number is wanted. The same text is right as a name, or
// as a rate. So each doubtful value is swapped for one that only those places take, and the library says where that fails.

var (
	doubtfulNumber = regexp.MustCompile(`\b0[0-9_]|\.[0-9]|[0-9][eE]-`)
	octal          = regexp.MustCompile(`^[-+]?0+[1-7][0-7]+$`)
	swapFailure    = regexp.MustCompile(`^line (\d+): cannot unmarshal !!(str|float) `)
)

// checkNumbers reports a number that would be misread. The text has been decoded into into.
func checkNumbers(text []byte, into any) error {
	if !doubtfulNumber.Match(text) {
		return nil
	}
	document := root(text)
	if document == nil || !swapDoubtful(document) {
		return nil
	}
	mismatch, failed := errors.AsType[*yaml.TypeError](document.Decode(reflect.New(reflect.TypeOf(into).Elem()).Interface()))
	if !failed {
		return nil
	}
	for _, failure := range mismatch.Errors {
		found := swapFailure.FindStringSubmatch(failure)
		switch {
		case found == nil:
		case found[2] == "str":
			return fmt.Errorf("line %s: a number that begins with 0 would be read as octal: remove that 0", found[1])
		default:
			return fmt.Errorf("line %s: expected a whole number, and not a fraction", found[1])
		}
	}
	return nil
}

// swapDoubtful reports whether it has changed anything.
func swapDoubtful(node *yaml.Node) (swapped bool) {
	var number float64
	switch {
	case node.Tag == "!!int" && octal.MatchString(strings.ReplaceAll(node.Value, "_", "")):
		node.Tag, swapped = "!!str", true
	case node.Tag == "!!float" && node.Decode(&number) == nil && number != math.Trunc(number):
		node.Value, swapped = "1e30", true
	}
	for _, inner := range node.Content {
		swapped = swapDoubtful(inner) || swapped
	}
	return swapped
}
