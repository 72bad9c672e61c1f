package calibrate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

const (
	leastEmbeddingContextTokens = 128
	// passageTokens is the length of a usual input.
	passageTokens = 256
	// mostInputs is the most that a router takes in one request.
	mostInputs = 2048
)

// sweepEmbeddings measures an engine that only embeds. It decodes nothing, so a request counts as one step, whose time grows with its tokens.
// Requests go one at a time. An engine that overlaps several is then a little faster than its profile, which its gate finds out.
func (s *sweep) sweepEmbeddings(ctx context.Context, profile model.Profile) (*Result, error) {
	longest := s.ContextTokens * 3 / 4
	passage := min(passageTokens, longest)
	loads := []batch{
		{inputs: 1, tokens: passage / 8}, {inputs: 1, tokens: passage}, {inputs: 4, tokens: passage}, {inputs: 32, tokens: passage},
		{inputs: 12, tokens: passage / 2, heldOut: true}, {inputs: 1, tokens: min(8*passage, longest), heldOut: true},
	}
	s.total = len(loads) + 2
	if err := s.rest(ctx, &profile); err != nil {
		return nil, err
	}
	for _, load := range loads {
		s.begin(load.String())
		sample, err := s.measureBatch(ctx, load)
		if err != nil {
			return nil, fmt.Errorf("at %s: %w", load, err)
		}
		s.samples = append(s.samples, sample)
	}
	if err := s.empty(ctx, &profile); err != nil {
		return nil, err
	}
	// An input's memory is free as soon as it has been read, so only time limits what the engine can be given.
	profile.MaxRunning, profile.KVTokens = s.MaxRunning, cmp.Or(s.KVTokens, mostInputs*s.ContextTokens)
	profile.NoPrefixCache = true
	return fitEmbeddings(profile, s.samples, s.StatedPower)
}

// batch is a request for the embeddings of several inputs, of so many tokens each.
type batch struct {
	inputs, tokens int
	heldOut        bool
}

func (b batch) String() string { return fmt.Sprintf("%d × %d tokens", b.inputs, b.tokens) }

// measureBatch sends one such request after another.
func (s *sweep) measureBatch(ctx context.Context, load batch) (Sample, error) {
	var endsS []float64
	var tokens int
	var cancel func()
	var send func()
	send = func() {
		cancel = s.bench.Send(Request{Inputs: load.inputs, PromptTokens: load.tokens, Done: func(atS float64, counted int) {
			endsS, tokens = append(endsS, atS), counted
			send()
		}})
	}
	send()
	defer func() { cancel() }()
	if err := s.bench.Wait(ctx, settleS); err != nil {
		return Sample{}, err
	}
	endsS = nil
	var power readings
	if err := power.follow(ctx, s.bench, func() bool { return len(endsS) <= leastPrompts || endsS[len(endsS)-1]-endsS[0] < windowS }); err != nil {
		return Sample{}, err
	}
	return Sample{
		Load: load.String(), Running: 1, PromptTokens: float64(tokens), PromptLength: float64(tokens) / float64(load.inputs),
		StepMs: 1000 * (endsS[len(endsS)-1] - endsS[0]) / float64(len(endsS)-1), W: power.mean(math.Inf(-1), math.Inf(1)), HeldOut: load.heldOut,
	}, nil
}

// fitEmbeddings is fit for samples whose sizes rise.
func fitEmbeddings(profile model.Profile, samples []Sample, stated *StatedPower) (*Result, error) {
	fitted := slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return s.HeldOut })
	costsMs, err := fitSteps(fitted, []int{perStep, perPromptToken})
	if err != nil {
		return nil, err
	}
	setCosts(&profile, costsMs)
	least, most := fitted[0], fitted[len(fitted)-1]
	profile.PrefillTokensPerStep = int(rounded(most.PromptTokens))
	switch {
	case stated != nil:
		stated.applyTo(&profile)
	case most.W < leastRise*profile.IdleW:
		return nil, errNoRise(profile.IdleW, most.W)
	default:
		profile.Decode = []model.PowerPoint{{Running: 1, W: max(math.Round(least.W), profile.IdleW)}}
		profile.PrefillW = fitPrefillW(&profile, fitted)
	}
	return newResult(profile, samples, stated)
}
