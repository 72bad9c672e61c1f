package chat

import (
	"cmp"
	"errors"
	"slices"
)

// ErrDiverged reports a client that holds events of some other run.
var ErrDiverged = errors.New("the client's events are not from this run of the answer")

// partBytes is about the most that ReplayPart gives at once.
const partBytes = 64 << 10

// Replay returns all that has been released and that a client at from lacks.
// Unlike Feed's, its Text is the whole text from the answer's start.
func (a *Answer) Replay(from Progress) (Output, error) {
	a.resetOutput()
	if from.Started() && from.ID != a.origin.ID {
		return Output{}, ErrDiverged
	}
	if !a.request.Stream {
		if a.ended {
			return Output{Bytes: a.body, Whole: true}, nil
		}
		return Output{}, nil
	}
	var err error
	missed := a.tail[:a.released]
	switch {
	case from.Started() && from.Stage != StageText:
		missed, err = after(missed, from.Position)
		if err == nil && a.ended && len(missed) == 0 {
			missed = a.tail[len(a.tail)-1:] // a client that has everything still needs an end
		}
	case !a.request.detailed:
		err = a.replayText(from.Position)
	default:
		missed, err = a.replayEvents(from.Position, slices.Concat(a.events, missed))
	}
	if err != nil {
		return Output{}, err
	}
	for _, event := range missed {
		a.emit(event.data, event.at)
	}
	out := a.out
	a.out = Output{} // it may be as large as the answer
	out.Text = slices.Concat(a.reasoning, a.text)
	return out, nil
}

// CanReplayPart reports whether ReplayPart has something for a client at from.
func (a *Answer) CanReplayPart(from Progress) bool {
	if from.Started() && from.ID != a.origin.ID {
		return false
	}
	events, more := a.nextPart(from.Position)
	return len(events) > 0 || !more
}

// ReplayPart returns the next few events that a client lacks, as Feed gave them, and whether it then lacks more.
func (a *Answer) ReplayPart(from Position) (out Output, more bool) {
	a.resetOutput()
	events, more := a.nextPart(from)
	for _, event := range events {
		if from.TextBytes == 0 { // as in sendText
			a.out.Text = append(a.out.Text, a.reasoning[from.ReasoningBytes:event.at.ReasoningBytes]...)
		}
		a.out.Text = append(a.out.Text, a.text[from.TextBytes:event.at.TextBytes]...)
		a.emit(event.data, event.at)
		from = event.at
	}
	out, a.out = a.out, Output{}
	return out, more
}

// TextTo is the whole text up to a point that ReplayPart began at or reached.
func (a *Answer) TextTo(at Position) []byte {
	return slices.Concat(a.reasoning[:at.ReasoningBytes], a.text[:at.TextBytes])
}

// nextPart returns about partBytes of the events after from. With none, and more to come, only Replay can go on.
func (a *Answer) nextPart(from Position) (events []event, more bool) {
	if !a.request.Stream || !a.request.detailed || from.Stage != 0 && from.Stage != StageText ||
		from.Restarts != a.at.Restarts || len(a.reasoning) != a.at.ReasoningBytes {
		return nil, true
	}
	near, _ := slices.BinarySearchFunc(a.events, from.TextBytes, func(e event, bytes int) int { return e.at.TextBytes - bytes })
	missed, err := after(a.events[near:], from)
	if from == a.eventsFrom() {
		missed = a.events
	} else if err != nil {
		return nil, true
	}
	bytes := 0
	for i, event := range missed {
		bytes += len(event.data)
		if bytes >= partBytes && event.at != from { // a mark names the first of the events that share it
			return missed[:i+1], true
		}
		from = event.at
	}
	tail, tailBytes := a.tail[:a.released], 0
	for _, event := range tail {
		if tailBytes += len(event.data); tailBytes > partBytes {
			return nil, true
		}
	}
	return slices.Concat(missed, tail), false
}

// eventsFrom is the point from which events are kept.
func (a *Answer) eventsFrom() Position { return cmp.Or(a.shedAt, a.from.Position) }

