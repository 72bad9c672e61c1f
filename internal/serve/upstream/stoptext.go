package upstream

import (
	"errors"
	"io"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// stopText keeps back an event of llama.cpp's that may be the text before a stop string, until the answer has gone on or has its
// closing count. That event's count has the string's tokens too, so if the stream broke there, another engine would count them again.
type stopText struct {
	tokens int64
	// held are that event and its finish. due are given first.
	held, due [][]byte
}

func (t *stopText) next(read func() ([]byte, error)) ([]byte, error) {
	for len(t.due) == 0 {
		data, err := read()
		if done := errors.Is(err, io.EOF) && !errors.Is(err, chat.ErrNoDone); done && len(t.held) > 0 {
			t.due, t.held = t.held, nil
			break
		}
		if err != nil {
			return nil, err
		}
		event := gjson.ParseBytes(data)
		finishes := event.Get("choices.0.finish_reason").Str != ""
		switch doubted := t.skipsTokens(event); {
		case finishes && len(t.held) == 1:
			t.held = append(t.held, slices.Clone(data))
		case doubted && !finishes:
			t.due, t.held = t.held, [][]byte{slices.Clone(data)}
		case len(t.held) > 0:
			t.due, t.held = t.held, nil
			t.due = append(t.due, slices.Clone(data))
		default:
			return data, nil
		}
	}
	data := t.due[0]
	t.due = t.due[1:]
	return data, nil
}

// skipsTokens reports whether an event has text of the first choice, and counts several more tokens than the last such.
func (t *stopText) skipsTokens(event gjson.Result) bool {
	choice, before := event.Get("choices.0"), t.tokens
	if choice.Get("index").Int() != 0 || choice.Get("delta.content").Str+choice.Get("text").Str == "" {
		return false
	}
	t.tokens = event.Get("timings.predicted_n").Int()
	return t.tokens > before+1
}
