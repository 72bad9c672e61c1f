package dialect_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// settings give every field something to act on: earlier reasoning, a tool and a deferred one, and a later turn.
var settings = map[string]string{
	dialect.MessagesPath: `{"model":"m","max_tokens":9,
		"tools":[{"name":"f"},{"name":"g","defer_loading":true},{"name":"h"}],"messages":[
		{"role":"user","content":"1"},{"role":"assistant","content":[{"type":"thinking","thinking":"2"}]},
		{"role":"user","content":"3"},{"role":"assistant","content":[{"type":"thinking","thinking":"4"}]},
		{"role":"user","content":"5"}]}`,
	dialect.ResponsesPath: `{"model":"m","text":{"format":{"type":"json_object"}},"tools":[
		{"type":"function","name":"f"},{"type":"function","name":"g","defer_loading":true},{"type":"function","name":"h"},
		{"type":"namespace","name":"f","tools":[{"type":"function","name":"f"}]}],"input":[
		{"role":"user","content":"1"},{"type":"reasoning","content":[{"type":"reasoning_text","text":"2"}]},{"role":"user","content":"3"}]}`,
}

var (
	// samples has values for the members to which the usual strings would mean nothing, by the end of their path.
	samples = map[string][]string{
		".signature": {`"ebbgate1:aG0="`}, ".encrypted_content": {`"ebbgate1:aG0="`, `"f"`},
		".include[]":          {`"reasoning.encrypted_content"`},
		"{item_reference}.id": {`"rs_1"`},
	}
	definesATool = regexp.MustCompile(`^\.(tools|input|messages).*\{(custom|function)\}\.name$|^\.tools\[\]\{\w*\}\.name$`)
	// company has the members that an object needs for its others to act, by the end of its path.
	company = map[string]string{
		".input[]{}": `{"role":"user","content":"f"}`, "{system}": `{"content":"f"}`, "{tool_search}": `{"execution":"client"}`,
		"{allowed_tools}": `{"tools":[{"type":"function","name":"f"}]}`, ".configs.file_upload": `{"enabled":true}`,
		".configs.javascript_exec": `{"enabled":true}`, ".configs.read_console": `{"enabled":true}`, ".configs.read_network": `{"enabled":true}`,
	}
	// idle matches what is read and still changes nothing here: defer_loading on a tool that is being loaded, and a reference to reasoning.
	idle = regexp.MustCompile(`(tool_search_output|tool_definition).*\}\.defer_loading$|item_reference\}\.id$`)
)

// place is a spot in a request. Its request has a value there, or none for "".
type place struct {
	path    string
	request func(value string) string
}

// values returns some JSON that a rule accepts.
func values(path string, rule fields.Rule) (found []string) {
	for end, listed := range samples {
		if strings.HasSuffix(path, end) {
			return listed
		}
	}
	switch {
	case definesATool.MatchString(path):
		return []string{`"k"`, `"l"`}
	case len(rule.Words) > 0:
		for _, word := range rule.Words {
			found = append(found, strconv.Quote(word))
		}
		return found
	case rule.Kinds == 0, rule.Kinds&fields.KindString != 0:
		return []string{`"f"`, `"g"`, `"h"`}
	case rule.Kinds == fields.KindNumber:
		return []string{"1", "2"}
	case rule.Kinds == fields.KindBool:
		return []string{"true", "false"}
	case rule.Items != nil:
		for _, item := range values(path+"[]", *rule.Items) {
			found = append(found, "["+item+"]")
		}
		return found
	case rule.Variants != nil:
		for _, tag := range slices.Sorted(maps.Keys(rule.Variants)) {
			if rule.Variants[tag].Fate == fields.Carried {
				found = append(found, least(path+"{"+tag+"}", rule.Variants[tag], rule.Tag, tag))
			}
		}
		return found
	case rule.Members != nil && !rule.Open:
		return []string{least(path, rule, "", "")}
	case rule.Kinds == fields.KindArray:
		return []string{`[{"a":1}]`, `[{"a":2}]`}
	}
	return []string{`{"a":1}`, `{"a":2}`}
}

// least returns an object with only its tag and its required members.
func least(path string, rule fields.Rule, tagName, tag string) string {
	object := "{}"
	for end, members := range company {
		if strings.HasSuffix(path, end) {
			object = members
		}
	}
	if tag != "" {
		object, _ = sjson.Set(object, tagName, tag)
	}
	for _, name := range slices.Sorted(maps.Keys(rule.Members)) {
		if rule.Members[name].Required && !gjson.Get(object, name).Exists() {
			object = with(object, name, values(path+"."+name, rule.Members[name])[0])
		}
	}
	return object
}

