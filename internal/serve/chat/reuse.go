package chat

// Span is the bytes From:To of a request's Body.
type Span struct{ From, To int }

// Bytes is the span's length.
func (s Span) Bytes() int { return s.To - s.From }

// Reuse has the parts of a chat request that other turns of its conversation are likely to have too, byte for byte. Any may be empty.
type Reuse struct {
	// Messages is the list up to the end of its last message, which is how the next turn's will begin.
	Messages Span
	// Earlier is the start of that, up to the assistant's last reply. It was the last turn's Messages.
	Earlier Span
	Tools   Span
}

// Reuse reads the body again.
func (r *Request) Reuse() (reuse Reuse) {
	if r.Endpoint != Chat {
		return reuse
	}
	o := newOutline(r.Body)
	defer o.release()
	messages := o.member("messages")
	from, replying := o.fullAt(messages.Index), false
	for _, message := range messages.ForEach {
		isReply := message.Get("role").Str == "assistant"
		if isReply && !replying {
			reuse.Earlier = reuse.Messages
		}
		reuse.Messages, replying = Span{from, o.fullAt(message.Index + len(message.Raw))}, isReply
	}
	if tools := o.member("tools"); tools.Exists() {
		reuse.Tools = Span{o.fullAt(tools.Index), o.fullAt(tools.Index + len(tools.Raw))}
	}
	return reuse
}
