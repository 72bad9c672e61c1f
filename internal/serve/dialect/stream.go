package dialect

import (
	"bytes"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/contain"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const (
	// heartbeatGap spaces the comment lines of a stream whose chunks give no events, as while thinking is hidden.
	heartbeatGap = 500 * time.Millisecond
	// keepAliveGap spaces the events of a quiet stream. Codex's idle timer, for one, takes no notice of comment lines.
	keepAliveGap = 10 * time.Second
)

// Lines appends the translation of whole lines of a router's stream, in which each event's data is one line.
func (t *Translator) Lines(out, lines []byte) []byte {
	r := &t.reply
	r.out = out
	for line := range bytes.Lines(lines) {
		if t.metBug {
			break
		}
		data, isData := bytes.CutPrefix(line, []byte("data: "))
		if isData {
			t.event(bytes.TrimSpace(data))
		} else if string(line) == chat.Heartbeat {
			t.heartbeat()
		}
	}
	out, r.out = r.out, nil
	return out
}

func (t *Translator) event(data []byte) {
	r := &t.reply
	before := len(r.out)
	if err := t.take(data); err != nil {
		t.dialect.fail(r, err)
	}
	switch {
	case len(r.out) != before: // it is shorter after a spill
		t.quietSince = time.Time{}
	case t.quietSince.IsZero():
		t.quietSince, t.beatAt = time.Now(), time.Now()
	case time.Since(t.beatAt) >= heartbeatGap:
		t.heartbeat()
	}
}

// take returns the error that ends the stream, if there is one.
func (t *Translator) take(data []byte) (failure *chat.Error) {
	defer contain.Panic(func() { failure, t.metBug = chat.Bug(), true })
	r := &t.reply
	if string(data) == chat.Done {
		return r.finish(t.dialect)
	}
	reasoning, text := t.repeats.Read(data)
	if reasoning != "" || text != "" {
		r.add(t.dialect, reasoningBlock, reasoning, nil)
		r.add(t.dialect, textBlock, text, nil)
		return nil
	}
	if failed := r.take(t.dialect, gjson.ParseBytes(data), "delta"); failed {
		return chat.ParseError(0, data)
	}
	return nil
}

func (t *Translator) heartbeat() {
	r := &t.reply
	t.beatAt = time.Now()
	if r.heard {
		r.begin(t.dialect)
	}
	if t.quietSince.IsZero() {
		t.quietSince = t.beatAt
	}
	if t.beatAt.Sub(t.quietSince) >= keepAliveGap {
		t.quietSince = t.beatAt
		t.dialect.keepAlive(r)
	}
	r.out = append(r.out, chat.Heartbeat...)
}
