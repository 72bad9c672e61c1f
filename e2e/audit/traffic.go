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
			probe := &Request{Client: Keyless, Capped: r.plan.Cap > 0, Class: class, PromptTokens: 16, OutputTokens: 1}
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
	request := &Request{
		ID: id, Client: clients[dice.IntN(len(clients))], Class: classes[dice.IntN(len(classes))],
		Stream: dice.IntN(6) > 0, Tool: dice.IntN(12) == 0, Sampled: dice.IntN(5) > 0,
		PromptTokens: 16 + dice.IntN(2*r.plan.MeanPromptTokens), OutputTokens: 1 + dice.IntN(2*r.plan.MeanOutputTokens),
		Answers: make([]*Answer, 1),
	}
	if dice.IntN(10) == 0 {
		request.OutputTokens = 1 + dice.IntN(3) // acceptance and the last token almost coincide
	}
	r.specialize(request)
	switch request.Client {
	case Twins:
		request.Answers = make([]*Answer, 2)
		request.AwayS = []float64{0, 0, 0.002, dice.Float64() * r.plan.LongestAwayS}[dice.IntN(4)]
	case Hopper:
		// The role is event 1, so the last token is event OutputTokens+1, and the usage follows it.
		last := request.OutputTokens + 1
		places := []int{0, 1, 2, dice.IntN(last), last - 1, last, last + 1}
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
		request.Capped, request.Client, request.Stream, request.Tool = true, Literal, true, false
	case r.plan.OddPrompts && request.ID%oddEvery == 1:
		request.PromptTokens = contextTokens + request.ID%1000
	case r.plan.OddPrompts && request.ID%oddEvery == 2:
		request.Images = contextTokens/imageTokens + 2
	}
}

// prompt has four bytes for each token, and differs between requests.
func (q *Request) prompt() string {
	return fmt.Sprintf("%016d", q.ID) + strings.Repeat("word", q.PromptTokens-4)
}

func (q *Request) body() map[string]any {
	var content any = q.prompt()
	if q.Images > 0 {
		image := map[string]any{"type": "image_url", "image_url": map[string]string{"url": "data:image/png;base64,AAAA"}}
		content = append(slices.Repeat([]any{image}, q.Images), map[string]string{"type": "text", "text": q.prompt()})
	}
	body := map[string]any{
		"model": q.Class, "stream": q.Stream, "messages": []map[string]any{{"role": "user", "content": content}},
		"sim_output_tokens": q.OutputTokens, "sim_sampled": q.Sampled, "sim_request_id": q.ID,
	}
	if q.Stream {
		body["stream_options"] = map[string]bool{"include_usage": true}
	}
	if q.Tool {
		body["tools"] = []map[string]any{{"type": "function", "function": map[string]string{"name": "note"}}}
		body["sim_tool_calls"] = 1
	}
	return body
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
	reading.ToS, reading.Text = r.nowS(), reading.content.String()+reading.arguments.String()
	return &reading.Answer
}
