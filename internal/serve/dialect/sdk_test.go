//go:build long

package dialect_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/responses"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// sdkTags has the tags of the OpenAI SDK's variants whose type does not fix one.
var sdkTags = map[string][]string{
	"EasyInputMessageParam": {"", "message"}, "ResponseInputItemMessageParam": {"message"},
	"ResponseComputerToolCallParam": {"computer_call"}, "ResponseInputItemItemReferenceParam": {"", "item_reference"},
	"WebSearchToolParam":        {"web_search", "web_search_2025_08_26"},
	"WebSearchPreviewToolParam": {"web_search_preview", "web_search_preview_2025_03_11"},
	"ToolChoiceTypesParam": {
		"file_search", "web_search_preview", "computer", "computer_use_preview", "computer_use", "web_search_preview_2025_03_11",
		"image_generation", "code_interpreter",
	},
}

// sdkMembers returns the fields of one of an SDK's structs by their names in JSON, and the alternatives if it is a union.
func sdkMembers(sdk reflect.Type) (members map[string]reflect.StructField, alternatives []reflect.Type) {
	members = map[string]reflect.StructField{}
	for field := range sdk.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case !field.IsExported() || name == "-":
		case name == "":
			alternatives = append(alternatives, field.Type)
		default:
			members[name] = field
		}
	}
	return members, alternatives
}

// bare strips pointers and the SDKs' wrapper for optional values.
func bare(sdk reflect.Type) reflect.Type {
	if sdk.Kind() == reflect.Pointer {
		return bare(sdk.Elem())
	}
	if strings.HasPrefix(sdk.Name(), "Opt[") {
		value, _ := sdk.FieldByName("Value")
		return value.Type
	}
	return sdk
}

var jsonKinds = map[reflect.Kind]fields.Kind{
	reflect.String: fields.KindString, reflect.Bool: fields.KindBool, reflect.Int64: fields.KindNumber, reflect.Float64: fields.KindNumber,
	reflect.Slice: fields.KindArray, reflect.Map: fields.KindObject, reflect.Struct: fields.KindObject,
}

// sdkAudit compares an SDK's request type with a rule.
type sdkAudit struct {
	classified   int
	unclassified []string
}

// walk is given every rule that may apply at path, since an SDK may have one type where the API has several.
func (a *sdkAudit) walk(path string, sdk reflect.Type, rules []fields.Rule) {
	if len(rules) == 0 {
		a.unclassified = append(a.unclassified, path)
		return
	}
	a.classified++
	rules = slices.DeleteFunc(slices.Clone(rules), func(rule fields.Rule) bool { return rule.Fate != fields.Carried })
	if len(rules) == 0 {
		return
	}
	sdk = bare(sdk)
	if sdk.Kind() == reflect.Struct {
		if _, alternatives := sdkMembers(sdk); len(alternatives) > 0 {
			for _, alternative := range alternatives {
				a.walk(path, alternative, rules)
			}
			return
		}
	}
	kind := jsonKinds[sdk.Kind()]
	switch {
	case slices.ContainsFunc(rules, func(rule fields.Rule) bool { return rule.Kinds == 0 }) || kind == 0:
	case !slices.ContainsFunc(rules, func(rule fields.Rule) bool { return rule.Kinds&kind != 0 }):
		a.unclassified = append(a.unclassified, path+" as "+kind.String())
	case sdk.Kind() == reflect.Slice && rules[0].Items != nil:
		var items []fields.Rule
		for _, rule := range rules {
			items = append(items, *rule.Items)
		}
		a.walk(path+"[]", sdk.Elem(), items)
	case sdk.Kind() == reflect.Struct && rules[0].Variants != nil:
		a.walkVariant(path, sdk, rules)
	case sdk.Kind() == reflect.Struct && rules[0].Members != nil:
		a.walkMembers(path, sdk, rules, "")
	}
}

