package machine

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

const (
	// Past optionalDepth only what a schema requires is made, which ends most recursion.
	optionalDepth   = 4
	maxSchemaDepth  = 32
	maxSchemaValues = 10_000
	maxMinLength    = 1 << 10

	anyObject = `{"type":"object","properties":{"text":{"type":"string"}}}`
)

// example is a JSON value that a schema allows. It honours type, properties,
// required, items, minItems, enum, const, anyOf, oneOf, allOf's first member,
// local $ref, minimum, maximum and string lengths.
type example struct {
	root gjson.Result
	text strings.Builder
	// slot is the offset inside the first unbounded string, or 0.
	slot   int
	values int
}

// jsonPart wraps the answer's tokens in a value that fits the schema.
func jsonPart(schema []byte, tokens int) (part, error) {
	e := example{root: gjson.ParseBytes(schema)}
	if !e.root.IsObject() {
		e.root = gjson.Parse(anyObject)
	}
	e.write(e.root, 0)
	if e.values > maxSchemaValues {
		return part{}, errors.New("the JSON schema is nested too deeply, or needs more than 10000 values")
	}
	text := e.text.String()
	if e.slot == 0 {
		last := len(text) - 1 // ASCII in any JSON value
		return part{tokens: 2, head: text[:last], tail: text[last:], bare: true}, nil
	}
	return part{tokens: max(tokens, 1), head: text[:e.slot], tail: text[e.slot:]}, nil
}

func (e *example) write(schema gjson.Result, depth int) {
	e.values++
	if depth > maxSchemaDepth || e.values > maxSchemaValues {
		e.values = maxSchemaValues + 1
		return
	}
	if fixed := firstOf(schema, "const", "enum.0"); fixed.Exists() {
		e.text.WriteString(fixed.Raw)
		return
	}
	if inner := e.standsFor(schema, depth); inner.Exists() {
		e.write(inner, depth+1)
		return
	}
	kind := firstOf(schema, "type.0", "type").Str
	switch {
	case kind == "object", kind == "" && schema.Get("properties").Exists():
		e.writeObject(schema, depth)
	case kind == "array":
		e.writeArray(schema, depth)
	case kind == "integer", kind == "number":
		number := math.Ceil(firstOf(schema, "minimum", "maximum").Num)
		if above := schema.Get("exclusiveMinimum"); above.Exists() {
			number = math.Floor(above.Num) + 1
		}
		e.text.WriteString(strconv.FormatFloat(number, 'f', -1, 64))
	case kind == "boolean":
		e.text.WriteString("true")
	case kind == "null":
		e.text.WriteString("null")
	default:
		e.text.WriteString(`"` + strings.Repeat("x", int(min(max(schema.Get("minLength").Int(), 0), maxMinLength))))
		if e.slot == 0 && !schema.Get("maxLength").Exists() {
			e.slot = e.text.Len()
		}
		e.text.WriteByte('"')
	}
}

// standsFor follows a reference or picks an alternative; deep down the last, which is usually null.
func (e *example) standsFor(schema gjson.Result, depth int) gjson.Result {
	if ref := schema.Get("$ref"); ref.Exists() {
		target := e.root
		for _, key := range strings.Split(ref.Str, "/")[1:] {
			target = target.Get(gjson.Escape(key))
		}
		return target
	}
	if alternatives := firstOf(schema, "anyOf", "oneOf").Array(); len(alternatives) > 0 && depth > optionalDepth {
		return alternatives[len(alternatives)-1]
	}
	return firstOf(schema, "anyOf.0", "oneOf.0", "allOf.0")
}

func (e *example) writeObject(schema gjson.Result, depth int) {
	required := map[string]bool{}
	for _, name := range schema.Get("required").Array() {
		required[name.Str] = true
	}
	e.text.WriteByte('{')
	comma := ""
	schema.Get("properties").ForEach(func(name, property gjson.Result) bool {
		if name.Type == gjson.String && (depth < optionalDepth || required[name.Str]) {
			e.text.WriteString(comma + name.Raw + ":")
			e.write(property, depth+1)
			comma = ","
		}
		return e.values <= maxSchemaValues
	})
	e.text.WriteByte('}')
}

func (e *example) writeArray(schema gjson.Result, depth int) {
	items := schema.Get("minItems").Int()
	if depth < optionalDepth && schema.Get("maxItems").Raw != "0" {
		items = max(items, 1)
	}
	e.text.WriteByte('[')
	for n := int64(0); n < items && e.values <= maxSchemaValues; n++ {
		if n > 0 {
			e.text.WriteByte(',')
		}
		e.write(schema.Get("items"), depth+1)
	}
	e.text.WriteByte(']')
}

func firstOf(schema gjson.Result, paths ...string) gjson.Result {
	for _, path := range paths {
		if value := schema.Get(path); value.Exists() {
			return value
		}
	}
	return gjson.Result{}
}
