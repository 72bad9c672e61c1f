package chat

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/base/contain"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// MaxAnswerBytes bounds what one answer keeps. An answer that reaches it ends there, as at max_tokens.
const MaxAnswerBytes = 64 << 20

// Done is the data of a stream's last event.
const Done = "[DONE]"

const idPrefix = "chatcmpl-"

// ErrIncomplete reports an engine stream that ended before every choice had a finish reason.
var ErrIncomplete = errors.New("the engine's stream ended before the answer did")

// ErrNoDone is the io.EOF of a stream that closed without its Done. A proxy may end one so when its engine dies.
var ErrNoDone = fmt.Errorf("the engine's stream has no %s: %w", Done, io.EOF)

// Settings says who serves an answer and how its client wants it.
type Settings struct {
	Pool     fleet.Pool
	Model    string // as the engine names it
	Revision string
	// Adapter, if set, is what the engine is asked for and the client is told, in place of Model.
	Adapter       string
	AdapterNaming AdapterNaming
	// CreatedUnix is the time stamp of a new answer.
	CreatedUnix int64
	// EventIDs gives each event an id line, for a request with an idempotency key.
	EventIDs bool
	// Handle goes into each id.
	Handle Handle
	// StreamUnsafe streams the tail instead of holding it back.
	StreamUnsafe bool
	Seam         Seam
	Tokenizer    Tokenizer
	// Ignored is as in Seams.
	Ignored []string
	// ContextTokens is the longest context by the engine's own word, or 0.
	ContextTokens int
	// CapTokens is where the engine ends a choice of its own accord, or 0.
	CapTokens int
	// GrammarField is the path at which the engine takes a grammar, if it does.
	GrammarField string
	// GivesUsage is set if the engine is known to end each stream with its counts.
	GivesUsage bool
	// NamesNoStop is set if the engine does not say that it has met a stop string.
	NamesNoStop bool
	// CutsAtLastMatch is set if the engine renders a continued message with Hugging Face's code: see closingTags.
	CutsAtLastMatch bool
	// HoldsForStops is set if the engine's text trails its count by the length of a stop string.
	HoldsForStops bool
	// SeamKnown is set once the proofs have ended, so that what Seam and Tokenizer lack, the engine lacks.
	SeamKnown bool
	// PenalizesPrompt is set if the engine's penalties count the end of its prompt as they count its output.
	PenalizesPrompt bool
	// CachesPrompts is set if a call costs the engine only what it adds to the last one's prompt.
	CachesPrompts bool
	// Tokenizes is set if the engine may give a text's ids at TokenizePath, though its Tokenizer is not Proved.
	Tokenizes bool
}

func (s *Settings) served() string { return cmp.Or(s.Adapter, s.Model) }

// Output is what one step of an Answer adds. Its slices are valid until the next step.
type Output struct {
	// Bytes go to the client: whole events, or the JSON body of a request that is not streamed.
	Bytes []byte
	// Whole is set for such a body, which stays valid.
	Whole bool
	// Text is the reasoning and content in Bytes. Joined to all before it, it is ParseProgress's text.
	Text []byte
	// Mark is the point reached, for ParseProgress. It is empty if Bytes holds no event.
	Mark []byte
	// Tokens is how many tokens the engine produced in this step, sent or held.
	Tokens int
}

