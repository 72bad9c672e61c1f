package upstream

import (
	"context"
	"errors"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// fingerprintPrompts leave the next token open, so that any tuning moves its probabilities. A change to them changes every revision.
// They are sent with no chat template, since some print the date. None is a tiny prompt, and none fills a chunk of a store that other weights wrote.
var fingerprintPrompts = [...]string{
	"Of all words, my favourite one is", "Once upon a time there lived a", "The best advice that I can give:\n", "import os\nimport sys\nimport",
	"Q: Who are you?\nA:", "Here is a random number for you: ", "Il était une fois, dans un", "你好，我们今天要讨论的是",
	"After the fall, the patient was given", "I am sorry to say it, but", "Let us solve it. Step 1.", `{"id": 7, "name": "`,
}

// readFingerprint goes on asking the engine for the likeliest tokens after each prompt. It gives an empty fingerprint if the engine has no logprobs.
func (p *IsolationProof) readFingerprint(ctx context.Context, rank *int) (fleet.Fingerprint, error) {
	for failures := 0; !p.noLogprobs && len(p.logprobs) < len(fingerprintPrompts); {
		body := Canary{Model: p.model}.body(fields{
			"prompt": fingerprintPrompts[len(p.logprobs)], "max_tokens": 1, "temperature": 0, "logprobs": fleet.FingerprintTokens, "cache_prompt": false,
		})
		reply, err := retryBroken(ctx, func() ([]byte, error) {
			return p.engine.Reply(ctx, Call{Endpoint: chat.Completions, Rank: rank, Body: body})
		})
		// An engine that serves, but fails this request time after time, cannot give its logprobs. One failure may be chance.
		told, answered := errors.AsType[*chat.Error](err)
		if unlessRejected(err) != nil && (!answered || told.Refusal() || p.engine.Canary(ctx, Canary{Model: p.model, Rank: rank}) != nil) {
			return "", err
		}
		if failures++; unlessRejected(err) != nil && failures < mostTrialFailures {
			continue
		}
		failures = 0
		tokens := likeliestTokens(reply)
		p.logprobs, p.noLogprobs = append(p.logprobs, tokens), len(p.logprobs) == 0 && len(tokens) == 0
	}
	if p.noLogprobs {
		return "", nil
	}
	return fleet.NewFingerprint(p.logprobs), nil
}

// likeliestTokens reads a completion's logprobs. llama.cpp gives them in the form of a chat's.
func likeliestTokens(reply []byte) (tokens []fleet.TokenLogprob) {
	logprobs := gjson.GetBytes(reply, "choices.0.logprobs")
	for token, logprob := range logprobs.Get("top_logprobs.0").ForEach {
		if logprob.Type == gjson.Number {
			tokens = append(tokens, fleet.TokenLogprob{Token: token.Str, Logprob: logprob.Num})
		}
	}
	for _, entry := range logprobs.Get("content.0.top_logprobs").Array() {
		if logprob := entry.Get("logprob"); logprob.Type == gjson.Number {
			tokens = append(tokens, fleet.TokenLogprob{Token: entry.Get("token").Str, Logprob: logprob.Num})
		}
	}
	return tokens
}
