package chat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// chunkedCase is one answer with reasoning, which moves between engines that each put their own numbers of tokens in a chunk.
type chunkedCase struct {
	engine  vllm
	members string
	breaks  []int
	// reasoning and text are what the model writes.
	reasoning, text string
}

func drawChunkedCase(dice *rand.Rand, stops []string) chunkedCase {
	pick := func(from ...string) string { return from[dice.IntN(len(from))] }
	c := chunkedCase{
		reasoning: pick("\nlet me see\n", "<table> is it, I should check the value.\n"),
		text:      pick("\n\nWell, it is the value of it and no more.", "\n\nObserve that it is 世界, and so it ENDs."),
		members:   pick(`,"temperature":0`, sampled+`,"seed":3`, sampled) + fmt.Sprintf(`,"stop":[%q]`, pick(stops...)),
	}
	c.engine = vllm{reasoning: "qwen3", tags: []string{"<|im_end|>"}, script: tokenize(openThink + c.reasoning + closeThink + c.text)}
	if dice.IntN(2) == 0 {
		c.engine.reasoning, c.engine.opening, c.engine.script = "deepseek_r1", openThink, c.engine.script[1:]
	}
	for range 1 + dice.IntN(2) {
		c.breaks = append(c.breaks, dice.IntN(len(c.engine.script)))
	}
	return c
}

// run returns what the client has at the end, and the answer's error.
func (c *chunkedCase) run(t *testing.T) (reasoning, text string, err error) {
	request, reader := parse(t, body(streamed+c.members)), &client{t: t}
	for _, events := range append(slices.Clone(c.breaks), -1) {
		answer, problem := chat.NewAnswer(request, c.engine.settings(), reader.progress())
		require.Nil(t, problem)
		if !c.engine.run(reader, answer, events) {
			continue
		}
		out, err := answer.End()
		if err != nil {
			return "", "", err
		}
		reader.take(out, nil)
		break
	}
	whole, _ := reader.read()
	return strings.TrimPrefix(reader.reasoning(), openThink), whole.Choices[0].Message.Content, nil
}

func TestAMovedAnswerWithReasoningAndAStopStringIsTheSameInAnyChunks(t *testing.T) {
	for seed := range uint64(longtest.Seeds(1500)) {
		dice := rand.New(rand.NewPCG(seed, 5))
		c := drawChunkedCase(dice, []string{"##", "END!", "Question", "Observation:", "\n\nAnd that is all of it.", "no more", "<|im_end|>"})
		most := 1 + dice.IntN(4)
		c.engine.chunkTokens = func() int { return 1 + dice.IntN(most) }
		reasoning, text, err := c.run(t)
		where := fmt.Sprintf("seed %d: %s, broken after %v", seed, c.members, c.breaks)
		require.NoError(t, err, where)
		if strings.Contains(c.members, "no more") {
			c.text, _, _ = strings.Cut(c.text, "no more")
		}
		require.Equal(t, []string{c.reasoning, c.text}, []string{reasoning, text}, where)
	}
}

// A stop string that may end inside a special token is left to the engine, whose parser then drops characters where the chunks fall.
func TestAModelNeverGoesOnFromReasoningThatALaggingParserHasSpoilt(t *testing.T) {
	for seed := range uint64(longtest.Seeds(1500)) {
		dice := rand.New(rand.NewPCG(seed, 6))
		c := drawChunkedCase(dice, []string{"end", "im_end|>", "That is all.<|im"})
		c.engine.prefillsThinking = true // the model stops if its reasoning has changed
		repeats := dice.IntN(2) == 0
		if !repeats {
			c.engine.chunkTokens = func() int { return 1 + dice.IntN(3) }
		}
		unbroken := c
		unbroken.breaks = nil
		wantReasoning, wantText, err := unbroken.run(t)
		require.NoError(t, err)

		reasoning, text, err := c.run(t)
		where := fmt.Sprintf("seed %d: %s, broken after %v", seed, c.members, c.breaks)
		if repeats {
			require.NoError(t, err, where)
			require.Equal(t, []string{wantReasoning, wantText}, []string{reasoning, text}, where)
		}
		made := strings.Join(slices.Concat(c.engine.prompts[0], c.engine.script), "")
		for _, prompt := range c.engine.prompts {
			require.True(t, strings.HasPrefix(made, strings.Join(prompt, "")), "%s: the model was given %q", where, prompt)
		}
	}
}
