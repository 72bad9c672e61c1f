//go:build long

package kubernetes_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/resume"
)

// load is OpenAI's own client on the resume transport. It knows only the routers' Service, and never repeats a request itself.
type load struct {
	t                    *testing.T
	client               openai.Client
	whole, refused, lost atomic.Int64
	// fromV2 counts the replies that name that revision.
	fromV2 atomic.Int64
	// keyed counts the requests with their caller's own key. A third have one, from when the site first takes one after sendCallersKeys.
	keyed                 atomic.Int64
	sendCallersKeys, stop func()
}

func startLoad(t *testing.T, key string, perS float64) *load {
	transport, err := resume.New(resume.Config{Routers: []string{routerURL}})
	require.NoError(t, err)
	l := &load{t: t, client: openai.NewClient(
		option.WithBaseURL(routerURL+"/v1"), option.WithAPIKey(key), option.WithMaxRetries(0), option.WithHTTPClient(&http.Client{Transport: transport}),
		option.WithJSONSet("sim_prompt_tokens", 500),
	)}
	sending, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	l.sendCallersKeys = func() {
		running.Go(func() {
			for sending.Err() == nil && l.ask("is the key table open?", 1, option.WithHeader("Idempotency-Key", "first")) != nil {
				time.Sleep(time.Second)
			}
			l.keyed.Add(1)
		})
	}
	running.Go(func() {
		dice := rand.New(rand.NewPCG(1, 1))
		for number := 0; sending.Err() == nil; number++ {
			tokens := 20 + dice.IntN(200)
			if dice.IntN(20) == 0 { // these outlast a cut's deadline, and a stopping router's notice
				tokens += 800
			}
			var options []option.RequestOption
			if number%3 == 0 && l.keyed.Load() > 0 {
				options = append(options, option.WithHeader("Idempotency-Key", fmt.Sprint("order-", l.keyed.Add(1))))
			}
			running.Go(func() { l.judge(l.ask(fmt.Sprint("question ", number), tokens, options...)) })
			time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / perS))
		}
	})
	l.stop = func() {
		stop()
		running.Wait()
	}
	t.Cleanup(l.stop)
	return l
}

func (l *load) awaitCallersKeys() {
	require.Eventually(l.t, func() bool { return l.keyed.Load() > 0 }, patience, 100*time.Millisecond)
}

// ask returns nil if the answer is exactly the simulator's for the question.
func (l *load) ask(question string, tokens int, options ...option.RequestOption) error {
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	var reply *http.Response
	stream := l.client.Chat.Completions.NewStreaming(ctx,
		openai.ChatCompletionNewParams{Model: "large", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(question)}},
		append(options, option.WithJSONSet("sim_output_tokens", tokens), option.WithResponseInto(&reply))...)
	defer stream.Close()
	var got, want strings.Builder
	for stream.Next() {
		for _, choice := range stream.Current().Choices {
			got.WriteString(choice.Delta.Content + choice.FinishReason)
		}
	}
	if reply != nil && reply.Header.Get("Ebbgate-Revision") == "@v2" {
		l.fromV2.Add(1)
	}
	sum := sha256.Sum256([]byte(question))
	for k := range tokens {
		fmt.Fprintf(&want, "L%d.%x ", k, sum[:2])
	}
	if stream.Err() == nil && got.String() != want.String()+"stop" {
		return fmt.Errorf("an answer of %d tokens came as %q", tokens, &got)
	}
	return stream.Err()
}

func (l *load) judge(err error) {
	status, answered := errors.AsType[*openai.Error](err)
	if answered {
		err = fmt.Errorf("%w: %s", err, status.Message)
	}
	switch {
	case err == nil:
		l.whole.Add(1)
	case l.t.Context().Err() != nil: // the test has failed already
	case errors.Is(err, resume.ErrUnreachable), answered && (status.StatusCode == http.StatusTooManyRequests || status.StatusCode == http.StatusServiceUnavailable):
		l.refused.Add(1)
		l.t.Log("refused: ", err)
	default:
		l.lost.Add(1)
		l.t.Log("lost: ", err)
	}
}

// watchPower runs a step, and gives the site's true power meanwhile.
func watchPower(ctx context.Context, step func()) (meanKW, peakKW float64) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var sumKW, samples float64
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			if kw, err := trueKW(ctx); err == nil {
				sumKW, samples, peakKW = sumKW+kw, samples+1, max(peakKW, kw)
			}
		}
	})
	step()
	stop()
	sampling.Wait()
	return sumKW / samples, peakKW
}
