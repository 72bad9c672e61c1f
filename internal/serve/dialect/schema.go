package dialect

import (
	"strings"
)

// Each API has tools that its client runs and that its maker's models know by their type alone. Other models
// need them described, as functions. These helpers write the JSON schemas of their parameters.

// parameter is a property of a schema.
type parameter struct {
	name, schema string
	required     bool
}

func (p parameter) needed() parameter {
	p.required = true
	return p
}

// typed is a parameter of one of JSON Schema's types. more are further pairs of keyword and JSON.
func typed(name, kind, description string, more ...string) parameter {
	return parameter{name: name, schema: members(append([]string{"type", quote(kind), "description", quote(description)}, more...)...)}
}

func stringNamed(name, description string) parameter  { return typed(name, "string", description) }
func integerNamed(name, description string) parameter { return typed(name, "integer", description) }

func wordNamed(name, description string, words ...string) parameter {
	return typed(name, "string", description, "enum", string(encode(nil, words)))
}

func listNamed(name, description, items string) parameter {
	return typed(name, "array", description, "items", items)
}

func objectNamed(name, description string, parameters ...parameter) parameter {
	return parameter{name: name, schema: `{"description":` + quote(description) + "," + strings.TrimPrefix(schema(parameters...), "{")}
}

const (
	stringSchema  = `{"type":"string"}`
	integerSchema = `{"type":"integer"}`
)

// schema describes an object.
func schema(parameters ...parameter) string {
	properties, required := []string{}, []string{}
	for _, p := range parameters {
		properties = append(properties, p.name, p.schema)
		if p.required {
			required = append(required, p.name)
		}
	}
	return members("type", `"object"`, "properties", members(properties...), "required", string(encode(nil, required)))
}

// builtIn is a tool that an API defines.
func builtIn(name, description string, parameters ...parameter) tool {
	return tool{toolName: toolName{name: name}, description: text(escape(description)), parameters: schema(parameters...)}
}
