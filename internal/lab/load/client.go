package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// patienceS is how long after its last token was due a request is given up as lost.
const patienceS = 60

// To keep records small, hops are recorded only if the first token took more than slowStartShare of its target, and for one request in sampleEvery.
const slowStartShare, sampleEvery = 0.7, 13

var errHungUp = errors.New("the drill has ended")

// ask sends one request and follows it to its end. It is timed from when it was
// due, so that a generator which falls behind cannot flatter the site.
func (g *Generator) ask(ctx context.Context, arrival traffic.Arrival) record.Request {
	target := g.Targets[arrival.Class]
	result := record.NewRequest(arrival)
	result.Router, result.Pool = arrival.Router%len(g.Routers), arrival.Class.Home()
	result.Shard = g.Shard
	dueS := target.FirstTokenS(result.PromptTokens) + float64(result.WantTokens)*target.PerTokenS()
	waitS, giveUp := arrival.MayWaitS+dueS+patienceS, context.DeadlineExceeded
	if leftS := g.HangUpS - g.nowS(); g.HangUpS > 0 && leftS < waitS {
		waitS, giveUp = leftS, errHungUp
	}
	ctx, cancel := context.WithTimeoutCause(ctx, g.Clock.Real(waitS), giveUp)
	defer cancel()
	ctx, visited := withVisits(ctx)

	body, tag := chatBody(arrival, result.ID, g.Sampled)
	checker := answer{result: &result, perTokenS: target.PerTokenS(), tag: tag, tagSet: !g.Sampled, sampled: g.Sampled}
	err := g.stream(ctx, cmp.Or(g.TenantKeys[arrival.Key], g.ResidencyKeys[arrival.MayRunIn.String()], g.APIKey), &arrival, body, &checker)
	result.EndS, result.Sites = g.nowS(), visited.otherSites()
	if routers := visited.routers(); len(routers) > 0 {
		result.Router, result.Retries = routers[0], routers[1:]
	}

	result.Search = visited.searched()
	slow, sampled := result.FirstS > slowStartShare*target.FirstTokenS(result.PromptTokens), result.Tokens > 0 && result.ID%sampleEvery == 0
	if slow || sampled {
		result.Hops = visited.hops(g.Clock, g.OriginS+result.SentS)
	}
	if result.Hops != nil {
		result.Hops.Sampled, result.Hops.Quick = sampled, !slow
	}

	switch {
	case err == nil:
		result.Outcome = record.Completed
		return result
	case result.Code == http.StatusTooManyRequests || result.Code == http.StatusServiceUnavailable:
		result.Outcome = record.Refused
	case errors.Is(context.Cause(ctx), errHungUp):
		result.Outcome = record.Unfinished
		return result
	case ctx.Err() != nil:
		result.Outcome = record.Lost
	default:
		result.Outcome = record.Failed
	}
	result.Error = err.Error()
	return result
}

func (g *Generator) stream(ctx context.Context, apiKey string, arrival *traffic.Arrival, body []byte, checker *answer) error {
	result := checker.result
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, g.Routers[result.Router]+"/v1/chat/completions", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{
		chat.HeaderSearch: {"1"},
		"Authorization":   {"Bearer " + apiKey},
		"Content-Type":    {"application/json"},
		"Idempotency-Key": {fmt.Sprintf("%sdrill-%.3f-%d", chat.PrivateKeyPrefix, g.OriginS, result.ID)},
	}
	if arrival.ExpectedTokens > 0 {
		request.Header.Set(chat.HeaderExpectedTokens, strconv.Itoa(arrival.ExpectedTokens))
	}
	if g.Direct && arrival.Session != "" {
		request.Header.Set(SessionHeader, name(xxhash.Sum64String(arrival.Session)))
	}
	response, err := g.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		result.Code = response.StatusCode
		text, _ := io.ReadAll(io.LimitReader(response.Body, readBytes)) // the status is the news
		return fmt.Errorf("%s: %s", response.Status, brief(text))
	}
	return checker.read(response.Body, g.nowS)
}
