package chat_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestACallAfterTextSurvivesAModelThatNeverWritesTheSameWordAgain(t *testing.T) {
	for _, sent := range []string{"I look.", "Looking", "I"} {
		answer, c := moved(t, chat.Seam{Text: true}, offersTool, text(sent))
		err := c.answerWith(answer, func(_ gjson.Result, given string) []string {
			call := []string{callOf("look_up"), delta(0, "", "tool_calls")}
			if given == sent {
				return call
			}
			return append([]string{text(" see")}, call...)
		})
		require.ErrorIs(t, err, io.EOF, sent)
		c.take(answer.End())
		whole, _ := c.read()
		assert.Equal(t, sent, whole.Choices[0].Message.Content)
		assert.Len(t, whole.Choices[0].Message.ToolCalls, 1)
		assert.EqualValues(t, 2, whole.Usage.CompletionTokens)
		assert.True(t, answer.CalledAfterText())
	}
}

// The model writes another last word in each overlap, and calls after it in just one trial.
func TestOneCallAfterTextInAnyTrialSavesTheAnswer(t *testing.T) {
	for callingTrial := 1; callingTrial <= 4; callingTrial++ {
		answer, c := moved(t, chat.Seam{Text: true}, offersTool, text("I"), text(" look."))
		call, doubted, trials := []string{callOf("look_up"), delta(0, "", "tool_calls")}, false, 0
		err := c.answerWith(answer, func(_ gjson.Result, given string) []string {
			if given == "I look." {
				doubted = true
				return call
			}
			if doubted {
				trials++
			}
			if trials == callingTrial {
				return append([]string{text(" see")}, call...)
			}
			return []string{text(" see"), stop}
		})
		require.ErrorIs(t, err, io.EOF, callingTrial)
		c.take(answer.End())
		whole, _ := c.read()
		assert.Equal(t, "I look.", whole.Choices[0].Message.Content)
		assert.Len(t, whole.Choices[0].Message.ToolCalls, 1)
	}
}

// The engine fails inside the stop string after one word, and the model samples another word when asked afresh.
func TestAOneWordAnswerWithToolsSurvivesAFailoverInItsStopString(t *testing.T) {
	for _, hidden := range [][]string{{counted(stop, 6, 3)}, {stop, counted(`{"choices":[]}`, 6, 3)}} {
		for _, swallows := range []bool{false, true} { // or the same count is text that its parser keeps
			answer, c := moved(t, chat.Seam{Text: true}, offersTool+`,"stop":"</score>"`, text("0.71"))
			_ = c.answerWith(answer, func(request gjson.Result, given string) []string {
				switch {
				case given == "":
					return []string{text("0.72")}
				case swallows || request.Get("stop").Exists():
					return hidden
				}
				return []string{text("</"), text("score"), text(">"), text(" and more"), stop}
			})
			out, err := answer.End()
			require.Equal(t, swallows, err != nil)
			if !swallows {
				c.take(out, nil)
				c.requireText("0.71", 5, 4)
				assert.Equal(t, 1, strings.Count(strings.Join(c.events, ""), `"finish_reason":"stop"`))
			}
		}
	}
}
