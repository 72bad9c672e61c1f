package chat

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEverySpellingOfAMediaNameIsScoped(t *testing.T) {
	const call = `{"role":"assistant","tool_calls":[{"id":"1","function":{"name":"find","arguments":{"uuid":"kept"}}}]}`
	for _, name := range []string{`"uuid":"77777"`, `"\u0075uid":"77777"`, `"uuid":77777`, `"uuid":null,"uuid":"77777"`} {
		messages := `"messages":[` + call + `,{"role":"user","content":[{"image_url":{"url":"data:,"},` + name + `}]}]`
		for endpoint, members := range map[Endpoint]string{Chat: messages, Embeddings: `"input":"x",` + messages} {
			request, err := endpoint.Parse([]byte(`{"model":"large",` + members + `}`))
			require.Nil(t, err, name)
			request.ScopeNames("key")
			for _, sent := range []string{string(request.Body), request.field("messages").Raw} {
				assert.NotContains(t, sent, "77777")
				assert.Contains(t, sent, call)
			}
		}
	}
}

func TestAMediaNameIsScopedAtAGateThatHasOnlyASummary(t *testing.T) {
	long := `{"role":"user","content":"` + strings.Repeat("word ", 3000) + `"}`
	for part, names := range map[string]bool{
		`{"type":"text","text":"uuid"}`:                         false,
		`{"type":"image_embeds","\u0075uid":"77777"}`:           true,
		`{"image_url":{"url":"data:,","content_hash":"77777"}}`: true,
	} {
		routed, err := Parse([]byte(`{"model":"large","messages":[{"role":"user","content":[` + part + `]},` + long + `]}`))
		require.Nil(t, err)
		assert.Equal(t, !names, routed.Summary.NamesNoMedia, part)
		older := *routed.Summary
		older.NamesNoMedia = false
		for _, summary := range []*Summary{routed.Summary, &older} {
			request, err := Chat.ParseAgain(routed.Body, summary)
			require.Nil(t, err)
			request.ScopeNames("key")
			assert.NotContains(t, request.field("messages").Raw, "77777")
		}
	}
}

func TestAPromptIsExpectedToBeCachedOnlyForItsOwnNamespace(t *testing.T) {
	last := func(namespace Namespace) uint64 {
		request, err := Completions.Parse([]byte(`{"model":"large","prompt":"` + strings.Repeat("word", 100) + `"}`))
		require.Nil(t, err)
		request.ScopeChain(namespace)
		return request.Chain[len(request.Chain)-1]
	}
	first := last("alice")
	assert.Equal(t, first, last("alice"))
	assert.NotEqual(t, first, last("bob"))
}
