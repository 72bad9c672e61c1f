package dialect

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// conversation is a list of chat messages, built from another API's. Its strings are escaped, as in a chat.Part.
type conversation struct {
	turns []turn
	// forUserTurn has the parts of tool results that templates show only in a user's turn. It is added after the last result.
	forUserTurn       chat.Content
	callsByID         map[string]callsOfID
	lastAssistantTurn int
	// labels has those of long ids, and idsByStart counts the ids that begin alike.
	labels     map[string]string
	idsByStart map[string]int
}

// callsOfID are the calls with one id in the last turn that has any. Some engines give several calls the same.
type callsOfID struct{ turn, unanswered int }

// turn is one chat message. The other APIs may give it in several pieces.
type turn struct {
	role    string
	content chat.Content
	// emptyParts at the start of content are known to say nothing.
	emptyParts int
	// callID is the call that a tool's turn answers.
	callID    string
	reasoning chat.Content
	// calls are the JSON of the assistant's tool calls.
	calls []string
}

// turn returns the last turn if it has the role, and otherwise a new one. Some templates insist that roles alternate.
func (c *conversation) turn(role string) *turn {
	if len(c.forUserTurn) > 0 {
		c.turns = append(c.turns, turn{role: "user", content: c.forUserTurn})
		c.forUserTurn = nil
	}
	if c.lastRole() != role {
		c.turns = append(c.turns, turn{role: role})
	}
	if role == "assistant" {
		c.lastAssistantTurn = len(c.turns) - 1
	}
	return &c.turns[len(c.turns)-1]
}

func (c *conversation) lastRole() string {
	if len(c.turns) == 0 {
		return ""
	}
	return c.turns[len(c.turns)-1].role
}

func (c *conversation) say(role string, content chat.Content) {
	turn := c.turn(role)
	turn.content = append(turn.content, content...)
}

func (c *conversation) think(reasoning chat.Content) {
	if len(reasoning) > 0 {
		turn := c.turn("assistant")
		turn.reasoning = append(turn.reasoning, reasoning...)
	}
}

// call adds a tool call. arguments is the text of a JSON object.
func (c *conversation) call(id, function, arguments string) {
	turn := c.turn("assistant")
	if c.callsByID == nil {
		c.callsByID = map[string]callsOfID{}
	}
	c.label(id) // labels are numbered in the order of the calls
	same := c.callsByID[id]
	if same.turn != c.lastAssistantTurn {
		same = callsOfID{turn: c.lastAssistantTurn}
	}
	same.unanswered++
	c.callsByID[id] = same
	called := members("name", quote(function), "arguments", quote(arguments))
	turn.calls = append(turn.calls, members("id", `"`+id+`"`, "type", `"function"`, "function", called))
}

// statusNotes open a tool's result by its status, for which chat has no field.
var statusNotes = map[string]string{
	"": "", "completed": "", "complete": "", "success": "", "succeeded": "", "ok": "", "done": "",
	"failed": callFailed, "failure": callFailed, "error": callFailed,
	"incomplete": "The tool did not finish, so this result is not whole.",
	"running":    stillRunning, "in_progress": stillRunning,
}

// statusNote passes on a word that it does not know, since clients make up their own.
func statusNote(status string) string {
	if note, known := statusNotes[strings.ToLower(status)]; known {
		return note
	}
	return "The status of the tool call is: " + escape(status)
}

const (
	callFailed    = "Error: the tool call failed."
	stillRunning  = "The tool is still running, and more of its result will follow."
	attachedLater = "is in the next message from the user.]"
)

// labelBytes bounds a call's id in a note. Each attachment gets two notes, and some clients keep kilobytes of state in an id.
const labelBytes = 64

// label is the start of a call's id, with a number if earlier ids began alike. Both are escaped.
func (c *conversation) label(callID string) string {
	if len(callID) <= labelBytes {
		return callID
	}
	if label, known := c.labels[callID]; known {
		return label
	}
	if c.labels == nil {
		c.labels, c.idsByStart = map[string]string{}, map[string]int{}
	}
	start := callID[:labelBytes]
	for !utf8.ValidString(start) || !gjson.Valid(`"`+start+`"`) { // the cut fell inside a character or an escape
		start = start[:len(start)-1]
	}
	label := escape(gjson.Parse(`"`+start+`"`).Str) + "..."
	if c.idsByStart[label]++; c.idsByStart[label] > 1 {
		label += " (" + strconv.Itoa(c.idsByStart[label]) + ")"
	}
	c.labels[callID] = label
	return label
}

