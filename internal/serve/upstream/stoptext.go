package upstream

import (
	"slices"

	"github.com/tidwall/gjson"
)

// stopText keeps back an event of llama.cpp's that may be the text before a stop string, until the next has come. Its count has
// the string's tokens too. If the stream broke before the finish, another engine would make and count those again.
type stopText struct {
	tokens int64
	// held waits for another event, and after is that one.
	held, after []byte
}

func (t *stopText) next(read func() ([]byte, error)) ([]byte, error) {
	for {
		data := t.after
		t.after = nil
		if data == nil {
			var err error
			if data, err = read(); err != nil {
				return nil, err
			}
		}
		if held := t.held; held != nil {
			t.held, t.after = nil, slices.Clone(data)
			return held, nil
		}
		if !t.mayEndAtStop(gjson.ParseBytes(data)) {
			return data, nil
		}
		t.held = slices.Clone(data)
	}
}

func (t *stopText) mayEndAtStop(event gjson.Result) bool {
	choice, before := event.Get("choices.0"), t.tokens
	if choice.Get("index").Int() != 0 || choice.Get("delta.content").Str+choice.Get("text").Str == "" {
		return false
	}
	t.tokens = event.Get("timings.predicted_n").Int()
	return t.tokens > before+1 && choice.Get("finish_reason").Str == ""
}
