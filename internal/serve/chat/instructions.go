package chat

import (
	"slices"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// Many chat templates take one system message, at the start. They skip or reject any other, and any developer message.
// So the instructions that open a conversation become that one message, and a later one is marked up in a user's turn.
// It stays in its place: moved to the start, it would make the engine read the whole conversation again.
const (
	instructionOpens  = "<system>"
	instructionCloses = "</system>"
)

// withPlainMessages returns a body whose messages every template shows to its model, and updates top to match.
func withPlainMessages(body []byte, top Fields) []byte {
	messages := top["messages"]
	w := messageWriter{out: make([]byte, 0, len(body)+256)}
	w.out = append(w.out, body[:messages.Index+len("[")]...)
	ordered, _ := withResultsInOrder(messages)
	for _, message := range ordered {
		w.add(message)
	}
	w.placeInstructions()
	w.endTurn()
	w.out[len(w.out)-1] = ']'
	top["messages"] = view(w.out[messages.Index:])
	return append(w.out, body[messages.Index+len(messages.Raw):]...)
}

func needsRewriting(o *outline) bool {
	messages, hasResults, cutIDs := o.member("messages"), false, false
	for index, message := range messages.ForEach {
		role := message.Get("role").Str
		switch {
		case role == "tool":
			hasResults, cutIDs = true, cutIDs || mayBeCut(message.Get("tool_call_id"))
		case role == "developer", role == "system" && index.Num > 0:
			if isBare(message) {
				return true
			}
		case role == "assistant" && onlyRefuses(message):
			return true
		}
	}
	if !hasResults {
		return false
	}
	if cutIDs {
		messages = o.expand(messages)
	}
	_, misplaced := withResultsInOrder(messages)
	return misplaced
}

// isBare reports whether a message has only members that text can stand for. Any other is for the engine to read.
func isBare(message gjson.Result) bool {
	for key, value := range message.ForEach {
		if given(value) && !slices.Contains([]string{"role", "content", "name", "cache_control"}, key.Str) {
			return false
		}
	}
	return true
}

// onlyRefuses reports whether all that a message says is in its refusal, which templates do not read.
func onlyRefuses(message gjson.Result) bool {
	return message.Get("refusal").Str != "" && !filled(message.Get("content"))
}

// messageWriter writes each message with a comma after it.
type messageWriter struct {
	out []byte
	// The latest turn waits here while instructions may still join it. asItCame is its JSON, until one does.
	role     string
	content  Content
	asItCame string
	// instructions wait for the end of any tool results, which must follow their calls.
	instructions Content
}

func (w *messageWriter) add(message gjson.Result) {
	role := message.Get("role").Str
	instructs := (role == "system" || role == "developer") && isBare(message)
	switch {
	case instructs && (w.role == "" || w.role == "system"):
		w.role, w.content = "system", append(w.content, signed(message)...)
	case instructs:
		w.instructions = append(w.instructions, signed(message)...)
	case role == "user" && isBare(message) && !given(message.Get("name")):
		w.addUser(message)
	default:
		if role != "tool" {
			w.placeInstructions()
		}
		w.endTurn()
		w.role, w.asItCame = "other", message.Raw
		if role == "assistant" && onlyRefuses(message) {
			w.asItCame, _ = sjson.SetRaw(message.Raw, "content", message.Get("refusal").Raw) // the path is well formed
		}
	}
}

// addUser joins a user's message to the instructions before it, since some templates insist that roles alternate.
func (w *messageWriter) addUser(message gjson.Result) {
	if len(w.instructions) == 0 {
		w.endTurn()
		w.role, w.asItCame = "user", message.Raw
	}
	w.placeInstructions()
	if w.asItCame == "" {
		w.content = append(w.content, readContent(message.Get("content"))...)
	}
}

func (w *messageWriter) placeInstructions() {
	if len(w.instructions) == 0 {
		return
	}
	if w.role != "user" {
		w.endTurn()
	}
	if w.asItCame != "" {
		w.content = readContent(gjson.Get(w.asItCame, "content"))
	}
	w.content = append(w.content, Part{Text: instructionOpens})
	w.content = append(w.content, w.instructions...)
	w.content = append(w.content, Part{Text: instructionCloses})
	w.role, w.asItCame, w.instructions = "user", "", nil
}

func (w *messageWriter) endTurn() {
	switch {
	case w.asItCame != "":
		w.out = append(w.out, w.asItCame...)
		w.out = append(w.out, ',')
	case w.role != "":
		w.out = append(w.out, `{"role":"`+w.role+`","content":`...)
		w.out = append(w.content.AppendJSON(w.out), "},"...)
	}
	w.role, w.content, w.asItCame = "", nil, ""
}

// signed is a message's content, after its author's name if it has one.
func signed(message gjson.Result) Content {
	content := readContent(message.Get("content"))
	if name := Escaped(message.Get("name")); name != "" {
		return slices.Insert(content, 0, Part{Text: name + ":"})
	}
	return content
}
