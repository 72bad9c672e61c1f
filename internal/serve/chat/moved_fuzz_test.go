package chat_test

import (
	"cmp"
	"io"
	"testing"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A client chooses its request's members, its event id and the text that it says it has. An engine chooses the rest.
func FuzzAMovedAnswerNeverPanics(f *testing.F) {
	const origin = ".IkEiIDEgc21hbGwgIm9yZy9tb2RlbCA4QiIgInIxIiAz" // with 3 tokens of prompt
	for _, members := range []string{"", offersTool, stops + sampled, `,"n":2,"logprobs":true`, `,"presence_penalty":1,"frequency_penalty":1`} {
		for kind := range uint8(4) {
			f.Add(members, "e1t.1.1.3251651376"+origin, "a", counted(text("b"), 4, 1), tokenized(1), kind)
			f.Add(members, "e1t.3.1.3251651376"+origin+".2.0.0.2.1.1.5.6.7._t0-1_r9-0", "hma", callOf("Ann"), counted(thought("b"), 4, 1), kind)
			f.Add(members, "", "", counted(text(openCall), 3, 2), `{"choices":[{"index":0,"token_ids":[1,2],"delta":{"tool_calls":[{"index":9}]}}]}`, kind)
		}
	}
	f.Fuzz(func(_ *testing.T, members, mark, received, first, second string, kind uint8) {
		request, rejection := chat.Parse([]byte(body(streamed + members)))
		from, problem := chat.ParseProgress(mark, received)
		if rejection != nil || problem != nil {
			return
		}
		with := settings
		if with.Tokenizes = kind&1 != 0; kind&2 != 0 {
			with = (&vllm{tags: []string{"<|im_end|>"}}).settings()
		}
		request.ScopeNames("key")
		answer, problem := chat.NewAnswer(request, with, from)
		if problem != nil {
			return
		}
		sent, sentMark := []byte(from.Text), []byte(mark)
		for next, calls := answer.EngineBody(), 0; next != nil && calls < 8; calls++ {
			var cause error
			for _, event := range trimmed(answer, []string{first, second, delta(0, "", "stop")}[calls%2:]) {
				var out chat.Output
				if out, cause = answer.Feed([]byte(event)); cause != nil {
					break
				}
				if len(out.Mark) > 0 {
					sent, sentMark = chat.AppendText(sent, sentMark, out), append(sentMark[:0], out.Mark...)
				}
			}
			next, _ = answer.Next(cmp.Or(cause, io.EOF))
		}
		_, _ = answer.End()
		_, _ = answer.Replay(from)
		answer.ReplayPart(from.Position)
	})
}
