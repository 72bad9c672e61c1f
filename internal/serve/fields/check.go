package fields

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"
)

// MaxMembers bounds each object that a rule describes.
const MaxMembers = 256

// The members that a client adds to a request when it resumes.
const (
	Received          = "ebbgate_received"
	ReceivedReasoning = "ebbgate_received_reasoning"
)

// Counts reports whether a member counts toward such a bound. A request that was within it must still be so when it is resumed.
func Counts(name string) bool { return name != Received && name != ReceivedReasoning }

// Check returns the first problem with a value, which must be valid JSON, or nil.
func (r *Rule) Check(value gjson.Result) *Problem {
	switch {
	case r.Fate == Ignored:
		return nil
	case r.Fate == Rejected:
		if slices.Contains(r.Harmless, string(pretty.Ugly([]byte(value.Raw)))) {
			return nil
		}
		return &Problem{Why: r.Why}
	case r.Kinds != 0 && r.Kinds&kindOf(value) == 0:
		return &Problem{Why: "must be " + r.Kinds.String()}
	case value.Type == gjson.String:
		if len(r.Words) > 0 && !slices.Contains(r.Words, value.Str) {
			return Problemf("", "is %.40q, and must be %s", value.Str, either(r.Words))
		}
	case r.Items != nil:
		return r.checkItems(value)
	case r.Variants != nil:
		return r.checkVariant(value)
	case r.Members != nil:
		return r.checkMembers(value, "")
	}
	return nil
}

func (r *Rule) checkItems(list gjson.Result) (problem *Problem) {
	list.ForEach(func(index, item gjson.Result) bool {
		problem = r.Items.Check(item).At(int(index.Num))
		return problem == nil
	})
	return problem
}

var anyMembers = Rule{Open: true}

func (r *Rule) checkVariant(object gjson.Result) *Problem {
	tag := object.Get(r.Tag)
	variant, known := r.byName[Undated(tag.Str)]
	switch {
	case tag.Type != gjson.String && tag.Type != gjson.Null, !known && tag.Str == "":
		return Problemf(r.Tag, "is required, and must be a string")
	case !known && !r.Open:
		return Problemf(r.Tag, "is %.40q, and must be %s", tag.Str, either(r.served()))
	case !known:
		variant = &anyMembers
	case variant.Fate == Rejected:
		return Problemf(r.Tag, "is %.40q, which %s", tag.Str, variant.Why)
	}
	return variant.checkMembers(object, r.Tag)
}

// checkMembers leaves out the object's tag, which has been checked.
func (r *Rule) checkMembers(object gjson.Result, tag string) (problem *Problem) {
	var room [16]string
	names, required, counted := room[:0], 0, 0
	object.ForEach(func(key, value gjson.Result) bool {
		rule, known := r.byName[key.Str]
		if Counts(key.Str) {
			counted++
		}
		switch {
		case counted > MaxMembers+r.ExtraMembers:
			problem = Problemf("", "has more than %d fields", MaxMembers)
		case slices.Contains(names, key.Str):
			problem = Problemf(short(key.Str), "appears twice")
		case value.Type == gjson.Null:
		case known:
			problem = rule.Check(value).In(key.Str)
			if rule.Required {
				required++
			}
		case !r.Open && (tag == "" || key.Str != tag):
			problem = Problemf(short(key.Str), "is not a field that Ebbgate knows, so it cannot be passed on")
		}
		names = append(names, key.Str)
		return problem == nil
	})
	if problem != nil || required == len(r.required) {
		return problem
	}
	missing := slices.IndexFunc(r.required, func(name string) bool { return object.Get(name).Type == gjson.Null })
	return Problemf(r.required[missing], "is required")
}

// Undated strips the date from a versioned type, such as "bash_20250124".
func Undated(tag string) string {
	const date = "_YYYYMMDD"
	name := strings.TrimRight(tag, "0123456789")
	if len(tag)-len(name) == len(date)-1 && strings.HasSuffix(name, "_") {
		return tag[:len(tag)-len(date)]
	}
	return tag
}

func kindOf(value gjson.Result) Kind {
	switch {
	case value.Type == gjson.String:
		return KindString
	case value.Type == gjson.Number:
		return KindNumber
	case value.IsBool():
		return KindBool
	case value.IsArray():
		return KindArray
	case value.IsObject():
		return KindObject
	}
	return 0
}

func (k Kind) String() string {
	var names []string
	for bit, name := range []string{"a string", "a number", "a boolean", "an array", "an object"} {
		if k&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return either(names)
}

func either(names []string) string {
	last := len(names) - 1
	if last == 0 {
		return names[0]
	}
	return strings.Join(names[:last], ", ") + " or " + names[last]
}

func short(name string) string { return fmt.Sprintf("%.80s", name) }
