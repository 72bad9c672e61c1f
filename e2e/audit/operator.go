//go:build long

package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
)

// commandS outlasts any run, so that a command ends only when an operator ends it.
const commandS = 3600

func (r *run) operate(ctx context.Context) {
	var operators sync.WaitGroup
	if r.plan.Churn {
		for operator := range uint64(2) {
			operators.Go(func() { r.churn(ctx, operator) })
		}
	}
	if r.plan.CutShare > 0 {
		dice := r.dice(diceOperator)
		r.sleep(r.plan.CutAtS - r.nowS())
		powerKW, _ := r.truePowerKW(ctx)
		order := Order{ID: r.name + "-cut", CutKW: powerKW * r.plan.CutShare, ForS: commandS}
		r.insist(ctx, dice, Curtail, order)
		r.sleep(r.plan.ForS - r.nowS())
		r.insist(ctx, dice, Release, order)
	}
	operators.Wait()
}

// churn steps commands up and down, repeats and releases them, and now and then walks away from an unknown outcome.
func (r *run) churn(ctx context.Context, operator uint64) {
	dice := r.dice(diceOperator + operator)
	var last Order
	for n := 0; !r.over(ctx); n++ {
		r.sleep(dice.Float64())
		order := Order{
			ID: fmt.Sprintf("%s-%d-%d", r.name, operator, n), CutKW: float64(1 + dice.IntN(r.plan.Large)), ForS: commandS,
			Replaces: r.latest.Load().CommandID,
		}
		move := dice.IntN(8)
		switch {
		case move < 2 && last.ID != "":
			r.insist(ctx, dice, Release, last)
		case move == 2 && last.ID != "":
			r.insist(ctx, dice, Curtail, last)
		case move == 3:
			r.call(ctx, dice, Curtail, order)
		default:
			r.insist(ctx, dice, Curtail, order)
			last = order
		}
		r.call(ctx, dice, List, Order{})
	}
}

// insist repeats a call until it has a definite answer.
func (r *run) insist(ctx context.Context, dice *rand.Rand, op Op, order Order) {
	for untilS := r.nowS() + patienceS; ctx.Err() == nil && r.nowS() < untilS; r.sleep(0.05) {
		if code := r.call(ctx, dice, op, order).Code; code != 0 && code != http.StatusServiceUnavailable {
			return
		}
	}
}

// watchStatus does not wait for one reply before it asks again, so a paused controller hides nothing.
func (r *run) watchStatus(ctx context.Context) {
	var calls sync.WaitGroup
	for n := uint64(0); ctx.Err() == nil; n++ {
		calls.Go(func() {
			if call := r.call(ctx, r.dice(^n), Look, Order{}); call.succeeded() {
				r.latest.Store(&call.Status)
			}
		})
		r.sleep(0.2)
	}
	calls.Wait()
}

// watchEvidence reads the record of the command in force each second, and returns the commands that it has read.
func (r *run) watchEvidence(ctx context.Context) map[string]bool {
	read := map[string]bool{}
	for dice := r.dice(diceEvidence); !r.over(ctx); r.sleep(1) {
		if id := r.latest.Load().CommandID; id != "" && r.call(ctx, dice, Record, Order{ID: id}).succeeded() {
			read[id] = true
		}
	}
	return read
}

// call asks a controller chosen by the dice, and records the exchange.
func (r *run) call(ctx context.Context, dice *rand.Rand, op Op, order Order) Call {
	ctx, cancel := context.WithTimeout(ctx, r.wall(5))
	defer cancel()
	call := Call{Span: Span{FromS: r.nowS()}, Op: op, Order: order, Controller: dice.IntN(len(r.site.Controllers))}
	if op == Curtail || op == Release {
		announce(r.writing, 0)
	}
	code, body, err := r.exchange(ctx, call)
	if err == nil {
		call.Code = code
		err = call.decode(body)
	}
	if err != nil {
		call.Code = 0
		call.Error = err.Error()
		call.Refused = neverSent(err)
	}
	call.ToS = r.nowS()
	r.add(func(h *History) { h.Calls = append(h.Calls, call) })
	return call
}

func (r *run) exchange(ctx context.Context, call Call) (code int, body []byte, err error) {
	method, path := http.MethodGet, "/v1/curtailments"
	switch call.Op {
	case Curtail:
		method = http.MethodPost
		body, err = json.Marshal(call.Order)
		if err != nil {
			return 0, nil, err
		}
	case Release:
		method, path = http.MethodDelete, path+"/"+call.Order.ID
	case Record:
		path += "/" + call.Order.ID + "/record"
	case Look:
		path = "/v1/status"
	}
	request, err := http.NewRequestWithContext(ctx, method, r.site.Controllers[call.Controller].URL+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.site.OperatorToken)
	response, err := r.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

func (c *Call) decode(body []byte) error {
	switch {
	case !c.succeeded():
		var failure struct {
			Error   apiError
			Outcome string
		}
		err := json.Unmarshal(body, &failure)
		c.Error, c.Refused = failure.Error.Error(), failure.Outcome == "refused"
		return err
	case c.Op == Look:
		return json.Unmarshal(body, &c.Status)
	case c.Op == Record:
		return json.Unmarshal(body, &c.Evidence)
	case c.Op == List:
		return json.Unmarshal(body, &struct{ Curtailments *[]Command }{&c.Commands})
	default:
		c.Commands = make([]Command, 1)
		return json.Unmarshal(body, &c.Commands[0])
	}
}