// Answer translates one engine's output for the client. It is not safe for concurrent use.
type Answer struct {
	request  *Request
	settings Settings
	from     Progress
	origin   Origin
	// head and encodedOrigin are the parts of a chunk and a mark that never change.
	head, encodedOrigin []byte

	call
	prompted
	// tries counts the calls that went on from an overlap, and triedEnd is set once a message has been continued without one.
	tries    int
	triedEnd bool
	// doubtsCall is set while that gave only a call which may be prose, and trials counts the calls that were to settle it.
	doubtsCall bool
	trials     int
	// hurried is set once a call has been hasty, and triedStop once a trial has looked for a stop string.
	hurried, triedStop bool
	carriage
	// sampled is set once the request or a repeat has shown that the model writes other words in each run, and differed once a repeat has.
	sampled, differed bool
	// headStart is where a call may have opened in the client's text, once the parser is known to need that.
	headStart *int
	// thinking is set while a continuation from ids has yet to close the reasoning.
	thinking        bool
	calledAfterText bool
	// trimsStops is set if the engine's streams keep their stop string, for a StopTrimmer to take out.
	trimsStops bool
	// thinksInText is set if the text may hold thinking that a prefill opened; see thinkingprefill.go.
	thinksInText bool
	// rereads is set in an answer that only asks for another's tool calls again; see reread.go. spelt is as in its rereadWay.
	rereads, spelt bool
	sent
	tally
	// handover is set if a prefill worker has read the prompt.
	handover *Handover
	// whole gathers an answer that is not streamed, and body is its result.
	whole node
	body  []byte

	finished   []bool
	unfinished int
	keptBytes  int
	ended      bool

	// ownsEvent is set during FeedOwned.
	ownsEvent bool
	chunk     chunk
	// chunkIDs is the JSON list of the ids of chunk's tokens, if the engine gave one.
	chunkIDs []byte
	scratch  []byte
	out      Output
}

// NewAnswer starts an answer, or continues one if from has started.
func NewAnswer(request *Request, settings Settings, from Progress) (_ *Answer, rejection *Error) {
	defer contain.Panic(func() { rejection = Bug() })
	origin := from.Origin
	switch {
	case !from.Started():
		if err := request.checkHeeded(settings.Ignored); err != nil {
			return nil, err
		}
		const randomChars = 16 // 80 bits
		origin = Origin{
			ID: idPrefix + rand.Text()[:randomChars], Created: settings.CreatedUnix,
			Pool: settings.Pool, Model: settings.Model, Revision: settings.Revision,
		}
	case !request.Stream || (from.TextBytes > 0 && !request.Continuable):
		return nil, Invalid("", "%s belongs to another request", HeaderLastEventID)
	case origin.Model != settings.Model || !fleet.Continues(origin.Revision, settings.Revision):
		return nil, Interrupted("the answer began on another model or revision")
	}
	if err := from.CheckContinuable(); err != nil {
		return nil, err
	}
	a := &Answer{
		request: request, settings: settings, from: from, origin: origin,
		sent:     sent{reasoning: []byte(from.reasoning()), text: []byte(from.content()), at: from.Position},
		finished: make([]bool, request.Choices), unfinished: request.Choices,
	}
	id, object := origin.ID, "chat.completion.chunk"
	if request.Endpoint == Completions {
		id = strings.TrimPrefix(id, "chat")
		object = "text_completion"
		a.settings.Seam = Seam{Text: true} // it has no template
	}
	// Reasoning is not continued either, since no seed could write the text that followed it again.
	if request.ownPrompt || request.mayTruncate(from) || !a.settings.Seam.fitsFrame(request, from) {
		a.settings.Seam.Text, a.settings.Seam.Reasoning = false, false
	}
	a.head = fmt.Appendf(nil, `{"id":%s,"object":%q,"created":%d,"model":%s`, quote(id), object, origin.Created, quote(settings.served()))
	if request.Stream {
		a.carriage = carriageOf(request, &a.settings)
	}
	if a.canTrimStops() {
		a.trimsStops, a.settings.HoldsForStops = true, false
	}
	if !from.thought() && a.prefillThinks() {
		a.thinksInText, a.needsChat = true, true
	}
	if len(a.text) == 0 && a.hasNoWayOn(settings.Seam) {
		held := *request
		held.holdsText, a.request = true, &held
	}
	if a.changesTags() || a.lostCharacters() {
		a.loss = losesRule
	}
	if a.lostHiddenReasoning() {
		a.loss, a.inexact = losesRule, errLostReasoning
	}
	a.sampled = from.Started() && request.samples && !a.needsRepeat()
	a.beginFirstCall()
	return a, nil
}

