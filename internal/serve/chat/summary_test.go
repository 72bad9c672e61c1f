package chat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAGateMakesTheSameOfASummaryAsOfTheMessages(t *testing.T) {
	long := `{"role":"user","content":"` + strings.Repeat(`a \"long\" line\n`, 1000) + `"}`
	atGate := func(r *chat.Request, err *chat.Error) []any {
		require.Nil(t, err)
		answer, _ := chat.NewAnswer(r, settings, chat.Progress{})
		c := &client{t: t}
		c.take(answer.Feed([]byte(text("So"))))
		facts := []any{string(r.Body), r.PromptTokens, r.MediaTokens, r.Continuable, r.MayPause, r.CanHandOver(), string(answer.EngineBody())}
		if moved, _ := chat.NewAnswer(r, settings, c.progress()); moved != nil {
			facts = append(facts, string(moved.EngineBody()))
		}
		return facts
	}
	for _, messages := range []string{
		long,
		long + `,{"role":"assistant","content":"Well,"}`,
		long + `,{"role":"assistant","content":[{"type":"text","text":"Well,"}]}`,
		long + `,{"role":"user","content":[{"type":"image_url","image_url":{"url":"https://images.example/a.png"}}]}`,
		`{"role":"developer","content":"Be brief."},` + long,
	} {
		for _, members := range []string{"", `,"ebbgate_received":"So"`, `,"add_generation_prompt":false`, offersTool} {
			first := parse(t, `{"model":"m"`+members+`, "messages" : [`+messages+`]`+streamed+stops+`}`)
			require.NotNil(t, first.Summary)
			assert.Equal(t, atGate(chat.Parse(first.Body)), atGate(chat.Chat.ParseAgain(first.Body, first.Summary)))
		}
	}
}
