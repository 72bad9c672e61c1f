package calibrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
)

const (
	// settleS lets a load reach the power readings: the accelerator's own
	// averaging, the exporter's period and the poll each take up to a second.
	settleS = 4.0
	windowS = 4.0
	pollS   = 0.1
	// leastPrompts is how many prompts a window spans at least.
	leastPrompts = 3
	// A request that has no token this many steps after its prefill could have ended is waiting for room.
	stepsToStart = 20
)

// load is batch requests that decode after prompts of contextTokens and, if promptTokens is set, one prompt after another beside them.
type load struct {
	batch, contextTokens, promptTokens int
	heldOut                            bool
}

func (l load) String() string {
	name := fmt.Sprintf("%d running", l.batch)
	if l.contextTokens > shortPrompt {
		name += fmt.Sprintf(" of %d tokens", l.contextTokens)
	}
	if l.promptTokens > 0 {
		name += fmt.Sprintf(", prompts of %d", l.promptTokens)
	}
	return name
}

// Sample is what one load measured, as means over its steps.
type Sample struct {
	Load string `json:"load"`
	// Running requests decoded, with KVTokens in memory, while each step prefilled PromptTokens.
	Running      float64 `json:"running"`
	KVTokens     float64 `json:"kv_tokens"`
	PromptTokens float64 `json:"prompt_tokens_per_step"`
	// PromptLength is that of each whole prompt.
	PromptLength float64 `json:"prompt_length"`
	StepMs       float64 `json:"step_ms"`
	W            float64 `json:"w"`
	// HeldOut samples are left out of the fit.
	HeldOut bool `json:"held_out"`

	// promptStepsS holds the steps that passed during each prompt.
	promptStepsS [][]float64
	// kvCapacity is the size of KV memory, or 0 without a gauge.
	kvCapacity float64
	// ranks counts those of a group, and is 0 for any other engine.
	ranks int
}

// trial is one load on the engine.
type trial struct {
	*sweep
	load
	// cancels stop each decoding request and, last, the prompt.
	cancels []func()
	// running counts the decoding requests that have a token, and held their prompts' and answers' tokens.
	running, held int
	now           mark
	marks         []mark
}

// mark is the counters at one moment: the end of a prompt, if the load has any.
type mark struct {
	atS float64
	// kvReads sums, over tokens, the KV memory that their requests held.
	tokens, kvReads, promptTokens int
	// stepsS are those that the first decoding request saw since the last mark.
	stepsS []float64
}

func (s *sweep) measure(ctx context.Context, l load) (Sample, error) {
	t := &trial{sweep: s, load: l, cancels: make([]func(), l.batch)}
	for n := range l.batch {
		t.decode(n)
	}
	sample, err := t.observe(ctx)
	for _, cancel := range t.cancels {
		cancel()
	}
	if err == nil {
		err = s.awaitAtMost(ctx, 0, leftoversS)
	}
	if err != nil {
		return Sample{}, fmt.Errorf("at %s: %w", l, err)
	}
	return sample, nil
}

// decode keeps the load's request n going.
func (t *trial) decode(n int) {
	held, lastS := 0, 0.0
	got := func(atS float64, tokens int) {
		if held == 0 {
			t.running, t.held, held = t.running+1, t.held+t.contextTokens, t.contextTokens
		} else if n == 0 {
			for range tokens {
				t.now.stepsS = append(t.now.stepsS, (atS-lastS)/float64(tokens))
			}
		}
		t.now.atS, t.now.tokens, t.now.kvReads = atS, t.now.tokens+tokens, t.now.kvReads+tokens*held
		t.held, held, lastS = t.held+tokens, held+tokens, atS
	}
	t.cancels[n] = t.bench.Send(Request{PromptTokens: t.contextTokens, OutputTokens: t.answerTokens, Got: got, Done: func(float64, int) {
		t.running, t.held = t.running-1, t.held-held
		t.decode(n)
	}})
}

func (t *trial) prefill() {
	done := func(atS float64, promptTokens int) {
		t.now.atS, t.now.promptTokens = atS, promptTokens
		t.mark()
		t.prefill()
	}
	t.cancels = append(t.cancels[:t.batch],
		t.bench.Send(Request{PromptTokens: t.promptTokens, OutputTokens: 1, Got: func(float64, int) {}, Done: done}))
}

func (t *trial) mark() {
	t.marks = append(t.marks, t.now)
	t.now.stepsS = nil
}

// awaitBatch returns once every request decodes, or the rest are left waiting.
func (t *trial) awaitBatch(ctx context.Context) error {
	patience := stepsToStart + t.contextTokens/budgetUnit
	for most, tokensThen := 0, 0; most < t.batch && (most == 0 || t.now.tokens-tokensThen < patience*most); {
		if err := t.bench.Wait(ctx, pollS); err != nil {
			return err
		}
		if t.running > most {
			most, tokensThen = t.running, t.now.tokens
		}
	}
	return nil
}

// observe lets the load settle, and then measures it for a window.
func (t *trial) observe(ctx context.Context) (Sample, error) {
	if err := t.awaitBatch(ctx); err != nil {
		return Sample{}, err
	}
	if t.promptTokens > 0 {
		t.prefill()
	}
	if err := t.bench.Wait(ctx, settleS); err != nil {
		return Sample{}, err
	}
	t.marks = nil
	var power readings
	running := 0
	err := power.follow(ctx, t.bench, func() bool {
		if t.promptTokens == 0 {
			t.mark()
		}
		running = max(running, t.running)
		return len(t.marks) <= leastPrompts || t.marks[len(t.marks)-1].atS-t.marks[0].atS < windowS
	})
	if err != nil {
		return Sample{}, err
	}
	sample := Sample{Running: float64(running), W: power.mean(math.Inf(-1), math.Inf(1)), HeldOut: t.heldOut, ranks: t.ranks}
	sample.Load = load{batch: running, contextTokens: t.contextTokens, promptTokens: t.promptTokens}.String()
	if gauges, ok := t.bench.Gauges(ctx); ok && gauges.KVShare > 0 {
		sample.kvCapacity = float64(t.held) / cmp.Or(gauges.MeanKVShare, gauges.KVShare)
	}
	if err := sample.addSteps(t.marks); err != nil {
		return Sample{}, err
	}
	return sample, t.awaitAtMost(ctx, len(t.cancels), windowS)
}

func (s *Sample) addSteps(marks []mark) error {
	first, last := marks[0], marks[len(marks)-1]
	if last.tokens == first.tokens {
		return errors.New("the engine made no tokens")
	}
	steps := float64(last.tokens-first.tokens) / s.Running
	for _, m := range marks[1:] {
		s.PromptTokens += float64(m.promptTokens) / steps
		s.PromptLength += float64(m.promptTokens) / float64(len(marks)-1)
		s.promptStepsS = append(s.promptStepsS, m.stepsS)
	}
	s.StepMs = 1000 * (last.atS - first.atS) / steps
	s.KVTokens = float64(last.kvReads-first.kvReads)/steps + s.PromptLength
	return nil
}
