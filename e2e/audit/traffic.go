//go:build long

package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const (
	// patienceS is how long a client waits for any request to end.
	patienceS = 90
	// contextTokens is the context of both models, and imageTokens what Ebbgate estimates for an image.
	contextTokens = 131072
	imageTokens   = 1024
)

// awaitService returns once every router has served both pools.
func (r *run) awaitService(ctx context.Context) error {
	for router := range r.site.Routers {
		for _, class := range []string{"large", "small"} {
			probe := &Request{
				API: Chat, Client: Keyless, Tenant: len(r.site.TenantKeys), Capped: r.plan.Cap > 0, Class: class, PromptTokens: 16, OutputTokens: 1,
			}
			for r.ask(ctx, probe, router).Outcome != Completed {
				if ctx.Err() != nil || r.nowS() > patienceS {
					return errors.New("the site does not serve")
				}
				r.sleep(0.1)
			}
		}
	}
	return nil
}

// sendTraffic is open-loop: a slow site does not slow it.
func (r *run) sendTraffic(ctx context.Context) {
	dice := r.dice(diceTraffic)
	var clients sync.WaitGroup
	for id, dueS := 1, 0.0; dueS < r.plan.ForS && ctx.Err() == nil; id++ {
		r.sleep(dueS - r.nowS())
		request, router := r.draw(dice, id), dice.IntN(len(r.site.Routers))
		r.add(func(h *History) { h.Requests = append(h.Requests, request) })
		for i := range request.Answers {
			clients.Go(func() {
				r.sleep(float64(i) * request.AwayS)
				request.Answers[i] = r.ask(ctx, request, (router+i)%len(r.site.Routers))
			})
		}
		dueS += dice.ExpFloat64() / r.plan.RatePerS
	}
	clients.Wait()
}

func (r *run) draw(dice *rand.Rand, id int) *Request {
	clients := []Client{Literal, Literal, Literal, Official, Official, Official, Hopper, Hopper, Twins, Keyless}
	classes := []string{"large", "flex", "flex", "small"}
	apis := []API{Chat, Chat, Chat, Chat, Chat, Responses, Responses, Messages, Messages, Completions, Completions, Embeddings}
	request := &Request{
		ID: id, Client: clients[dice.IntN(len(clients))], Class: classes[dice.IntN(len(classes))],
		API: apis[dice.IntN(len(apis))], Tenant: id % (1 + len(r.site.TenantKeys)), Stream: dice.IntN(5) > 0, Sampled: dice.IntN(5) > 0,
		PromptTokens: 16 + dice.IntN(2*r.plan.MeanPromptTokens), OutputTokens: 1 + dice.IntN(2*r.plan.MeanOutputTokens),
		Answers: make([]*Answer, 1),
	}
	if dice.IntN(10) == 0 {
		request.OutputTokens = 1 + dice.IntN(3) // acceptance and the last token almost coincide
	}
	r.specialize(request)
	request.shape(dice)
	switch request.Client {
	case Twins:
		request.Answers = make([]*Answer, 2)
		request.AwayS = []float64{0, 0, 0.002, dice.Float64() * r.plan.LongestAwayS}[dice.IntN(4)]
	case Hopper:
		// The role is event 1, so the last token is event tokens+1, and the usage follows it.
		last := request.tokens() + 1
		places := []int{0, 1, 2, dice.IntN(last), request.ReasoningTokens + 1, last - 1, last, last + 1}
		request.Stream = true
		request.HopAfter = []int{places[dice.IntN(len(places))], places[dice.IntN(len(places))]}
		slices.Sort(request.HopAfter)
		if dice.IntN(4) == 0 {
			request.HopAfter, request.AwayS = request.HopAfter[1:], dice.Float64()*r.plan.LongestAwayS
		}
	}
	sum := sha256.Sum256([]byte(request.prompt()))
	request.Tag = hex.EncodeToString(sum[:2])
	return request
}

// specialize turns some requests into those that test a key's cap or the models' context.
func (r *run) specialize(request *Request) {
	const oddEvery = 60
	switch {
	case r.plan.Cap > 0 && request.ID%3 == 0:
		request.API = Chat
		request.Capped = true
		request.Tenant = 0
		request.Client = Literal
		request.Stream = true
	case r.plan.OddPrompts && request.ID%oddEvery == 1:
		request.PromptTokens = contextTokens + request.ID%1000
	case r.plan.OddPrompts && request.ID%oddEvery == 2:
		request.API, request.Images = Chat, contextTokens/imageTokens+2
	}
}

// prompt has four bytes for each token, and differs between requests.
func (q *Request) prompt() string {
	return fmt.Sprintf("%016d", q.ID) + strings.Repeat("word", q.PromptTokens-4)
}

// shape gives the request what its API can carry. Reasoning is taken out of the answer, so that the load stays the plan's.
func (q *Request) shape(dice *rand.Rand) {
	if q.API == Embeddings {
		q.Stream, q.OutputTokens = false, 0
		if q.Class == "flex" {
			q.Class = "small"
		}
		if q.Client == Hopper {
			q.Client = Literal
		}
		return
	}
	if q.API != Completions && dice.IntN(3) == 0 {
		q.ReasoningTokens = q.OutputTokens * 3 / 5
		q.OutputTokens -= q.ReasoningTokens
	}
	if q.API != Completions && !q.Capped && dice.IntN(4) == 0 {
		q.CallTokens = min(q.OutputTokens, 1+dice.IntN(2*q.OutputTokens))
	}
}

// idempotencyKey is shared by one request of each tenant, and their answers must not mix.
func (r *run) idempotencyKey(request *Request) string {
	if request.Capped {
		return fmt.Sprintf("%s-%d", r.name, request.ID)
	}
	return fmt.Sprintf("%s-%d", r.name, request.ID-request.Tenant)
}

func (r *run) ask(ctx context.Context, request *Request, router int) *Answer {
	ctx, cancel := context.WithTimeout(ctx, r.wall(patienceS))
	defer cancel()
	reading := &reading{run: r, request: request, Answer: Answer{Span: Span{FromS: r.nowS()}}}
	if request.Client == Official {
		reading.askOfficially(ctx, router)
	} else {
		reading.askLiterally(ctx, router)
	}
	if reading.Outcome == Failed && ctx.Err() != nil {
		reading.Outcome = Lost
	}
	reading.ToS = r.nowS()
	return &reading.Answer
}
