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
