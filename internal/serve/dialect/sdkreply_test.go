//go:build long

package dialect_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/stretchr/testify/assert"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// unsaid lists the fields of a chat chunk that an API's answer leaves out, and why that loses nothing. A path covers all below it.
var unsaid = []struct {
	why   string
	paths []string
	// only is the one API that this holds for, if not both.
	only string
}{
	{why: "it is always the same", paths: []string{"object", "choices.0.index", "choices.0.delta.role", "choices.0.delta.tool_calls.0.type"}},
	{why: "it follows from others", paths: []string{"usage.total_tokens", "choices.0.delta.tool_calls.0.index"}},
	{why: "it describes the server", paths: []string{"system_fingerprint", "service_tier", "obfuscation"}},
	{why: "a request for it is rejected", paths: []string{"moderation", "choices.0.delta.audio", "choices.0.delta.function_call"}},
	{why: "the API has no such count or score", paths: []string{
		"choices.0.logprobs.refusal", "usage.prompt_tokens_details.audio_tokens", "usage.prompt_tokens_details.image_tokens",
		"usage.prompt_tokens_details.text_tokens", "usage.completion_tokens_details.audio_tokens", "usage.completion_tokens_details.text_tokens",
		"usage.completion_tokens_details.accepted_prediction_tokens", "usage.completion_tokens_details.rejected_prediction_tokens",
	}},
	{why: "the API has no place for it", paths: []string{"created", "choices.0.logprobs"}, only: dialect.MessagesPath},
}

func isUnsaid(api, path string) bool {
	for _, group := range unsaid {
		for _, listed := range group.paths {
			if strings.HasPrefix(path+".", listed+".") && (group.only == "" || group.only == api) {
				return true
			}
		}
	}
	return false
}

// leaves calls found with the path of each scalar in an SDK's type, and a value for it.
func leaves(path string, sdk reflect.Type, found func(path string, value any)) {
	switch sdk.Kind() {
	case reflect.Struct:
		members, _ := sdkMembers(sdk)
		for name, field := range members {
			leaves(strings.TrimPrefix(path+"."+name, "."), field.Type, found)
		}
	case reflect.Slice:
		leaves(path+".0", sdk.Elem(), found)
	case reflect.String:
		found(path, `{"other":1}`)
	default:
		found(path, 3)
	}
}

func TestEveryFieldOfAChunkIsCarriedOrListed(t *testing.T) {
	const chunk = `{"id":"a","choices":[{"finish_reason":"stop","logprobs":{"content":[{"token":"a"}]},
		"delta":{"content":"a","tool_calls":[{"index":0,"id":"c","function":{"name":"f","arguments":"{}"}}]}}],"usage":{"prompt_tokens":9}}`
	for _, api := range apis {
		translate := func(chunk string) string {
			return string(dialect.For(api).Lines(nil, asStream(strings.ReplaceAll(chunk, "\n", ""))))
		}
		tried := 0
		leaves("", reflect.TypeFor[openai.ChatCompletionChunk](), func(path string, value any) {
			changed, _ := sjson.Set(chunk, path, value)
			assert.Equal(t, isUnsaid(api, path), translate(changed) == translate(chunk), "%s in %s", path, api)
			tried++
		})
		assert.Greater(t, tried, 40)
	}
}