func (a *sdkAudit) walkVariant(path string, sdk reflect.Type, rules []fields.Rule) {
	members, _ := sdkMembers(sdk)
	tags := sdkTags[strings.TrimPrefix(sdk.Name(), "Beta")]
	if fixed := members[rules[0].Tag].Tag.Get("default"); fixed != "" {
		tags = strings.Split(fixed, ",")
	}
	var described []fields.Rule
	for _, tag := range tags {
		known := false
		for _, rule := range rules {
			variant, found := rule.Variants[fields.Undated(tag)]
			known = known || found
			if variant.Members != nil {
				described = append(described, variant)
			}
		}
		if !known {
			a.unclassified = append(a.unclassified, path+"{"+tag+"}")
		}
	}
	if len(tags) == 0 {
		a.unclassified = append(a.unclassified, path+"{"+sdk.Name()+", which sdkTags lacks}")
	}
	if len(described) > 0 {
		a.walkMembers(path+"{"+strings.Join(tags, ",")+"}", sdk, described, rules[0].Tag)
	}
}

func (a *sdkAudit) walkMembers(path string, sdk reflect.Type, rules []fields.Rule, tag string) {
	members, _ := sdkMembers(sdk)
	delete(members, tag)
	for name, field := range members {
		var found []fields.Rule
		for _, rule := range rules {
			if member, listed := rule.Members[name]; listed {
				found = append(found, member)
			}
		}
		a.walk(path+"."+name, field.Type, found)
	}
}

func requireClassified(t *testing.T, name string, sdk reflect.Type, rule *fields.Rule) {
	var audit sdkAudit
	audit.walk("", sdk, []fields.Rule{*rule})
	assert.Empty(t, audit.unclassified, name)
	assert.GreaterOrEqual(t, audit.classified, sdk.NumField()-1, name)
	t.Logf("%s: %d fields and alternatives", name, audit.classified)
}

func TestEveryFieldOfOpenAIsSDKHasAFate(t *testing.T) {
	for sdk, rule := range map[reflect.Type]*fields.Rule{
		reflect.TypeFor[openai.ChatCompletionNewParams](): chat.Chat.Rule(),
		reflect.TypeFor[openai.CompletionNewParams]():     chat.Completions.Rule(),
		reflect.TypeFor[openai.EmbeddingNewParams]():      chat.Embeddings.Rule(),
		reflect.TypeFor[openai.BetaResponseNewParams]():   dialect.For(dialect.ResponsesPath).Rule(),
		reflect.TypeFor[responses.ResponseNewParams]():    dialect.For(dialect.ResponsesPath).Rule(),
	} {
		requireClassified(t, sdk.Name(), sdk, rule)
	}
}

func TestEveryFieldOfAnthropicsSDKHasAFate(t *testing.T) {
	for _, file := range []string{"messages/messages.d.ts", "beta/messages/messages.d.ts"} {
		sdk := readDeclarations(t, file)
		for name, path := range map[string]string{"MessageCreateParamsBase": dialect.MessagesPath,
			"MessageCountTokensParams": dialect.CountPath} {
			requireClassified(t, file+" "+name, sdk.resolve(name), dialect.For(path).Rule())
		}
	}
}

func TestTheAuditFindsWhatARuleLacks(t *testing.T) {
	type block struct {
		Type  string `json:"type" default:"text"`
		Text  int64  `json:"text"`
		Mood  string `json:"mood"`
		Other string `json:"-"`
	}
	type union struct {
		Text *block `json:",inline"`
		Song *struct {
			Type string `json:"type" default:"song"`
		} `json:",inline"`
	}
	type params struct {
		System []union `json:"system"`
		Volume int64   `json:"volume"`
	}
	var audit sdkAudit
	audit.walk("", reflect.TypeFor[params](), []fields.Rule{*dialect.For(dialect.MessagesPath).Rule()})
	require.ElementsMatch(t, []string{".volume", ".system[]{song}", ".system[]{text}.mood", ".system[]{text}.text as a number"},
		audit.unclassified)
}
