package chat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

func TestChainsAgreeAsFarAsAnEngineCouldReuseThePrompt(t *testing.T) {
	say := func(role, word string) string {
		return fmt.Sprintf(`{"role":%q,"content":%q}`, role, strings.Repeat(word, 1000))
	}
	ask := func(settings string, messages ...string) string {
		return `{"model":"large",` + settings + `"messages":[` + strings.Join(messages, ",") + `]}`
	}
	picture := func(data string) string {
		return `{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:` + data + `"}}]}`
	}
	system, user, answer := say("system", "rule"), say("user", "tide"), say("assistant", "ebbs")
	parts := fmt.Sprintf(`{"role":"user","content":[{"type":"text","text":%q}]}`, strings.Repeat("tide", 1000))
	const tools = `"tools":[{"type":"function","function":{"name":"a"}}],`
	first := ask(tools, system, user, picture("a"))
	for name, c := range map[string]struct {
		second string
		tokens int
	}{
		"the next turn":         {ask(tools, system, user, picture("a"), answer, user), 3024},
		"content in parts":      {ask(tools, system, parts, picture("a")), 3024},
		"another picture":       {ask(tools, system, user, picture("b")), 2000},
		"another question":      {ask(tools, system, say("user", "moon"), picture("a")), 1000},
		"other tools":           {ask(`"tools":[{"type":"function","function":{"name":"b"}}],`, system, user, picture("a")), 0},
		"a salt":                {ask(tools+`"cache_salt":"x",`, system, user, picture("a")), 0},
		"another system prompt": {ask(tools, say("system", "code"), user, picture("a")), 0},
	} {
		one, other := parse(t, first).Chain, parse(t, c.second).Chain
		blocks := 0
		for blocks < min(len(one), len(other)) && one[blocks] == other[blocks] {
			blocks++
		}
		assert.Equal(t, prefix.Blocks(c.tokens), blocks, name)
		assert.Len(t, other, prefix.Blocks(parse(t, c.second).PromptTokens), name)
	}
}
