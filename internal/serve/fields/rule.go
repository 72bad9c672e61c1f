// Package fields says what becomes of each field of an API's request: it is carried to the engine, it is rejected
// by name, or it is ignored because it cannot change an answer. An API is one [Rule], and a request is checked
// against that before anything reads it. So a reader meets only what it knows, and nothing is lost unnoticed.
package fields

import (
	"maps"
	"slices"
)

// Fate is what becomes of a field.
type Fate uint8

// The fates.
const (
	Carried Fate = iota
	Ignored
	Rejected
)

// Kind is a set of JSON's types.
type Kind uint8

// The kinds.
const (
	KindString Kind = 1 << iota
	KindNumber
	KindBool
	KindArray
	KindObject
)

// Rule describes one value. The zero value carries anything, whole. Null always counts as absent.
type Rule struct {
	Fate Fate
	// Why is the reason that an ignored field cannot change an answer, or the end of a rejection's message.
	Why string
	// Harmless are JSON values of a rejected field that ask for nothing, and so are ignored.
	Harmless []string

	Required bool
	// Kinds are the types that the value may have, or 0 for any.
	Kinds Kind
	// Words, if there are any, are the only strings that it may be.
	Words []string
	// Items describes each item of an array.
	Items *Rule
	// Members describes an object. Unless it is Open, any other member is rejected.
	Members Members
	// Variants describes an object in place of Members, by the value of its Tag. The variant "" has no tag.
	Variants Variants
	Tag      string
	// Open carries the members or variants that are not listed. They are the engine's to judge.
	Open bool
	// ExtraMembers may come beyond MaxMembers.
	ExtraMembers int

	// required names the Members that are Required.
	required []string
	// byName has the Members or the Variants. A rule that a check took from those by value would be copied to the heap each time.
	byName map[string]*Rule
}

// Members are rules by the member's name.
type Members map[string]Rule

// Variants are rules by the value of a tag. One named "bash" also stands for dated versions, such as "bash_20250124".
type Variants map[string]Rule

// Rules for values that are carried whole.
var (
	Any       = Rule{}
	String    = Rule{Kinds: KindString}
	Number    = Rule{Kinds: KindNumber}
	Bool      = Rule{Kinds: KindBool}
	AnyArray  = Rule{Kinds: KindArray}
	AnyObject = Rule{Kinds: KindObject}
)

// Word is one of some strings.
func Word(words ...string) Rule { return Rule{Kinds: KindString, Words: words} }

// List is an array.
func List(items Rule) Rule { return Rule{Kinds: KindArray, Items: &items} }

// Object has the members of all the sets, and no other.
func Object(sets ...Members) Rule {
	members := Members{}
	for _, set := range sets {
		maps.Copy(members, set)
	}
	required := slices.DeleteFunc(slices.Sorted(maps.Keys(members)), func(name string) bool { return !members[name].Required })
	return Rule{Kinds: KindObject, Members: members, required: required, byName: pointTo(members)}
}

// OneOf is an object whose member tag says which variant it is.
func OneOf(tag string, sets ...Variants) Rule {
	variants := Variants{}
	for _, set := range sets {
		maps.Copy(variants, set)
	}
	byName := pointTo(variants)
	for _, variant := range byName {
		variant.Open = variant.Open || variant.Members == nil
	}
	return Rule{Kinds: KindObject, Tag: tag, Variants: variants, byName: byName}
}

func pointTo(rules map[string]Rule) map[string]*Rule {
	pointers := make(map[string]*Rule, len(rules))
	for name, rule := range rules {
		pointers[name] = &rule
	}
	return pointers
}

// Ignore is for what cannot change an answer.
func Ignore(why string) Rule { return Rule{Fate: Ignored, Why: why} }

// Reject is for what cannot be served. The message is the field's name and then why.
func Reject(why string, harmless ...string) Rule {
	return Rule{Fate: Rejected, Why: why, Harmless: harmless}
}

// Each gives several names the same rule.
func Each(rule Rule, names ...string) map[string]Rule {
	rules := make(map[string]Rule, len(names))
	for _, name := range names {
		rules[name] = rule
	}
	return rules
}

// Needed returns the rule for a member that must be given.
func (r Rule) Needed() Rule {
	r.Required = true
	return r
}

// OrString returns the rule for a value that may also be a string: any string, or one of words.
func (r Rule) OrString(words ...string) Rule {
	r.Kinds |= KindString
	r.Words = words
	return r
}

// AndOthers returns the rule as an Open one.
func (r Rule) AndOthers() Rule {
	r.Open = true
	return r
}

// served lists the tags of the variants that are not rejected.
func (r *Rule) served() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Variants)), func(tag string) bool {
		return tag == "" || r.Variants[tag].Fate == Rejected
	})
}
