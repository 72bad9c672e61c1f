package chat_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// trimmed returns the events that a gate would give the answer.
func trimmed(answer *chat.Answer, events []string) (passed []string) {
	trimmer := answer.StopTrimmer()
	if trimmer == nil {
		return events
	}
	for {
		event, err := trimmer.Next(func() ([]byte, error) {
			if len(events) == 0 {
				return nil, io.EOF
			}
			next := events[0]
			events = events[1:]
			return []byte(next), nil
		})
		if err != nil {
			return passed
		}
		passed = append(passed, string(event))
	}
}

const endOfTurnID, endOfTurn = 900, "<|end|>"

// withTags returns an answer on an engine whose tags are known, as a gate finds those of any real vocabulary.
func (v *vllm) withTags(t *testing.T, members string, from chat.Progress) *chat.Answer {
	with := v.settings()
	with.Tokenizer.Tags[endOfTurnID] = endOfTurn
	answer, err := chat.NewAnswer(parse(t, body(members)), with, from)
	require.Nil(t, err)
	return answer
}

func TestAStopStringChangesNoTextBeforeItWhereACallMayCome(t *testing.T) {
	const before = "I will go and look it up for you.\n"
	for _, test := range []struct {
		script, text string
		calls        int
	}{
		{before + paymentCall, before, 1}, {"So.\n" + paymentCall, "So.\n", 1}, {"It is and so it is, and so on it goes.", "It is and so it is, ", 0}, {"It is and so", "It is and so", 0},
	} {
		for _, draw := range []string{sampled, `,"temperature":0`} {
			for events, ended := 1, false; !ended; events++ {
				engine, c := vllm{reasoning: "qwen3", tools: "hermes", opensByID: true, script: tokenize(openThink + thinking + test.script)}, &client{t: t}
				answer := engine.withTags(t, streamed+offersTool+stops+draw, chat.Progress{})
				if ended = engine.run(c, answer, events); !ended {
					answer = engine.withTags(t, streamed+offersTool+stops+draw, c.progress())
					require.True(t, engine.run(c, answer, -1))
				}
				c.take(answer.End())
				whole, _ := c.read()
				where := fmt.Sprintf("%q%s, broken after %d", test.script, draw, events)
				require.Equal(t, "\n\n"+test.text, whole.Choices[0].Message.Content, where)
				require.Len(t, whole.Choices[0].Message.ToolCalls, test.calls, where)
			}
		}
	}
}

func TestAStopStringIsLeftToTheEngineUnlessTheGateCanTakeOutAllThatWouldShow(t *testing.T) {
	const plain = streamed + offersTool + stops
	for members, trims := range map[string]bool{
		plain: true, plain + `,"include_stop_str_in_output":false`: true, plain + `,"stop_token_ids":[900]`: true,
		plain + `,"stop_token_ids":[900,7]`: false, plain + `,"tool_choice":"required"`: false, streamed + stops: true, offersTool + stops: false,
		streamed + offersTool + `,"stop":"</function>"`: false, streamed + offersTool + `,"stop":"` + strings.Repeat("a", 3000) + `"`: false,
	} {
		answer := new(vllm).withTags(t, members, chat.Progress{})
		assert.Equal(t, trims, answer.StopTrimmer() != nil, members)
		assert.Equal(t, trims, gjson.GetBytes(answer.EngineBody(), "include_stop_str_in_output").Bool(), members)
	}
	assert.Nil(t, (&vllm{unknownTags: true}).withTags(t, streamed+stops, chat.Progress{}).StopTrimmer(), "no parser reads it")
	assert.Nil(t, new(vllm).withTags(t, plain+`,"include_stop_str_in_output":true`, chat.Progress{}).StopTrimmer())
}

func TestAStopStringThatMayEndInATagIsLeftToTheEngine(t *testing.T) {
	for stop, trims := range map[string]bool{
		"end": false, "|>": false, "so.<|e": false, endOfTurn: false,
		"function>": false, "nction>\n": false, "parameter>": false, "\n</param": false, "</parameter>\n<parameter=b": false,
		"END": true, "\n\n": true, "the end.": true, "Observation:": true, closeCall: true,
	} {
		answer := new(vllm).withTags(t, streamed+offersTool+fmt.Sprintf(`,"stop":["zz",%q]`, stop), chat.Progress{})
		assert.Equal(t, trims, answer.StopTrimmer() != nil, stop)
	}
}

func TestTheTokenThatEndsATurnIsNotTakenForAStopString(t *testing.T) {
	const tag, tagID = "<|im_end|>", 901
	with := new(vllm).settings()
	with.Tokenizer.Tags[tagID] = tag
	for lastID, wantReason := range map[int]string{tagID: "", 7: tag} { // other tokens may spell it
		answer, err := chat.NewAnswer(parse(t, body(streamed+offersTool+`,"stop":"`+tag+`"`)), with, chat.Progress{})
		require.Nil(t, err)
		event := fmt.Sprintf(`{"choices":[{"index":0,"delta":{"content":%q},"finish_reason":"stop","stop_reason":%q,"token_ids":[%d]}]}`, "a"+tag, tag, lastID)
		got := trimmed(answer, []string{counted(event, 3, 1)})
		require.Len(t, got, 1)
		assert.Equal(t, "a", gjson.Get(got[0], "choices.0.delta.content").Str)
		assert.Equal(t, wantReason, gjson.Get(got[0], "choices.0.stop_reason").Str)
	}
}