func with(object, name, value string) string {
	if value == "" {
		object, _ = sjson.Delete(object, name)
	} else {
		object, _ = sjson.SetRaw(object, name, value)
	}
	return object
}

// ruleAudit tries each field of a rule on the translator.
type ruleAudit struct {
	*testing.T
	api   string
	fates map[fields.Fate]int
}

// outcome is all that the engine is asked, and that the client is told of a fixed answer.
func (a *ruleAudit) outcome(body string) (string, *chat.Error) {
	translator := dialect.For(a.api)
	request, err := translator.Request([]byte(body))
	if err != nil {
		return "", err
	}
	_, err = chat.Parse(request)
	require.Nil(a, err, "%s", request)
	answer := translator.Lines(nil, []byte(chatStream))
	if a.api == dialect.ResponsesPath && !strings.Contains(body, `"metadata"`) && !strings.Contains(body, "web_search") {
		// Repeating a setting in the response is not carrying it.
		answer = []byte(events(a.T, answer).Get("@reverse.0.response.output").Raw)
	}
	return string(request) + string(answer), nil
}

func (a *ruleAudit) try(at place, rule fields.Rule, tried []string) {
	a.fates[rule.Fate]++
	// Whatever else is put there gets a 400 or a sound request.
	for _, odd := range []string{"null", `""`, `"\\"`, "-1", "[]", "[null]", "{}"} {
		if translated, err := dialect.For(a.api).Request([]byte(at.request(odd))); err == nil {
			require.True(a, json.Valid(translated), "%s is %s", at.path, odd)
		}
	}
	outcomes := map[string]bool{}
	for _, value := range tried {
		outcome, err := a.outcome(at.request(value))
		switch {
		case rule.Fate != fields.Rejected || value == "":
			if err == nil {
				outcomes[outcome] = true
			}
			assert.True(a, err == nil || rule.Fate != fields.Ignored, "%s: %v", at.path, err)
		case assert.NotNil(a, err, at.path):
			assert.Equal(a, http.StatusBadRequest, err.Status)
			assert.Contains(a, err.Message, rule.Why)
			param := strings.NewReplacer("[", ".", "]", "").Replace(err.Param)
			assert.True(a, gjson.Get(at.request(value), param).Exists(), "%s is rejected as %s", at.path, err.Param)
		}
	}
	if rule.Fate == fields.Ignored {
		assert.Len(a, outcomes, 1, "%s is listed as ignored", at.path)
	} else if rule.Fate == fields.Carried && !idle.MatchString(at.path) {
		assert.Greater(a, len(outcomes), 1, "%s is listed as carried, and changes nothing", at.path)
	}
}

func (a *ruleAudit) visit(at place, rule fields.Rule) {
	switch {
	case rule.Items != nil:
		a.visit(place{at.path + "[]", func(item string) string { return at.request("[" + item + "]") }}, *rule.Items)
	case rule.Variants != nil:
		for tag, variant := range rule.Variants {
			path := at.path + "{" + tag + "}"
			object := least(path, variant, rule.Tag, tag)
			if variant.Fate != fields.Carried {
				a.try(place{path, at.request}, variant, []string{"", object})
			}
			a.visitMembers(place{path, at.request}, variant, object)
		}
	case rule.Members != nil && !rule.Open:
		a.visitMembers(at, rule, least(at.path, rule, "", ""))
	default:
		a.try(at, rule, append(values(at.path, rule), ""))
	}
}

func (a *ruleAudit) visitMembers(at place, rule fields.Rule, object string) {
	for name, member := range rule.Members {
		a.visit(place{at.path + "." + name, func(value string) string { return at.request(with(object, name, value)) }}, member)
	}
}

// A field that is listed as carried changes what the engine or the client gets, an ignored one
// does not, and a rejected one gets a 400 that points at it.
func TestEveryFieldHasTheFateThatItsRuleStates(t *testing.T) {
	for api, setting := range settings {
		t.Run(api, func(t *testing.T) {
			t.Parallel()
			audit := ruleAudit{T: t, api: api, fates: map[fields.Fate]int{}}
			for name, rule := range dialect.For(api).Rule().Members {
				audit.visit(place{"." + name, func(value string) string {
					list := gjson.Get(setting, name)
					if !list.IsArray() {
						return with(setting, name, value)
					}
					if value == "[]" {
						return setting
					}
					// The item goes before the list's last.
					last := list.Get("@reverse.0").Raw
					return with(setting, name, strings.TrimSuffix(list.Raw, last+"]")+value[1:len(value)-1]+","+last+"]")
				}}, rule)
			}
			t.Logf("carried, ignored and rejected: %v", audit.fates)
		})
	}
}
