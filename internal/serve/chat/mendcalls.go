package chat

import (
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// Tool calls are assembled and judged here alone: for each choice, whether the engine streams or not, and before any API translates them.

// mendToolCalls rewrites a chunk, or a whole reply, where its engine has mislabelled a call or the end of one.
func (a *Answer) mendToolCalls(c *chunk) error {
	for place := range c.items {
		item := &c.items[place]
		if a.settings.NamesNoStop && a.request.Constrained && !blank(item.content) && !slices.Contains(a.proseChoices, item.index) {
			a.proseChoices = append(a.proseChoices, item.index)
		}
		if item.beyondText || a.replied {
			if err := a.takeToolCalls(c, item); err != nil {
				return err
			}
		}
		a.witnessStep(c, item)
		if item.finishes && slices.Contains(a.cutChoices, item.index) { // a repeated reason must not undo the verdict
			c.setFinish(item, "length")
		}
		if !item.finishes || a.finished[item.index] {
			continue
		}
		judge := a.judgeNoCall
		if a.toolCalls != nil && len(a.toolCalls[item.index]) > 0 {
			judge = a.judgeToolCalls
		}
		if err := judge(c, item); err != nil {
			return err
		}
	}
	return nil
}

// judgeNoCall ends a choice that has made no call. If tool_choice requires one, only a limit or a stop string excuses that.
func (a *Answer) judgeNoCall(c *chunk, of *item) error {
	if of.cutOff || !a.request.Constrained || !a.request.Tools || !a.request.RequiresCall() {
		return nil
	}
	choice := gjson.Get(c.choices, strconv.Itoa(of.place))
	switch {
	case a.request.stopsAt(c.stopString(of)):
	case a.metUnnamedStop(choice, of):
	case a.atCap(of.index):
		a.finishCut(c, of)
	default:
		return Failed("the model called no tool, and tool_choice requires a call")
	}
	return nil
}

// metUnnamedStop reports whether a choice that owes a call ended in its thinking, where only a stop string ends one.
// Text shows that no grammar held it to the call. In Messages the gate would have named the string.
func (a *Answer) metUnnamedStop(choice gjson.Result, of *item) bool {
	prose := slices.Contains(a.proseChoices, of.index) || !blank(choice.Get("message.content").Str)
	return a.settings.NamesNoStop && !prose && len(a.request.stops()) > 0 && !a.request.field(NameStopField).Bool()
}

// finishCut says that a choice was cut short, where its engine has not.
func (a *Answer) finishCut(c *chunk, of *item) {
	c.setFinish(of, "length")
	a.cutChoices = append(a.cutChoices, of.index)
}

// callsPath is where a choice has its calls.
func (a *Answer) callsPath(of *item) string {
	if a.replied {
		return strconv.Itoa(of.place) + ".message.tool_calls"
	}
	return strconv.Itoa(of.place) + ".delta.tool_calls"
}

// takeToolCalls gives each call in a choice's part of a chunk an index, an id and a name of its own.
func (a *Answer) takeToolCalls(c *chunk, from *item) error {
	list := gjson.Get(c.choices, a.callsPath(from))
	if !list.IsArray() {
		return nil
	}
	if a.toolCalls == nil {
		a.toolCalls, a.tools = make([]toolCalls, a.request.Choices), a.request.toolOffer()
	}
	calls := &a.toolCalls[from.index]
	pieces, changed := []string{}, false
	for _, piece := range list.Array() {
		var mended toolCall
		opens := a.replied
		if opens {
			mended = calls.open(readToolCall(piece))
		} else {
			mended, opens = calls.add(readToolCall(piece), a.tools)
		}
		if mended.index > 0 && a.tools.single { // vLLM 0.10.2 ignores that switch, and later releases do this
			changed = true
			continue
		}
		if name := (*calls)[mended.index].name; !a.tools.mayAllow(name) {
			return notChosen(name)
		}
		raw := a.rewritePiece(piece, mended, opens)
		pieces, changed = append(pieces, raw), changed || raw != piece.Raw
	}
	if changed {
		c.choices, _ = sjson.SetRaw(c.choices, a.callsPath(from), "["+strings.Join(pieces, ",")+"]") // the path is well formed
	}
	return nil
}

func notChosen(name string) error {
	return Failed("the model called the tool %.80q, which tool_choice does not allow", name)
}

// rewritePiece changes only the members that are wrong.
func (a *Answer) rewritePiece(piece gjson.Result, mended toolCall, opens bool) string {
	raw := piece.Raw
	set := func(path string, value any) { raw, _ = sjson.Set(raw, path, value) } // the paths are well formed
	if !a.replied && piece.Get("index").Raw != strconv.FormatInt(mended.index, 10) {
		set("index", mended.index)
	}
	if piece.Get("id").Str != mended.id {
		set("id", mended.id)
	}
	if opens && piece.Get("type").Str == "" {
		set("type", "function")
	}
	if name := piece.Get("function.name").Str; name != "" && mended.name == "" {
		raw, _ = sjson.Delete(raw, "function.name")
	} else if name != mended.name {
		set("function.name", mended.name)
	}
	if arguments := piece.Get("function.arguments"); arguments.Type != gjson.String && (opens || given(arguments)) {
		set("function.arguments", string(mended.arguments))
	}
	return raw
}

// judgeToolCalls ends a choice's calls. vLLM may give the reason tool_calls for any answer that has begun one, even if it was cut short.
func (a *Answer) judgeToolCalls(c *chunk, of *item) error {
	calls := a.toolCalls[of.index]
	cutOff, made := of.cutOff, len(calls)
	if !cutOff && a.endsMidway(c, of, calls) {
		cutOff = true
		a.finishCut(c, of)
	}
	if cutOff { // the reason says that the last is not to be run
		made--
	}
	if a.tools.single {
		made = min(made, 1)
	}
	for place, call := range calls[:made] {
		switch {
		case call.name == "":
			return Failed("the engine sent a tool call with no name")
		case !a.tools.allows(call.name):
			return notChosen(call.name)
		case !cutOff && a.tools.lacksArguments(&call):
			return Failed("the engine sent a call of the tool %.80q without the arguments that it requires", call.name)
		case !call.hasArguments() && !a.tools.needsArguments(call.name):
			a.giveEmptyArguments(c, of, place)
		}
	}
	return nil
}

// callClosing matches a stop string that begins with the tag which ends a call or a message, or opens a call's result.
var callClosing = regexp.MustCompile(`(?i)^\s*(</(\w+:)?(tool_?calls?|function(_calls?)?|invoke)>|<tool_response>|<[|｜][^<>]*(end|eo[mt]|call[|｜]|observation))`)

// cutsCalls reports whether a stop string that an engine has named may have come inside a call.
func (a *Answer) cutsCalls(stop string) bool {
	return a.request.stopsAt(stop) && !callClosing.MatchString(stop)
}

// stoppedInCalls is cutsCalls for a choice, whose tokens may have shown that its calls were whole.
func (a *Answer) stoppedInCalls(index int, stop string) bool {
	return a.cutsCalls(stop) && !slices.Contains(a.closedChoices, index)
}

func (a *Answer) metLimit(c *chunk, of *item) bool {
	return a.atCap(of.index) || a.stoppedInCalls(of.index, c.stopString(of))
}

// endsMidway reports whether a choice's calls may have been cut short: by the client's cap, the engine's, its context, or a stop string.
func (a *Answer) endsMidway(c *chunk, of *item, calls toolCalls) bool {
	last := &calls[len(calls)-1]
	switch {
	case a.metLimit(c, of): // even after a whole call, since the next may have begun, or the engine may have closed its JSON
		return true
	case !last.hasArguments():
		return a.tools.needsArguments(last.name)
	case a.settings.CapTokens > 0 && a.counts && c.stopString(of) == "":
		return false // every limit is known and none was met, so arguments that break off are the model's or the parser's
	}
	err := json.NewDecoder(strings.NewReader(stringOf(last.arguments))).Decode(new(json.RawMessage))
	return errors.Is(err, io.ErrUnexpectedEOF)
}

// atCap reports whether a choice is known to have made all the tokens that its client or its engine allows, or that its context holds.
func (a *Answer) atCap(index int) bool {
	const keptBackTokens = 2 // SGLang stops so far short of its context
	tokens, most := a.tokensHere, a.callCapTokens()
	switch {
	case a.replied && index < len(a.replyTokens) && a.replyTokens[index] > 0:
		tokens = a.replyTokens[index]
	case a.replied:
		tokens /= a.choices
	case a.choices > 1:
		tokens = a.byChoice[index-(a.request.Choices-a.choices)]
	}
	room := a.settings.ContextTokens - a.enginePrompt - tokens // below 0 if the engine shifts its context
	full := a.settings.ContextTokens > 0 && room >= 0 && room <= keptBackTokens
	return full || tokens > 0 && tokens == a.settings.CapTokens || most > 0 && tokens >= most
}

// giveEmptyArguments completes the call of a tool that takes none. Some parsers stream only its name.
func (a *Answer) giveEmptyArguments(c *chunk, of *item, place int) {
	path := a.callsPath(of)
	if a.replied {
		c.choices, _ = sjson.Set(c.choices, path+"."+strconv.Itoa(place)+".function.arguments", "{}") // the paths are well formed
		return
	}
	if !gjson.Get(c.choices, path).IsArray() {
		c.choices, _ = sjson.SetRaw(c.choices, path, "[]")
	}
	c.choices, _ = sjson.SetRaw(c.choices, path+".-1", argumentsPiece(place, "{}"))
}

// argumentsPiece adds to the arguments of a streamed call.
func argumentsPiece(index int, more string) string {
	return `{"index":` + strconv.Itoa(index) + `,"function":{"arguments":` + string(quote(more)) + "}}"
}
