package chat

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// RestartField marks a chunk which says that the reasoning so far is void and that thinking starts again.
const RestartField = "ebbgate_restart"

var restartMember = []byte(`,"` + RestartField + `":"reasoning"`)

// sent is what a stream's client has been given, and what is held back from it.
type sent struct {
	// reasoning is shorter than at says if a client came back without it.
	reasoning, text []byte
	// at is the point after the last event before the tail.
	at Position
	// events are kept only if they say more than their text. Those in wordless wait for text to follow them.
	events, wordless []event
	// shedBytes of events have been dropped from the front of events. shedAt is the last of them.
	shedBytes int
	shedAt    Position

	tail     []event
	released int // events of the tail
	// lastOpened is the highest choice that has had a chunk.
	lastOpened int
	// inTail is set once all further output belongs to the tail.
	inTail bool
}

type event struct {
	data []byte
	at   Position
}

// streamsTail is false while the gate applies a presence penalty, since any tool call must then be drawn again.
func (a *Answer) streamsTail() bool {
	return a.request.Stream && a.settings.StreamUnsafe && a.firstMade == nil
}

// send passes a chunk to the client, or holds it back.
func (a *Answer) send(c *chunk) {
	first := c.first()
	if first != nil && a.at.Stage == 0 && first.bare {
		a.openCompletion(c, first)
	}
	if first != nil && a.at.Stage != 0 {
		if first.role && !first.produced() && !first.finishes && a.tokensHere == 1 {
			c.dropAllDetails(first) // llama.cpp describes a run's first token there, even a tag that the client has had or would never see
		}
		c.dropOpening(first)
	}
	if a.restarting && (first == nil || first.produced() || first.finishes) {
		a.restartReasoning()
	}
	if first != nil && first.finishes && first.produced() && a.unfinished > 0 && a.streams(c, first) && !a.cutInToken(c, first) {
		// The finish waits for the other choices, but its text need not.
		members := c.finishMembers(first)
		c.dropFinish(first)
		if !first.cutOff { // another engine would make the tokens that ended it again
			a.stepTokens = a.firstChoiceTokens() - a.at.Tokens
		}
		a.send(c)
		a.inTail = true
		a.hold(a.composeFinish(0, members), a.tailStage())
		return
	}
	a.openInOrder(c)
	data := a.compose(c.choices, a.appendCounts(c))
	switch {
	case first == nil:
		a.hold(data, a.tailStage())
	case first.finishes || !a.streams(c, first):
		for _, wordless := range a.wordless {
			a.hold(wordless.data, a.openStage())
		}
		a.wordless, a.inTail = nil, true
		a.hold(data, a.tailStage())
	case first.produced() || a.at.Stage == 0: // a second role chunk says nothing new
		a.sendText(data, first)
	case first.detailed:
		a.wordless = append(a.wordless, a.keep(data, Position{Tokens: a.firstChoiceTokens(), ids: a.textIDs}))
	}
}

// openCompletion starts a stream whose first token has no text yet. Its details wait for that text, since another run would give them again.
func (a *Answer) openCompletion(c *chunk, first *item) {
	if !first.detailed || first.produced() || first.finishes || !a.streams(c, first) {
		return
	}
	described := c.choices
	c.dropAllDetails(first)
	a.send(c)
	c.choices, first.detailed = described, true
}

// cutInToken reports whether a choice's last text may end inside a token, where a stop string began. It could not be continued with a known count.
func (a *Answer) cutInToken(c *chunk, of *item) bool {
	return c.stopString(of) != "" && !a.request.keepsStop()
}

// openInOrder gives an empty chunk to any other choice that a later one has overtaken. openai-python adds choices to a list as they come.
func (a *Answer) openInOrder(c *chunk) {
	for _, item := range c.items {
		for ; a.lastOpened+1 < item.index; a.lastOpened++ {
			a.hold(a.composeFinish(a.lastOpened+1, `"finish_reason":null`), a.openStage())
		}
		a.lastOpened = max(a.lastOpened, item.index)
	}
}

// streams reports whether another engine could go on from the first choice's output in a chunk.
func (a *Answer) streams(c *chunk, first *item) bool {
	return !a.inTail && !a.lostTag && len(c.items) == 1 && !first.beyondText && (first.content == "" || a.request.streamsText())
}