// meetBug fails the answer after a panic, which may have left it in any state.
func (a *Answer) meetBug() error {
	a.failure, a.question, a.lookups = Bug(), nil, nil
	return a.failure
}

// FinalError returns the answer's error if no other call or run could finish it, and otherwise nil.
func (a *Answer) FinalError() error {
	if failure, ok := errors.AsType[*Error](a.failure); ok && failure.Final {
		return failure
	}
	return nil
}

// Feed takes the data of one engine event, other than [DONE]. An error ends the engine's call: pass it to Next.
func (a *Answer) Feed(data []byte) (_ Output, err error) {
	defer contain.Panic(func() { err = a.meetBug() })
	a.resetOutput()
	if a.question != nil {
		a.failure = a.takeQuestionsReply(data)
		return Output{}, a.failure
	}
	if a.keptBytes > MaxAnswerBytes && (a.unfinished > 0 || gjson.GetBytes(data, "choices.0").Exists()) { // a closing count adds nothing
		a.cutShort(a.request.Choices)
		return Output{}, io.EOF
	}
	if a.over {
		return Output{}, io.EOF
	}
	if a.failure == nil {
		a.failure = a.take(data)
	}
	if a.failure != nil {
		return Output{}, a.failure
	}
	if a.streamsTail() && (a.unfinished > 0 || !a.owesCount) { // the closing count may be lost, or show lost text
		a.release()
	}
	return a.out, nil
}

func (a *Answer) take(data []byte) error {
	if a.LooksUp() {
		return a.takeLookup(data)
	}
	c := &a.chunk
	if bytes.IndexByte(data, '\n') >= 0 && a.request.Stream { // so that each event's data is one line
		data = bytes.ReplaceAll(data, []byte("\n"), []byte(" "))
	}
	data = a.takeIDs(data)
	checked := data
	if a.request.Endpoint == Embeddings {
		checked = shortenVectors(data)
	}
	if err := c.parse(checked, a.choices); err != nil {
		return err
	}
	if err := a.checkModel(checked); err != nil {
		return err
	}
	if err := a.checkStops(c); err != nil {
		return err
	}
	if a.isReply(c) {
		return a.takeReply(c, data, checked)
	}
	if err := a.checkContinuation(c); err != nil {
		return err
	}
	a.out.Tokens = a.count(c)
	a.noteCount(c)
	if len(c.items) == 0 {
		return a.checkClosing()
	}
	if first := c.first(); first != nil {
		a.recordIDs()
		a.noteUnshown(first)
		a.noteLostTag(first)
	}
	if a.onlyCarriesIDs(c) {
		return nil
	}
	return a.takeChoices(c)
}

func (a *Answer) checkContinuation(c *chunk) error {
	switch {
	case a.fromIDs():
		return cmp.Or(a.checkPrompt(c), a.checkPresence(c), a.splitRaw(c))
	case a.continues():
		return a.checkMessageLength(c)
	}
	return nil
}

func (a *Answer) takeChoices(c *chunk) error {
	if a.request.Tools {
		a.stepShows = c.items[0].produced()
		a.noteCalls(c)
		a.noteChannel(c)
	}
	if a.seeksStop {
		return a.watchStopTrial(c.first())
	} else if a.onTrial {
		return a.watchTrial(c.first())
	}
	if a.kind == callOthers {
		for place := range c.items {
			c.items[place].index++
			c.choices, _ = sjson.Set(c.choices, strconv.Itoa(place)+".index", c.items[place].index) // the path is well formed
		}
	}
	if first := c.first(); first != nil {
		if err := a.join(c, first); err != nil {
			return err
		}
	}
	a.dropOthersTornTags(c)
	a.settleEarlier()
	if first := c.first(); first != nil {
		a.dropSentDetails(c, first)
	}
	if err := a.mendToolCalls(c); err != nil {
		return err
	}
	a.pass(c)
	if a.stoppedAt != "" { // the engine cannot know of a stop string that began before its output
		a.tokensHere = a.textTokens
		a.endAtStop(a.stoppedAt)
	}
	a.over = a.stoppedAt != "" || a.handsOver
	return nil
}

