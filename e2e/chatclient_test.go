//go:build long

package e2e_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// officialClient is openai-go as it comes, but for its address and key.
func officialClient(url, key string, options ...option.RequestOption) *openai.ChatCompletionService {
	client := openai.NewClient(append(options, option.WithBaseURL(url+"/v1"), option.WithAPIKey(key))...)
	return &client.Chat.Completions
}

func question(class, text string) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{Model: class, Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(text)}}
}

func simTokens(count int) option.RequestOption { return option.WithJSONSet("sim_output_tokens", count) }

// simText is a simulated engine's answer: letter is L or S.
func simText(letter, prompt string, tokens int) string {
	var text strings.Builder
	sum := sha256.Sum256([]byte(prompt))
	for k := range tokens {
		fmt.Fprintf(&text, "%s%d.%x ", letter, k, sum[:2])
	}
	return text.String()
}

// streamWhole streams an answer with its usage, and checks that it is one answer: one id, and one
// role and finish reason for each choice. onChunk, if not nil, is told how many chunks have come.
func streamWhole(ctx context.Context, client *openai.ChatCompletionService, params openai.ChatCompletionNewParams,
	onChunk func(count int), options ...option.RequestOption,
) (*openai.ChatCompletion, error) {
	params.StreamOptions.IncludeUsage = openai.Bool(true)
	stream := client.NewStreaming(ctx, params, options...)
	defer stream.Close()
	var whole openai.ChatCompletionAccumulator
	roles, finishes := 0, 0
	for count := 1; stream.Next(); count++ {
		if !whole.AddChunk(stream.Current()) {
			return nil, errors.New("the answer's id changed")
		}
		for _, choice := range stream.Current().Choices {
			roles, finishes = roles+min(1, len(choice.Delta.Role)), finishes+min(1, len(choice.FinishReason))
		}
		if onChunk != nil {
			onChunk(count)
		}
	}
	if choices := len(whole.Choices); stream.Err() == nil && (choices == 0 || roles != choices || finishes != choices) {
		return nil, fmt.Errorf("%w: %d choices, %d roles, %d finish reasons", errLookedWhole, choices, roles, finishes)
	}
	return &whole.ChatCompletion, stream.Err()
}

var errLookedWhole = errors.New("a broken answer ended cleanly")

// editSite adds a change to the site config, after those already asked for.
func editSite(edit func(*config.Config)) func(*local.Options) {
	return func(options *local.Options) {
		earlier := options.Edit
		options.Edit = func(site *config.Config) {
			if earlier != nil {
				earlier(site)
			}
			edit(site)
		}
	}
}

// laxTargets keeps a busy test machine from being taken for an overloaded or hung engine.
var laxTargets = editSite(func(site *config.Config) {
	lax := config.Class{FirstS: new(30.0), PerTokenMs: new(500.0), MaxGapS: new(30.0)}
	site.Classes = config.Classes{"large": lax, "small": lax, "flex": lax}
})

func oneController(options *local.Options) { options.Fleet.Controllers = 1 }

func requireStatus(t *testing.T, err error, status int) *openai.Error {
	t.Helper()
	failure, ok := errors.AsType[*openai.Error](err)
	require.True(t, ok, "want status %d, got %v", status, err)
	require.Equal(t, status, failure.StatusCode, failure.Message)
	return failure
}