func (a *Answer) restartReasoning() {
	var notice []byte
	if a.at.ReasoningBytes > 0 && !a.request.hidesReasoning {
		notice = restartMember
	}
	a.restarting, a.reasoning = false, nil
	a.at.ReasoningBytes, a.at.ReasoningSum, a.at.ReasoningTokens, a.at.Tokens, a.at.UnsureTokens = 0, 0, 0, 0, 0
	a.at.ids, a.at.unshown = idSums{}, ""
	a.at.Restarts++
	a.sendEvent(a.composeDelta("", notice)) // even with no notice, its mark takes the count to the next run's seed
}

func (a *Answer) sendText(data []byte, first *item) {
	for _, wordless := range a.wordless {
		a.at.Tokens, a.at.UnsureTokens, a.at.ids = wordless.at.Tokens, a.unsureBefore, wordless.at.ids
		a.sendEvent(wordless.data)
	}
	a.wordless = nil
	if first.reasoning != "" {
		a.addReasoning(first.reasoning, first.named)
	} else if first.content != "" {
		a.passHidden()
	}
	start := len(a.text)
	a.text = append(a.text, first.content...)
	a.out.Text = append(a.out.Text, first.content...)
	a.markUnshown()
	a.at.inFinal = a.at.inFinal || a.final && !blank(first.content)
	a.at.Stage, a.at.ReasoningTokens = StageText, a.firstChoiceReasoning()
	if !a.wouldBeMadeAgain(first) {
		a.countSent(first)
	}
	a.at.TextBytes, a.at.Sum = len(a.text), checksum(a.at.Sum, a.text[start:])
	a.keptBytes += len(first.reasoning) + len(first.content)
	a.sendEvent(data)
}

func (a *Answer) addReasoning(reasoning string, named [2]bool) {
	a.at.named = named
	start := len(a.reasoning)
	a.reasoning = append(a.reasoning, reasoning...)
	a.at.ReasoningBytes += len(reasoning)
	a.at.ReasoningSum = checksum(a.at.ReasoningSum, a.reasoning[start:])
	if len(a.text) == 0 { // ParseProgress finds the content at the end
		a.out.Text = append(a.out.Text, reasoning...)
	}
}

func (a *Answer) sendEvent(data []byte) {
	if a.request.detailed {
		a.events = append(a.events, a.keep(data, a.at))
	}
	a.emit(data, a.at)
}

func (a *Answer) keep(data []byte, at Position) event {
	a.keptBytes += len(data)
	return event{data: slices.Clone(data), at: at}
}

func (a *Answer) tailStage() Stage {
	if a.unfinished == 0 {
		return StageFinished
	}
	return a.openStage()
}

func (a *Answer) openStage() Stage {
	if a.streamsTail() {
		return StageUnheld
	}
	return StageHeld
}

func (a *Answer) hold(data []byte, stage Stage) {
	a.tail = append(a.tail, a.keep(data, Position{Stage: stage, Tokens: a.Tokens(), ReasoningTokens: a.reasoningTokens()}))
}

// release sends what the tail has gained. Only now are its positions known, since text may have overtaken it.
func (a *Answer) release() {
	for ; a.released < len(a.tail); a.released++ {
		next, at := &a.tail[a.released], a.at
		if a.released > 0 {
			at = a.tail[a.released-1].at
		}
		at.Stage, at.Tokens, at.Sum = next.at.Stage, next.at.Tokens, checksum(at.Sum, next.data)
		at.ReasoningTokens, at.UnsureTokens = next.at.ReasoningTokens, 0
		next.at, a.inTail = at, true
		a.emit(next.data, at)
	}
}

func (a *Answer) emit(data []byte, at Position) {
	if a.encodedOrigin == nil {
		a.encodedOrigin = a.origin.encode(a.settings.Handle)
	}
	a.out.Mark = appendMark(a.out.Mark[:0], at, a.encodedOrigin)
	var id []byte
	if a.settings.EventIDs {
		id = a.out.Mark
	}
	a.out.Bytes = sse.Append(a.out.Bytes, id, data)
}
