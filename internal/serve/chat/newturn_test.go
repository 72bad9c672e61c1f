package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestANewTurnIsOpenedOnAnEngineThatWouldContinue(t *testing.T) {
	request := parse(t, `{"model":"m","stream":true,"add_generation_prompt":true,"messages":[{"role":"assistant","content":"1"}]}`)
	for prefill, want := range map[bool]string{true: `["assistant","1"],["user",""]`, false: `["assistant","1"]`} {
		seam, c := chat.Seam{Text: true, Prefill: prefill}, &client{t: t}
		said := func(answer *chat.Answer) string {
			return gjson.GetBytes(answer.EngineBody(), "messages.#.[role,content]").Raw
		}
		first := startOn(t, seam, request, chat.Progress{})
		assert.Equal(t, `[`+want+`]`, said(first))
		c.feed(first, role, text("2"))
		assert.Equal(t, `[`+want+`,["assistant","2"]]`, said(startOn(t, seam, request, c.progress())))
	}
}
