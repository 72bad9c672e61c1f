package dialect

import (
	"bytes"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Lines appends the translation of whole lines of a router's stream, in which each event's data is one line.
func (t *Translator) Lines(out, lines []byte) []byte {
	for line := range bytes.Lines(lines) {
		if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData {
			out = append(out, t.event(bytes.TrimSpace(data))...)
		} else if string(line) == chat.Heartbeat {
			out = append(out, line...)
		}
	}
	return out
}