func (c *conversation) result(callID string, content chat.Content, status string) {
	c.dropIfEmpty("user") // it would part the result from its call
	if note := statusNote(status); note != "" {
		content = append(text(note), content...)
	}
	label := c.label(callID)
	if asked, known := c.callsByID[callID]; known {
		c.callsByID[callID] = callsOfID{turn: asked.turn, unanswered: max(asked.unanswered-1, 0)}
		if asked.turn != c.lastAssistantTurn || asked.unanswered == 0 { // templates match results to the calls just before them, one each
			c.forUserTurn = append(append(c.forUserTurn, chat.Part{Text: "A later result of tool call " + label + ":"}), content...)
			return
		}
	}
	result := turn{role: "tool", callID: callID}
	for _, part := range content {
		if part.Other == "" {
			result.content = append(result.content, part)
			continue
		}
		result.content = append(result.content, chat.Part{Text: "[An attachment of this result, of tool call " + label + ", " + attachedLater})
		c.forUserTurn = append(c.forUserTurn, chat.Part{Text: "Attached to the result of tool call " + label + ":"}, part)
	}
	c.turns = append(c.turns, result)
}

// dropIfEmpty drops the last turn if it has the role and says nothing.
func (c *conversation) dropIfEmpty(role string) {
	if c.lastRole() != role {
		return
	}
	last := &c.turns[len(c.turns)-1]
	for last.emptyParts < len(last.content) && last.content[last.emptyParts] == (chat.Part{}) {
		last.emptyParts++
	}
	if last.emptyParts == len(last.content) && len(last.reasoning)+len(last.calls) == 0 {
		c.turns = c.turns[:len(c.turns)-1]
	}
}

// keepReasoning drops all reasoning but that of the last answers. An answer runs from one turn of the user's to the next.
func (c *conversation) keepReasoning(answers int) {
	for place := range slices.Backward(c.turns) {
		turn := &c.turns[place]
		if answers <= 0 {
			turn.reasoning = nil
		}
		if turn.role == "user" && place < len(c.turns)-1 && (place == 0 || c.turns[place-1].role != "tool") {
			answers--
		}
	}
}

func (c *conversation) appendJSON(out []byte) []byte {
	if len(c.forUserTurn) > 0 {
		c.turn("user")
	}
	out = append(out, '[')
	for place := range c.turns {
		if place > 0 {
			out = append(out, ',')
		}
		out = c.turns[place].appendJSON(out)
	}
	return append(out, ']')
}

func (t *turn) appendJSON(out []byte) []byte {
	out = appendAll(out, `{"role":"`, t.role, `",`)
	if t.role == "tool" {
		out = appendAll(out, `"tool_call_id":"`, t.callID, `",`)
	}
	out = t.content.AppendJSON(append(out, `"content":`...))
	if len(t.reasoning) > 0 { // the one name that vLLM, SGLang and llama.cpp all read
		out = t.reasoning.AppendJSON(append(out, `,"reasoning_content":`...))
	}
	if len(t.calls) > 0 {
		out = appendAll(out, `,"tool_calls":[`, strings.Join(t.calls, ","), "]")
	}
	return append(out, '}')
}

// text is content of one paragraph, which is already escaped.
func text(escaped string) chat.Content { return chat.Content{{Text: escaped}} }

// media is content of one part that is not text.
func media(kind, value string) chat.Content {
	return chat.Content{{Other: members("type", `"`+kind+`"`, kind, value)}}
}

// prose gathers the pieces of text in one message of the assistant's. They may be paragraphs, or a sentence split around a citation.
type prose struct {
	paragraphs chat.Content
	pieces     []string
	// runsOn is whether the next piece belongs to the last one's paragraph.
	runsOn bool
}

func (p *prose) add(piece string, cited bool) {
	if !p.runsOn && !cited && !strings.HasPrefix(piece, " ") && !strings.HasPrefix(piece, `\n`) {
		p.endParagraph()
	}
	p.pieces = append(p.pieces, piece)
	p.runsOn = cited || strings.HasSuffix(piece, " ") || strings.HasSuffix(piece, `\n`)
}

func (p *prose) endParagraph() {
	if len(p.pieces) > 0 {
		p.paragraphs = append(p.paragraphs, chat.Part{Text: strings.Join(p.pieces, "")})
	}
	p.pieces = p.pieces[:0]
}

func (p *prose) content() chat.Content {
	p.endParagraph()
	return p.paragraphs
}
