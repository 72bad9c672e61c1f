// Package tinymodel writes a language model small enough for a real llama.cpp
// server to run in a test. Its weights are random, except that the output layer
// is the embedding shifted by one token. So at temperature 0 it recites Cycle,
// and a test can check every token, also across a continuation.
package tinymodel

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
)

// Cycle is what the model says over and over, a token a character. It has the
// characters that go wrong in JSON, in SSE and in chat templates.
const Cycle = "abc defghijklm\"nop\\qrsétuv世wxyz.\n"

// Recite returns the model's first tokens.
func Recite(tokens int) string {
	cycle := []rune(Cycle)
	return string(slices.Repeat(cycle, tokens/len(cycle)+1)[:tokens])
}

// Thought is what the thinking model thinks before it recites, a token a character.
func Thought() string { return characters('倀', thoughtTokens) }

const (
	thoughtTokens        = 400
	width, layers, heads = 256, 4, 4
	contextTokens        = 8192
	// layerSpread keeps the layers too weak to change which token comes next.
	layerSpread = 0.005

	// The prompt ends in a line feed, which starts the cycle.
	chatTemplate = "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>\n{% endfor %}" +
		"{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
	// This prompt ends inside a thinking block, as DeepSeek R1's does.
	thinkingTemplate = "{% for m in messages %}<|im_start|>{{ m.role }}\n" +
		"{% if m.reasoning_content %}<think>{{ m.reasoning_content }}</think>{% endif %}{{ m.content }}<|im_end|>\n{% endfor %}" +
		"{% if add_generation_prompt %}<|im_start|>assistant\n<think>{% endif %}"
)

// llama.cpp's token types.
const (
	normal  int32 = 1
	unknown int32 = 2
	control int32 = 3
	tag     int32 = 4
	oneByte int32 = 6
)

// Write writes the model as a GGUF file.
func Write(w io.Writer) error { return write(w, chatTemplate) }

// WriteThinking writes the same model with a template that makes it think first.
func WriteThinking(w io.Writer) error { return write(w, thinkingTemplate) }

func write(w io.Writer, template string) error {
	m := newModel()
	m.say(tag, "<think>")
	m.say(normal, strings.Split(Thought(), "")...)
	m.say(tag, "</think>")
	cycleStart := len(m.tokens)
	m.say(normal, strings.Split(Cycle, "")...)
	m.goTo(cycleStart)
	return m.write(w, template, contextTokens, layers)
}

// endOfTurn is the token that ends an answer.
const endOfTurn = 2

// model is a vocabulary in which a token alone decides the next.
type model struct {
	tokens []string
	types  []int32
	// next has each token's successor, or 0 for none.
	next []int
}

func newModel() *model {
	m := &model{tokens: []string{"<unk>", "<|im_start|>", "<|im_end|>"}, types: []int32{unknown, control, control}}
	for value := range 256 {
		m.tokens = append(m.tokens, fmt.Sprintf("<0x%02X>", value))
		m.types = append(m.types, oneByte)
	}
	m.next = make([]int, len(m.tokens))
	return m
}

// say adds tokens, each of which leads to the one added after it.
func (m *model) say(kind int32, tokens ...string) {
	for _, token := range tokens {
		m.tokens = append(m.tokens, strings.ReplaceAll(token, " ", "▁"))
		m.types = append(m.types, kind)
		m.next = append(m.next, len(m.tokens))
	}
}

// goTo makes the last token lead to an earlier one.
func (m *model) goTo(token int) { m.next[len(m.next)-1] = token }

func (m *model) write(w io.Writer, template string, contextTokens, layers int) error {
	return writeGGUF(w, []setting{
		{"general.architecture", "llama"},
		{"llama.context_length", uint32(contextTokens)},
		{"llama.embedding_length", uint32(width)},
		{"llama.feed_forward_length", uint32(width)},
		{"llama.block_count", uint32(layers)},
		{"llama.attention.head_count", uint32(heads)},
		{"llama.attention.layer_norm_rms_epsilon", float32(1e-5)},
		{"tokenizer.ggml.model", "llama"},
		{"tokenizer.ggml.tokens", m.tokens},
		{"tokenizer.ggml.token_type", m.types},
		{"tokenizer.ggml.bos_token_id", uint32(1)},
		{"tokenizer.ggml.eos_token_id", uint32(endOfTurn)},
		{"tokenizer.ggml.add_bos_token", false},
		{"tokenizer.ggml.add_space_prefix", false},
		{"tokenizer.chat_template", template},
	}, m.weights(layers))
}

// weights makes each token lead to its successor.
func (m *model) weights(layers int) []tensor {
	vocabulary := len(m.tokens)
	dice := rand.New(rand.NewPCG(1, 2))
	random := func(name string, rows int, spread float64) tensor {
		values := make([]float32, rows*width)
		for i := range values {
			values[i] = float32(dice.NormFloat64() * spread)
		}
		return tensor{name, []uint64{width, uint64(rows)}, values}
	}
	ones := func(name string) tensor { return tensor{name, []uint64{width}, slices.Repeat([]float32{1}, width)} }

	embedding := random("token_embd.weight", vocabulary, 1)
	output := random("output.weight", vocabulary, 0)
	for token, next := range m.next {
		if next == 0 {
			continue
		}
		for i, value := range embedding.values[token*width:][:width] {
			output.values[next*width+i] += value
		}
	}
	tensors := []tensor{embedding, output, ones("output_norm.weight")}
	for layer := range layers {
		name := func(part string) string { return fmt.Sprintf("blk.%d.%s.weight", layer, part) }
		tensors = append(tensors, ones(name("attn_norm")), ones(name("ffn_norm")))
		for _, part := range []string{"attn_q", "attn_k", "attn_v", "attn_output", "ffn_gate", "ffn_up", "ffn_down"} {
			tensors = append(tensors, random(name(part), width, layerSpread))
		}
	}
	return tensors
}