func TestOnlyTheStopStringIsTakenOutOfAStream(t *testing.T) {
	const met, swallowed = `"finish_reason":"stop","stop_reason":"\nEND it",`, "-"
	content := func(text string) string { return fmt.Sprintf(`"content":%q`, text) }
	thought := func(text string) string { return fmt.Sprintf(`"reasoning":%q,"reasoning_content":%q`, text, text) }
	arguments := func(text string) string { return fmt.Sprintf(`"tool_calls":[{"function":{"arguments":%q}}]`, text) }
	for name, test := range map[string]struct {
		deltas, want []string
		finish       string
		lastID       int
	}{
		"text that ends inside a token comes with the finish": {
			[]string{content("a"), content(".\n"), content("END"), content(" it")}, []string{content("a"), content(""), content(""), content(".")}, met, 0,
		},
		"a false start passes unchanged": {
			[]string{content("\n"), content("END"), content("s"), content("\n")}, []string{content("\n"), content("END"), content("s"), content("\n")}, `"finish_reason":"stop",`, 0,
		},
		"a start of it waits":    {[]string{content("a"), content("\n"), content("END")}, []string{content("a")}, "", 0},
		"in reasoning":           {[]string{thought("a"), thought("\nEND"), thought(" it")}, []string{thought("a"), thought(""), thought("")}, met, 0},
		"its start is swallowed": {[]string{content("a"), swallowed, content("END"), content(" it")}, []string{content("a"), content(""), content("")}, met, 0},
		"its end is swallowed":   {[]string{content("a"), content("\n"), swallowed, ""}, []string{content("a"), content(""), ""}, met, 0},
		"a parser closes the JSON after it": {
			[]string{arguments(`{"a":"b` + "\n"), arguments(`END it"}`)}, []string{arguments(`{"a":"b`), arguments(`"}`)}, met, 0,
		},
		"the token that ends a turn":   {[]string{content("a" + endOfTurn)}, []string{content("a")}, `"finish_reason":"stop",`, endOfTurnID},
		"such a token at the cap":      {[]string{content("a" + endOfTurn)}, []string{content("a" + endOfTurn)}, `"finish_reason":"length",`, endOfTurnID},
		"its spelling in other tokens": {[]string{content("a" + endOfTurn)}, []string{content("a" + endOfTurn)}, `"finish_reason":"stop",`, 0},
	} {
		var events, got []string
		for place, delta := range test.deltas {
			finish, id := "", 0
			if place == len(test.deltas)-1 {
				finish, id = test.finish, test.lastID
			}
			if delta != swallowed {
				events = append(events, counted(fmt.Sprintf(`{"choices":[{"index":0,"delta":{%s},%s"token_ids":[%d]}]}`, delta, finish, id), 3, place+1))
			}
		}
		for _, event := range trimmed(new(vllm).withTags(t, streamed+offersTool+`,"stop":["zz","\nEND it"]`, chat.Progress{}), events) {
			delta := gjson.Get(event, "choices.0.delta").Raw
			got = append(got, delta[1:len(delta)-1])
		}
		assert.Equal(t, test.want, got, name)
	}
}

// textOfMergedSteps returns the text of an answer whose engine gives the end of that text and the start of a call in one chunk.
func textOfMergedSteps(t *testing.T, members string) string {
	engine, c := vllm{tools: "hermes", perChunk: 4, script: tokenize("It is so now.\n" + paymentCall)}, &client{t: t}
	answer := engine.withTags(t, streamed+offersTool+`,"temperature":0`+members, chat.Progress{})
	require.True(t, engine.run(c, answer, -1))
	c.take(answer.End())
	whole, _ := c.read()
	require.Len(t, whole.Choices[0].Message.ToolCalls, 1)
	return whole.Choices[0].Message.Content
}

func TestASwallowedTokenAfterTextIsNotTakenForTheTemplatesLineBreak(t *testing.T) {
	engine, c := vllm{tools: "hermes", perChunk: 2, callOpening: "\n", script: tokenize("It is." + paymentCall)}, &client{t: t}
	answer := engine.withTags(t, streamed+offersTool+stops+`,"temperature":0`, chat.Progress{})
	require.True(t, engine.run(c, answer, -1))
	c.take(answer.End())
	whole, _ := c.read()
	assert.Equal(t, "It is.", whole.Choices[0].Message.Content)
}

func TestTextThatSharesAChunkWithACallsTagIsKept(t *testing.T) {
	const want = "It is so now.\n"
	assert.Equal(t, want, textOfMergedSteps(t, stops))
	got := textOfMergedSteps(t, "")
	require.Contains(t, []string{"It is so now", want}, got)
	knownbug.Expect(t, "X10400", func(t knownbug.T) { assert.Equal(t, want, got) })
}
