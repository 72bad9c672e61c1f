package chat

import (
	"bytes"
	"sort"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// Document is the body of a request to another API. Its long strings have been read once, and no walk reads them again.
type Document struct {
	Fields Fields
	// outline is never released, since a reader may keep any string.
	outline *outline
}

// ReadDocument checks that a body is a JSON object within the limits, and holds it to an API's rule. The result points into it.
func ReadDocument(body []byte, rule *fields.Rule) (Document, *Error) {
	o := newOutline(trimMark(body))
	top, err := o.fields(MaxFields)
	if err == nil {
		err = Rejection(rule.Check(o.root()))
	}
	return Document{Fields: top, outline: o}, err
}

// ParseTranslation is Parse for a body that has been written from a document, and so repeats its long strings. from may be zero.
func (e Endpoint) ParseTranslation(body []byte, from Document) (*Request, *Error) {
	if from.outline == nil {
		return e.Parse(body)
	}
	return e.parse(body, maxTranslatedFields, nil, from.longStrings())
}

// knownStrings are valid JSON strings, by their first longBytes. Of several that begin alike, only one is kept.
type knownStrings map[string]knownString

// knownString has its quotes in raw.
type knownString struct{ raw, decoded []byte }

func (d Document) longStrings() knownStrings {
	o := d.outline
	known := make(knownStrings, len(o.cuts))
	for _, c := range o.cuts {
		raw := o.full[o.fullAt(c.shortAt) : closingQuote(stringOf(o.short), c.shortAt)+1+c.removedBytes]
		known[stringOf(raw[:longBytes])] = knownString{raw: raw, decoded: o.decoded[c.decodedFrom:c.decodedTo]}
	}
	return known
}

// recall does decode's work for the string that opens at full[at], if every byte of it is that of a known one.
func (o *outline) recall(at int, known knownStrings) (end int, found bool) {
	rest := o.full[at:]
	same, found := known[stringOf(rest[:min(len(rest), longBytes)])]
	if !found || !bytes.HasPrefix(rest, same.raw) {
		return 0, false
	}
	o.decoded = append(o.decoded, same.decoded...)
	return at + len(same.raw), true
}

// Each calls read with the members of every object in one of the document's lists, and says where in it a problem lies.
// Any other value has no items.
func (d Document) Each(list gjson.Result, read func(item Fields) *fields.Problem) *fields.Problem {
	if !list.IsArray() {
		return nil
	}
	o, item := d.outline, Fields{}
	for index, value := range o.shorten(list).ForEach {
		clear(item)
		for key, member := range value.ForEach {
			member.Str, member.Raw, member.Index = o.text(member), o.raw(member), o.fullAt(member.Index)
			item[key.Str] = member
		}
		if problem := read(item); problem != nil {
			return problem.At(int(index.Num))
		}
	}
	return nil
}

// shorten finds an object or an array of the full text in the outline.
func (o *outline) shorten(value gjson.Result) gjson.Result {
	from := o.shortAt(value.Index)
	to := o.shortAt(value.Index + len(value.Raw))
	return gjson.Result{Type: gjson.JSON, Raw: stringOf(o.short[from:to]), Index: from}
}

// shortAt undoes fullAt, for a place outside any string.
func (o *outline) shortAt(fullAt int) int {
	before := sort.Search(len(o.cuts), func(i int) bool { return o.cuts[i].shortAt+o.cuts[i].removedBytes >= fullAt })
	if before == 0 {
		return fullAt
	}
	return fullAt - o.cuts[before-1].removedBytes
}