// replayEvents returns those of this run's events that a client lacks. The events of earlier runs
// were lost with them, as are those that were shed, so a client that lacks some of those is first sent their text.
func (a *Answer) replayEvents(from Position, events []event) ([]event, error) {
	first := a.eventsFrom()
	if from == first {
		return events, nil
	}
	missed, err := after(events, from)
	if err == nil || first.Stage != StageText {
		return missed, err
	}
	earlier := *a
	earlier.sent = sent{at: first, text: a.text[:first.TextBytes]}
	if a.at.Restarts != first.Restarts { // one of the events makes the earlier reasoning void
		earlier.restarting = true
	} else if len(a.reasoning) == a.at.ReasoningBytes {
		earlier.reasoning = a.reasoning[:first.ReasoningBytes]
	}
	err = earlier.replayText(from)
	a.out = earlier.out
	return events, err
}

// Shed drops the events that clients at all of these points have had, but for the last spareBytes of them, which may be on their way.
// It returns the size of their data.
func (a *Answer) Shed(readers []Position, spareBytes int) (dataBytes int) {
	had := len(a.events)
	for _, at := range readers {
		if at.Stage == 0 || at.Stage == StageText {
			had = min(had, 1+slices.IndexFunc(a.events, func(event event) bool { return event.at == at }))
		}
	}
	for ; had > 0 && spareBytes > 0; had-- {
		spareBytes -= len(a.events[had-1].data)
	}
	for _, event := range a.events[:had] {
		dataBytes, a.shedAt = dataBytes+len(event.data), event.at
	}
	a.events, a.shedBytes = slices.Clone(a.events[had:]), a.shedBytes+dataBytes
	return dataBytes
}

func after(events []event, at Position) ([]event, error) {
	last := slices.IndexFunc(events, func(event event) bool { return event.at == at })
	if last < 0 {
		return nil, ErrDiverged
	}
	return events[last+1:], nil
}

// replayText sends the missed reasoning and text as one event, so that an answer need not keep its events.
func (a *Answer) replayText(from Position) error {
	if a.from.Finished() || !begins(a.text, from.TextBytes, from.Sum) || from.Stage != 0 && a.at.Stage == 0 {
		return ErrDiverged
	}
	reasoning, restarts, err := a.missedReasoning(from)
	if err != nil {
		return err
	}
	if from.Stage == 0 && a.at.Stage != 0 {
		a.emit(a.composeDelta(`"role":"assistant","content":""`, a.replayedCounts(from, 0)), Position{Stage: StageText})
	}
	if restarts {
		void := from
		void.ReasoningBytes, void.ReasoningSum, void.Restarts = 0, 0, max(a.at.Restarts, 1)
		a.emit(a.composeDelta("", restartMember), void)
	}
	missed := []byte("{")
	if reasoning != "" {
		for _, name := range reasoningNames(a.at.named) {
			missed = appendMember(missed, string(quote(name)), string(quote(reasoning)))
		}
	}
	if text := a.text[from.TextBytes:]; len(text) > 0 {
		missed = appendMember(missed, `"content"`, string(quote(string(text))))
	}
	if len(missed) > 1 {
		a.emit(a.composeDelta(string(missed[1:]), a.replayedCounts(from, a.at.Tokens)), a.at)
	}
	return nil
}

// missedReasoning returns the reasoning that a client lacks. If its own is of another run, it must first be told to start again.
// An answer that was continued without its reasoning can serve only a client that has that part already.
func (a *Answer) missedReasoning(from Position) (missed string, restarts bool, err error) {
	if a.request.hidesReasoning {
		return "", false, nil
	}
	lostBytes := a.at.ReasoningBytes - len(a.reasoning)
	if had := from.ReasoningBytes - lostBytes; had >= 0 && had <= len(a.reasoning) && checksum(from.ReasoningSum, a.reasoning[had:]) == a.at.ReasoningSum {
		return string(a.reasoning[had:]), false, nil
	}
	if lostBytes != 0 && !a.restarting {
		return "", false, ErrDiverged
	}
	return string(a.reasoning), from.ReasoningBytes > 0, nil
}

// begins reports whether the first so many bytes of text have the checksum sum.
func begins(text []byte, bytes int, sum uint32) bool {
	return bytes <= len(text) && checksum(0, text[:bytes]) == sum
}

// Strands reports whether a client that had all of Replay could not be continued by another run.
func (a *Answer) Strands() bool {
	return a.released > 0 && a.tail[a.released-1].at.Stage == StageUnheld
}
