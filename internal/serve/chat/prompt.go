package chat

import (
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// Ebbgate has no tokenizer, so it estimates a prompt's length.
const (
	// BytesPerToken applies to message text, tool calls and tool definitions.
	BytesPerToken = 4
	// MediaPartTokens is charged for an image, sound or file, whatever its encoded size.
	MediaPartTokens = 1024
)

// mostTurns is more than the examples that open most prompts.
const mostTurns = 64

// prompt is what placement and recovery need to know of the messages.
type prompt struct {
	size
	lastAnswerBytes int
	system          uint64
	conversation    uint64
	turns           []uint64
	returning       bool
	chain           prefix.Chain
	// extendable is whether a partial answer can be put after the messages.
	extendable bool
	prefilled  bool
}

// size is how much a prompt, or a part of one, holds.
type size struct {
	bytes, mediaParts int
	// linked is set if the engine is to download any of the media.
	linked bool
	// namesMedia is set if a part may give its media a name at the engine: see namespace.go.
	namesMedia bool
}

func (s *size) add(more size) {
	s.bytes, s.mediaParts, s.linked = s.bytes+more.bytes, s.mediaParts+more.mediaParts, s.linked || more.linked
	s.namesMedia = s.namesMedia || more.namesMedia
}

func (s size) tokens() int {
	return max(1, (s.bytes+BytesPerToken-1)/BytesPerToken+s.mediaParts*MediaPartTokens)
}

func readPrompt(top Fields, o *outline) (prompt, *Error) {
	read := prompt{size: size{bytes: len(top["tools"].Raw) + len(top["documents"].Raw)}}
	// Later turns only append, so the messages up to the user's first name the conversation.
	opening := xxhash.New()
	chain, toolBytes := newChainer(top), read.bytes
	var last message
	for _, value := range o.member("messages").ForEach {
		last = readMessage(o, value, chain)
		read.add(last.size)
		// Templates put tools before or after the first message. Counted after it, they never make a match too long.
		chain.skip(toolBytes)
		toolBytes = 0
		if last.role == "assistant" {
			read.lastAnswerBytes = last.bytes
		}
		read.returning = read.returning || len(read.turns) > 0 && last.role == "assistant"
		read.hashTurn(o, opening, &last)
	}
	if last.role == "" {
		return read, Invalid("messages", "messages must hold at least one message")
	}
	read.chain = chain.chain
	if session := top["session_id"].Str; session != "" {
		read.conversation, read.turns, read.returning = xxhash.Sum64String(session), nil, true
	} else {
		read.separate(nameHash(top["prompt_cache_key"].Str))
	}
	opens := top["add_generation_prompt"].Type != gjson.False
	read.prefilled = last.role == "assistant"
	if read.prefilled {
		read.extendable = last.content.Type == gjson.String && !top["echo"].Bool() && (opens || top["continue_final_message"].Bool())
	} else {
		read.extendable = opens && !top["continue_final_message"].Bool()
	}
	return read, nil
}

// separate keeps apart conversations that open alike under different values of prompt_cache_key. That field names a prefix
// which any number of conversations may share, so it neither makes two requests one conversation nor shows that one has returned.
func (p *prompt) separate(cacheKeyHash uint64) {
	p.conversation ^= cacheKeyHash
	for turn := range p.turns {
		p.turns[turn] ^= cacheKeyHash
	}
}

// hashTurn adds a message to the hashes that name the conversation. Clients move their marks for caching from turn to turn, so those are left out.
func (p *prompt) hashTurn(o *outline, opening *xxhash.Digest, m *message) {
	if len(p.turns) == mostTurns {
		return
	}
	_, _ = opening.WriteString(o.text(m.content)) // a hash cannot fail
	if m.content.IsArray() {
		for _, part := range m.content.ForEach {
			for key, member := range part.ForEach {
				if key.Str != "type" && key.Str != "cache_control" {
					_, _ = opening.WriteString(o.string(member))
				}
			}
		}
	}
	if len(p.turns) == 0 {
		if p.conversation = opening.Sum64(); m.role == "system" || m.role == "developer" {
			p.system = p.conversation
		}
	}
	if m.role == "user" {
		p.turns = append(p.turns, opening.Sum64())
	}
}

type message struct {
	role    string
	content gjson.Result
	size
}

func readMessage(o *outline, value gjson.Result, chain *chainer) (read message) {
	for key, member := range value.ForEach {
		switch key.Str {
		case "role":
			read.role = member.Str
		case "content":
			read.content = member
			read.add(contentSize(o, member, chain))
		case "tool_calls", "reasoning", "reasoning_content":
			if filled(member) {
				read.bytes += len(o.raw(member))
				chain.text(o.raw(member))
			}
		}
	}
	chain.mark(read.role)
	return read
}

// isLink reports whether a URL, or an object that has one, leads outside the request.
func isLink(o *outline, value gjson.Result) bool {
	if !value.IsObject() {
		return !strings.HasPrefix(o.raw(value), `"data:`)
	}
	for key, member := range value.ForEach {
		if key.Str == "url" && isLink(o, member) {
			return true
		}
	}
	return false
}

func contentSize(o *outline, content gjson.Result, chain *chainer) (total size) {
	addText := func(value gjson.Result) {
		text := o.text(value)
		total.bytes += len(text)
		chain.text(text)
	}
	addText(content)
	if !content.IsArray() {
		return total
	}
	for _, part := range content.ForEach {
		addText(part)
		for key, member := range part.ForEach {
			total.namesMedia = total.namesMedia || key.Str == mediaIDField || strings.HasSuffix(key.Str, "_url")
			switch key.Str {
			case "text", "refusal":
				addText(member)
			case "image_url", "input_audio", "audio_url", "video_url", "image_embeds", "file":
				total.mediaParts++
				total.linked = total.linked || strings.HasSuffix(key.Str, "_url") && isLink(o, member)
				chain.mark(o.raw(member))
				chain.skip(MediaPartTokens * BytesPerToken)
			}
		}
	}
	return total
}
