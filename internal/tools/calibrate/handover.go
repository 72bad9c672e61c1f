package calibrate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

const (
	shortHandoverTokens, longHandoverTokens = 64, 16384
	// handoverTries are made at each length, and the quickest counts. The first also connects the two engines.
	handoverTries = 3
	// A fetch that takes more than slowestFetchShare of the time to read the prompt cannot be told from no fetch at all.
	slowestFetchShare = 0.7
)

// measureHandover returns the milliseconds that the engine takes to fetch one token's context from the Worker.
// It also checks that the engine fetches at all: vLLM with no connector reads the prompt itself, and says nothing.
func (b *liveBench) measureHandover(ctx context.Context, contextTokens int) (perTokenMs float64, err error) {
	lengths := [2]int{shortHandoverTokens, min(longHandoverTokens, contextTokens/2)}
	fetchS, readS := [2]float64{math.Inf(1), math.Inf(1)}, [2]float64{math.Inf(1), math.Inf(1)}
	for at, tokens := range lengths {
		for range handoverTries {
			fetched, read, err := b.timeHandover(ctx, tokens)
			if err != nil {
				return 0, err
			}
			fetchS[at], readS[at] = min(fetchS[at], fetched), min(readS[at], read)
		}
	}
	if fetchS[1]-fetchS[0] > slowestFetchShare*(readS[1]-readS[0]) {
		return 0, fmt.Errorf("the engine took %.2f s for a prompt that the worker had read, and %.2f s for one that it read itself: "+
			"start it with --kv-transfer-config, and check the link between the two", fetchS[1], readS[1])
	}
	const precisionMs = 1e-5
	perTokenMs = 1000 * (fetchS[1] - fetchS[0]) / float64(lengths[1]-lengths[0])
	return max(math.Round(perTokenMs/precisionMs), 1) / (1 / precisionMs), nil
}

// timeHandover returns the engine's time to a first token for a new prompt, when the worker has read it and when it has not.
func (b *liveBench) timeHandover(ctx context.Context, tokens int) (fetchS, readS float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	body, err := b.client.body(ctx, Request{PromptTokens: tokens, OutputTokens: 1})
	if err != nil {
		return 0, 0, err
	}
	call := upstream.Call{RequestID: rand.Text(), SharedID: true, Body: chat.PrefillBody(body)}
	var handover chat.Handover
	reply, err := b.Worker.Reply(ctx, call)
	if err == nil {
		handover, err = chat.ReadHandover(reply)
	}
	if errors.Is(err, chat.ErrNoConnector) {
		return 0, 0, fmt.Errorf("start the worker with --kv-transfer-config: %w", err)
	} else if err != nil {
		return 0, 0, fmt.Errorf("the worker: %w", err)
	}

	call.Body = chat.DecodeBody(chat.PromptOnly(body), handover.Params, rand.Text())
	begunS := b.NowS()
	if reply, err = b.Engine.Reply(ctx, call); err == nil {
		err = handover.CheckFetch(reply)
	}
	fetchedS := b.NowS()
	if err == nil {
		_, err = b.Engine.Reply(ctx, upstream.Call{Body: chat.PromptOnly(body)})
	}
	if err != nil {
		return 0, 0, fmt.Errorf("the engine: %w", err)
	}
	return fetchedS - begunS, b.NowS() - fetchedS, nil
}