// pass adds a chunk to the answer.
func (a *Answer) pass(c *chunk) {
	for _, item := range c.items {
		if item.finishes {
			a.finish(item.index)
		}
	}
	if a.request.hidesReasoning && a.hide(c) {
		return
	}
	if a.request.Stream {
		a.send(c)
	} else {
		a.gather(a.compose(c.choices, c.extra), c.size())
	}
}

// Finished reports whether every choice has its finish reason.
func (a *Answer) Finished() bool { return a.unfinished == 0 }

func (a *Answer) finish(index int) {
	if !a.finished[index] {
		a.finished[index] = true
		a.unfinished--
	}
}

// cutShort ends those of the first so many choices that are still open, for their length.
func (a *Answer) cutShort(choices int) {
	for index, finished := range a.finished[:choices] {
		if w := a.witnesses[index]; !finished && (w == nil || w.finish == "") {
			a.endChoice(index, `"finish_reason":"length"`)
		}
	}
}

// endChoice finishes a choice in its engine's place, with members that say why.
func (a *Answer) endChoice(index int, members string) {
	a.finish(index)
	data := a.composeFinish(index, members)
	if a.request.Stream {
		a.hold(data, a.tailStage())
	} else {
		a.gather(data, 0)
	}
}

// End closes the answer once the engine's stream has ended, in whatever way.
// It returns all that was held back, or ErrIncomplete.
func (a *Answer) End() (_ Output, err error) {
	defer contain.Panic(func() { err = a.meetBug() })
	a.resetOutput()
	if a.failure != nil {
		return Output{}, a.failure
	}
	if a.unfinished > 0 {
		return Output{}, ErrIncomplete
	}
	a.ended = true
	if !a.request.Stream {
		if a.body == nil {
			a.body, a.whole = a.assemble(), node{}
		}
		return Output{Bytes: a.body, Whole: true}, nil
	}
	if a.request.IncludeUsage && a.from.Stage != StageCounted {
		a.hold(a.compose("[]", a.appendUsage(a.closing)), StageCounted)
	}
	a.hold([]byte(Done), StageCounted)
	a.release()
	return a.out, nil
}

// compose builds a chunk, which is valid until the next one.
func (a *Answer) compose(choices string, extra []byte) []byte {
	data := append(append(a.scratch[:0], a.head...), `,"choices":`...)
	a.scratch = append(append(append(data, choices...), extra...), '}')
	return a.scratch
}

// composeDelta builds a chunk of the first choice from the members of its delta.
func (a *Answer) composeDelta(members string, extra []byte) []byte {
	return a.compose(`[{"index":0,`+a.output(members)+`,"finish_reason":null}]`, extra)
}

// composeFinish builds a chunk that ends a choice, from the members that say why.
func (a *Answer) composeFinish(index int, members string) []byte {
	return a.compose(fmt.Sprintf(`[{"index":%d,%s,%s}]`, index, a.output(""), members), nil)
}

// output is the member of a choice that holds a delta, of which a completion has only the text.
func (a *Answer) output(members string) string {
	if a.request.Endpoint == Completions {
		return `"text":` + cmp.Or(gjson.Get("{"+members+"}", "content").Raw, `""`)
	}
	return `"delta":{` + members + "}"
}

func (a *Answer) resetOutput() {
	a.out = Output{Bytes: a.out.Bytes[:0], Text: a.out.Text[:0], Mark: a.out.Mark[:0]}
}
