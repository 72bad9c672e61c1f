package chat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAnswerThatLacksItsReasoningIsReplayedOnlyToClientsThatHaveIt(t *testing.T) {
	for _, fields := range []string{streamed, streamed + `,"logprobs":true`} {
		request, whole := parse(t, body(fields)), &client{t: t}
		whole.feed(start(t, request, chat.Progress{}), role, thought("x "), thought("y "), text("a"))
		from, problem := chat.ParseProgress(whole.ids[len(whole.ids)-1], "a")
		require.Nil(t, problem)
		second := start(t, request, from)
		whole.finish(second, role, text("b"))
		for had := range len(whole.events) {
			c := whole.upTo(had)
			out, err := second.Replay(c.progress())
			if c.reasoning() != "x y " {
				require.ErrorIs(t, err, chat.ErrDiverged, "after %d events", had)
				continue
			}
			c.take(out, err)
			assert.Equal(t, "x y ", c.reasoning())
			assert.Equal(t, chat.Done, c.events[len(c.events)-1])
		}
	}
}

func TestReasoningThatFollowsTextIsCarriedToTheNextRun(t *testing.T) {
	script := []string{role, text(`\n`), thought("x "), thought("世 "), text("a"), thought("z"), text("b")}
	for inPiece := 1; inPiece <= len(script); inPiece++ {
		answer, c := start(t, parse(t, body(streamed)), chat.Progress{}), &client{t: t}
		var carried, mark []byte
		for chunks := range slices.Chunk(script, inPiece) {
			var piece chat.Output
			for _, chunk := range chunks {
				out, err := answer.Feed([]byte(chunk))
				c.take(out, err)
				piece = chat.Output{Bytes: append(piece.Bytes, out.Bytes...), Text: append(piece.Text, out.Text...), Mark: slices.Clone(out.Mark)}
			}
			carried, mark = chat.AppendText(carried, mark, piece), piece.Mark
			assert.Equal(t, c.progress().Text, string(carried), "%d events in a piece", inPiece)
		}
		assert.Equal(t, "x 世 z\nab", string(carried))
	}
}
