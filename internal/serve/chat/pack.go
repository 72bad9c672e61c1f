package chat

import "fmt"

// Packed is a finished answer, with all that Replay needs, on its way from one gate to another.
type Packed struct {
	Endpoint                   Endpoint
	Stream, Detailed, EventIDs bool
	IncludeUsage, RunningUsage bool
	// HidesReasoning is set if its client must not get any. It then has none, since an earlier release would replay it.
	HidesReasoning       bool `cbor:",omitempty"`
	Origin               Origin
	Tokens, PromptTokens int
	// From and At are the marks of where its Events begin, and of its last event before the tail. Either may be empty.
	From, At                    []byte
	Head, Reasoning, Text, Body []byte
	Events, Tail                []PackedEvent
}

// PackedEvent is an event with its mark.
type PackedEvent struct{ Data, Mark []byte }

// Trim drops the request, and all else that a replay does not need, once the answer will be fed no more.
// It returns about how much memory the rest takes.
func (a *Answer) Trim() (bytes int) {
	r := a.request
	*a = Answer{
		request: &Request{
			Endpoint: r.Endpoint, Stream: r.Stream, detailed: r.detailed, hidesReasoning: r.hidesReasoning,
			IncludeUsage: r.IncludeUsage, runningUsage: r.runningUsage, PromptTokens: r.PromptTokens,
		},
		settings: Settings{EventIDs: a.settings.EventIDs, Handle: a.settings.Handle},
		from:     Progress{Origin: a.from.Origin, Position: a.from.Position},
		origin:   a.origin, head: a.head, encodedOrigin: a.encodedOrigin, body: a.body, ended: a.ended, sent: a.sent,
		tally: tally{tokensBefore: a.tokensBefore, tokensHere: a.tokensHere, enginePrompt: a.enginePrompt},
	}
	bytes = len(a.reasoning) + len(a.text) + len(a.body)
	for _, events := range [][]event{a.events, a.wordless, a.tail} {
		for _, event := range events {
			bytes += recordBytes + len(event.data)
		}
	}
	return bytes
}

// Pack is for an answer that has ended. The result shares its memory, which no longer changes.
func (a *Answer) Pack() *Packed {
	origin := a.origin.encode(Handle{})
	mark := func(at Position) []byte {
		if at.Stage == 0 {
			return nil
		}
		return appendMark(nil, at, origin)
	}
	pack := func(events []event) (packed []PackedEvent) {
		for _, event := range events {
			packed = append(packed, PackedEvent{Data: event.data, Mark: mark(event.at)})
		}
		return packed
	}
	packed := &Packed{
		HidesReasoning: a.request.hidesReasoning,
		Endpoint:       a.request.Endpoint, Stream: a.request.Stream, Detailed: a.request.detailed, EventIDs: a.settings.EventIDs,
		IncludeUsage: a.request.IncludeUsage, RunningUsage: a.request.runningUsage, PromptTokens: a.PromptTokens(),
		Origin: a.origin, Tokens: a.Tokens(), From: mark(a.eventsFrom()), At: mark(a.at),
		Head: a.head, Reasoning: a.reasoning, Text: a.text, Body: a.body, Events: pack(a.events), Tail: pack(a.tail[:a.released]),
	}
	if packed.HidesReasoning {
		packed.Reasoning = nil
	}
	return packed
}

// Bytes is about the size of the answer.
func (p *Packed) Bytes() int {
	bytes := len(p.Reasoning) + len(p.Text) + len(p.Body)
	for _, events := range [][]PackedEvent{p.Events, p.Tail} {
		for _, event := range events {
			bytes += len(event.Data) + len(event.Mark)
		}
	}
	return bytes
}

// Unpack returns an answer that can only be replayed.
func (p *Packed) Unpack() (a *Answer, err error) {
	position := func(mark []byte) Position {
		progress, problem := ParseProgress(string(mark), "")
		if problem != nil {
			err = fmt.Errorf("unpacking an answer: %w", problem)
		}
		return progress.Position
	}
	unpack := func(packed []PackedEvent) (events []event) {
		for _, one := range packed {
			events = append(events, event{data: one.Data, at: position(one.Mark)})
		}
		return events
	}
	a = &Answer{
		request: &Request{
			Endpoint: p.Endpoint, Stream: p.Stream, detailed: p.Detailed, hidesReasoning: p.HidesReasoning,
			IncludeUsage: p.IncludeUsage, runningUsage: p.RunningUsage, PromptTokens: p.PromptTokens,
		},
		settings: Settings{EventIDs: p.EventIDs},
		from:     Progress{Origin: p.Origin, Position: position(p.From)},
		origin:   p.Origin, head: p.Head, body: p.Body, ended: true,
		sent:  sent{reasoning: p.Reasoning, text: p.Text, at: position(p.At), events: unpack(p.Events), tail: unpack(p.Tail), released: len(p.Tail)},
		tally: tally{tokensBefore: p.Tokens},
	}
	return a, err
}
