package textfile

import (
	"bytes"
	"fmt"
	"io"
	"regexp"

	"go.yaml.in/yaml/v3"
)

// EndMark is a last line that says that a file is whole.
const EndMark = "# end"

// EndPromise is a line with which a file is never read without its EndMark, even by a node that has just started.
const EndPromise = "# Keep the last line, which shows that this file is whole."

var (
	endMarkLine    = regexp.MustCompile(`(?m)^\s*` + EndMark + `\s*$`)
	endPromiseLine = regexp.MustCompile(`(?m)^[ \t]*` + regexp.QuoteMeta(EndPromise))
)

// Marked puts text between an EndPromise and an EndMark.
func Marked(text []byte) []byte { return fmt.Appendf(nil, "%s\n%s%s\n", EndPromise, text, EndMark) }

// stopsInSetting reports whether text ends with no line feed, in a line that is not a comment.
func stopsInSetting(text []byte) bool {
	line := bytes.TrimSpace(text[bytes.LastIndexByte(text, '\n')+1:])
	return len(line) > 0 && line[0] != '#'
}

// CutShort reports whether a YAML file looks like the first part of a write over an earlier version. Most such
// parts are valid YAML, so it goes by what is missing: a file that is cut loses whatever came last in it.
// A file that was renamed into place has appeared whole, so it is doubted only if it also stops in mid-line.
func CutShort(earlier, later []byte, renamed bool) bool {
	earlier, later = decoded(earlier), decoded(later)
	if bytes.HasSuffix(bytes.TrimSpace(later), []byte("\n"+EndMark)) {
		return false
	}
	midLine := !bytes.HasSuffix(later, []byte("\n"))
	rest, isPrefix := bytes.CutPrefix(earlier, later)
	if midLine && isPrefix && len(bytes.TrimSpace(rest)) > 0 {
		return true
	}
	before, after := root(earlier), root(later)
	if before == nil || after == nil {
		return false
	}
	// A writer that ended its last line before would have done so again, and so the new last setting may be only a part.
	lastLine := later[bytes.LastIndexByte(later, '\n')+1:]
	if !renamed && stopsInSetting(later) && !stopsInSetting(earlier) && !bytes.HasSuffix(bytes.TrimSpace(earlier), bytes.TrimSpace(lastLine)) {
		return true
	}
	return (midLine || !renamed) && lacksEnd(before, after, true)
}

func decoded(raw []byte) []byte {
	text, _ := io.ReadAll(NewReader(bytes.NewReader(raw))) // Memory does not fail, and bad bytes are replaced.
	return text
}

// root is nil for text that is not YAML.
func root(text []byte) *yaml.Node {
	var document yaml.Node
	if yaml.Unmarshal(text, &document) != nil || len(document.Content) == 0 {
		return nil
	}
	return document.Content[0]
}

// lacksEnd reports whether later has lost the last part of earlier. Below the top, a new last key is taken for a renamed one.
func lacksEnd(earlier, later *yaml.Node, top bool) bool {
	switch {
	case len(earlier.Content) == 0 || later.Style&yaml.FlowStyle != 0:
		return false
	case len(later.Content) == 0:
		return true
	case later.Kind != earlier.Kind:
		return false
	case later.Kind == yaml.SequenceNode && len(later.Content) != len(earlier.Content):
		return len(later.Content) < len(earlier.Content) && !same(last(earlier), last(later))
	case later.Kind == yaml.SequenceNode || lastKey(earlier) == lastKey(later):
		return lacksEnd(last(earlier), last(later), false)
	default:
		return valueOf(later, lastKey(earlier)) == nil && (top || valueOf(earlier, lastKey(later)) != nil)
	}
}

func last(collection *yaml.Node) *yaml.Node { return collection.Content[len(collection.Content)-1] }

func lastKey(mapping *yaml.Node) string { return mapping.Content[len(mapping.Content)-2].Value }

func same(a, b *yaml.Node) bool {
	left, _ := yaml.Marshal(a) // What was read from YAML can be written as it.
	right, _ := yaml.Marshal(b)
	return bytes.Equal(left, right)
}

// valueOf is nil if the mapping lacks the key.
func valueOf(mapping *yaml.Node, key string) *yaml.Node {
	for i := 0; i+1 < len(mapping.Content); i += 2 {
		if mapping.Content[i].Value == key {
			return mapping.Content[i+1]
		}
	}
	return nil
}
