package chat_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

func listOf(item string, count int) string {
	return "[" + strings.Repeat(item+",", count-1) + item + "]"
}

func TestARequestsListItemsAreLimited(t *testing.T) {
	parts := func(count int) string { return `{"role":"developer","content":` + listOf("0", count) + `}` }
	parse(t, withMessages(parts(chat.MaxItems-1)))
	for name, text := range map[string]string{
		"one list":       withMessages(parts(chat.MaxItems)),
		"lists together": withMessages(parts(chat.MaxItems/2) + "," + parts(chat.MaxItems/2)),
		"stop strings":   body(`,"stop":` + listOf(`"a"`, chat.MaxItems)),
		"a tool result":  withMessages(`{"role":"user","content":[{"content":` + listOf("{}", chat.MaxItems) + `}]}`),
		"a document":     withMessages(`{"role":"user","content":[{"source":{"content":` + listOf("{}", chat.MaxItems) + `}}]}`),
		"turns as input": `{"input":` + listOf("{}", chat.MaxItems+1) + `}`,
	} {
		_, asChat := chat.Parse([]byte(text))
		_, asDocument := chat.ReadDocument([]byte(text), &fields.Any)
		for _, err := range []*chat.Error{asChat, asDocument} {
			require.NotNil(t, err, name)
			assert.Equal(t, http.StatusRequestEntityTooLarge, err.Status, name)
			assert.Contains(t, err.Message, "100000 items", name)
		}
	}
}

func TestTokenIDsAndCommasInTextAreNoItems(t *testing.T) {
	parse(t, withMessages(`{"role":"user","content":"`+listOf("0", 2*chat.MaxItems)+`"}`))
	_, err := chat.Embeddings.Parse([]byte(`{"model":"large","input":` + listOf(listOf("7", 1000), 500) + `}`))
	assert.Nil(t, err)
	_, err = chat.Completions.Parse([]byte(`{"model":"large","prompt":` + listOf("7", 2*chat.MaxItems) + `}`))
	assert.Nil(t, err)
}

func TestOnlyTrueItemsAreCharged(t *testing.T) {
	many := listOf("7", chat.MaxItems)
	for name, text := range map[string]string{
		"token ids":      `{"input":` + listOf(listOf("12345", 500), 200) + `}`,
		"commas in text": withMessages(`{"role":"user","content":"` + many + `"}`),
		"broken JSON":    `{"input":` + many[:len(many)-1] + `,"`,
	} {
		assert.Less(t, chat.ItemBytes([]byte(text)), 1<<20, name)
	}
	assert.Greater(t, chat.ItemBytes([]byte(withMessages(`{"role":"user","content":`+many+`}`))), 40<<20)
}

func TestAnEnginesListsOfTokenIDsAreNoItems(t *testing.T) {
	for name, item := range map[string]string{"stop_token_ids": "7", "token_ids_logprob": "7", "logit_bias": "[7,false]"} {
		_, err := chat.Parse([]byte(body(`,"` + name + `":` + listOf(item, 125_000))))
		assert.Nil(t, err, name)
	}
}

func TestBlocksInsideOtherBlocksAreItems(t *testing.T) {
	inDocument := `{"role":"user","content":[{"content":[{"source":{"content":` + listOf("{}", chat.MaxItems) + `}}]}]}`
	inArguments := `{"role":"assistant","content":[{"input":{"content":` + listOf("0", chat.MaxItems) + `}}]}`
	_, err := chat.ReadDocument([]byte(withMessages(inArguments)), &fields.Any)
	assert.Nil(t, err, "no reader goes into a call's arguments")
	_, err = chat.ReadDocument([]byte(withMessages(inDocument)), &fields.Any)
	require.NotNil(t, err)
	assert.Equal(t, http.StatusRequestEntityTooLarge, err.Status)
}
