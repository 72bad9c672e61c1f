//go:build long

package audit

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const (
	testAccelerators = 72
	testCutKW        = 20
)

// cleanHistory has one request, and one command that is given at 40 s, met at 45 s and released at 100 s.
func cleanHistory() *History {
	answer := &Answer{
		Span: Span{1, 1.2}, Outcome: Completed, Text: "L0.abcd L1.abcd L2.abcd ", Chunks: []Chunk{{1.1, 0}, {1.15, 1}, {1.2, 2}},
		Tries: []Try{{AtS: 1, Status: http.StatusOK}}, IDs: []string{"a"}, Models: []string{"larkspur-large"},
		Roles: 1, Finishes: 1, Usages: []Usage{{100, 3}},
	}
	active := Command{Order: Order{ID: "c", CutKW: testCutKW, ForS: commandS}, RecordedAt: "noon", Outcome: "active"}
	active.Baseline.KW = 100
	released := active
	released.Outcome = "released"
	history := &History{
		ClockScale: 1, Cap: 1,
		Requests: []*Request{{
			ID: 1, API: Chat, Client: Literal, Class: "large", Stream: true, PromptTokens: 100, OutputTokens: 3, Tag: "abcd", Answers: []*Answer{answer},
		}},
		Starts: []Start{{AtS: 1.01, Request: 1, Pool: "large"}},
		Calls: []Call{
			{Span: Span{40, 40.1}, Op: Curtail, Order: active.Order, Code: http.StatusCreated, Commands: []Command{active}},
			{Span: Span{50, 50.1}, Op: List, Code: http.StatusOK, Commands: []Command{active}},
			{Span: Span{100, 100.1}, Op: Release, Order: active.Order, Code: http.StatusOK, Commands: []Command{released}},
			{Span: Span{101, 101.1}, Op: List, Code: http.StatusOK, Commands: []Command{released}},
		},
	}
	for i := range 2 {
		evidence := Evidence{[]Sample{{41000, 99}, {42000, 98}, {43000, 97}, {44000, 96}}, []json.RawMessage{[]byte(`{"from":1}`)}}
		history.Calls = append(history.Calls, Call{
			Span: Span{float64(60 + i), 60.1 + float64(i)}, Op: Record, Order: Order{ID: "c"}, Code: http.StatusOK, Evidence: evidence,
		})
	}
	for tenth := range 1100 {
		atS, cutKW := float64(tenth)/10, 0.0
		if atS >= 45 {
			cutKW = testCutKW
		}
		history.Power = append(history.Power, Power{atS, 100 - cutKW})
		if atS > 41 && atS < 99 && tenth%5 == 0 {
			status := Status{State: "holding", CommandID: "c", DeliveredKW: cutKW}
			history.Calls = append(history.Calls, Call{Span: Span{atS, atS + 0.01}, Op: Look, Code: http.StatusOK, Status: status})
		}
	}
	return history
}

// halveCut makes the site deliver half of the command from fromS on.
func halveCut(h *History, fromS float64) {
	for i, reading := range h.Power {
		if reading.AtS >= fromS {
			h.Power[i].KW += testCutKW / 2
		}
	}
}

func editStatus(h *History, edit func(*Status)) {
	for i := range h.Calls {
		edit(&h.Calls[i].Status)
	}
}

// addCapped adds a request of the capped key, which lasts a second or is refused at once.
func addCapped(h *History, fromS float64, outcome Outcome) *Answer {
	request := cleanHistory().Requests[0]
	answer := request.Answers[0]
	request.ID, request.Capped, answer.Span = len(h.Requests)+1, true, Span{fromS, fromS + 1}
	answer.Chunks = []Chunk{{fromS + 0.1, 0}, {fromS + 0.5, 1}, {fromS + 1, 2}}
	if outcome == Refused {
		*answer = Answer{Span: Span{fromS, fromS + 0.01}, Outcome: Refused, Error: "overloaded: this API key is at its cap"}
	}
	h.Requests = append(h.Requests, request)
	return answer
}

// endUnstarted ends the first request before any engine has started it.
func endUnstarted(h *History, outcome Outcome, status int, message string) {
	answer := h.Requests[0].Answers[0]
	*answer = Answer{Span: answer.Span, Outcome: outcome, Error: message, Tries: []Try{{AtS: 1, Status: status, RetryAfter: true}}}
	h.Starts = nil
}

// refuseAfterSilence makes the first request meet a paused router, be refused at refusedS, and get its first token at 6.1 s.
func refuseAfterSilence(h *History, refusedS float64) {
	answer := h.Requests[0].Answers[0]
	answer.ToS, answer.Chunks = 6.2, []Chunk{{6.1, 0}, {6.15, 1}, {6.2, 2}}
	answer.Tries = []Try{
		{AtS: 1},
		{AtS: refusedS, Router: 1, Status: http.StatusTooManyRequests, RetryAfter: true},
		{AtS: refusedS + 0.1, Router: 2, Status: http.StatusOK},
	}
	h.Faults, h.Starts[0].AtS = []Fault{{Span{0.5, 4}, pause, Router, 0}}, 6
}

func rejectInside200(h *History, q *Request, repeat bool) {
	q.PromptTokens = contextTokens
	endUnstarted(h, Failed, http.StatusOK, "context_length_exceeded: too long")
	q.Answers[0].Tries = []Try{{AtS: 1, Unsent: !repeat}, {AtS: 1.1, Router: 1, Status: http.StatusOK, Repeat: repeat}}
}

func TestCheckSeesPlantedBugs(t *testing.T) {
	noQuorum := []Fault{{Span{0.5, 2}, kill, Controller, 0}, {Span{0.5, 2}, kill, Controller, 1}}
	routerKilled := []Fault{{Span{1.12, 2}, kill, Router, 0}}
	movedAndRepeated := func(client Client, gateKilledS float64, reruns int) func(*History, *Request, *Answer) {
		return func(h *History, q *Request, _ *Answer) {
			q.Client, h.Faults = cmp.Or(client, q.Client), []Fault{routerKilled[0], {Span{gateKilledS, 2}, kill, Gate, 0}}
			h.Starts = append(h.Starts, slices.Repeat([]Start{{AtS: 1.125, Request: 1, Machine: 1, Pool: "large"}}, reruns)...)
		}
	}
	wait := func(a *Answer, waitS float64) { a.Chunks[2].AtS += waitS; a.ToS += waitS }
	reason := func(q *Request, a *Answer, got string) {
		q.ReasoningTokens, a.Reasoning, a.Usages[0].CompletionTokens = 2, got, 5
	}
	rethink := func(h *History, q *Request, a *Answer, faultS float64) {
		reason(q, a, "R0.abcd R1.abcd ")
		q.CallTokens, a.Text, a.Arguments, a.ToS, a.Chunks = 3, "", a.Text, 6, []Chunk{{1.1, 0}, {5, 0}}
		h.Faults, a.AfterReasoning = []Fault{{Span{faultS, 6}, kill, Gate, 0}}, []int{1}
	}
	bugs := []struct {
		name, rules string
		plant       func(h *History, q *Request, a *Answer)
	}{
		{"nothing wrong", "", func(*History, *Request, *Answer) {}},
		{"a token repeats", "wrong_length wrong_token", func(_ *History, _ *Request, a *Answer) { a.Text += "L2.abcd " }},
		{"the last token is missing", "wrong_length", func(_ *History, _ *Request, a *Answer) { a.Text = "L0.abcd L1.abcd " }},
		{"another request's answer", "wrong_token", func(_ *History, q *Request, _ *Answer) { q.Tag = "ffff" }},
		{"two runs spliced", "wrong_token", func(_ *History, q *Request, a *Answer) { q.Sampled, a.Text = true, "L0.1111 L1.1111 L2.2222 " }},
		{"a change of pool", "wrong_token", func(_ *History, q *Request, a *Answer) { q.Class, a.Text = "flex", "L0.abcd S1.abcd S2.abcd " }},
		{"small tokens", "misrouted", func(_ *History, _ *Request, a *Answer) {
			a.Text, a.Models = strings.ReplaceAll(a.Text, "L", "S"), []string{"larkspur-small"}
		}},
		{"a small engine", "misrouted", func(h *History, _ *Request, _ *Answer) { h.Starts[0].Pool = "small" }},
		{"a pinned key is downgraded", "misrouted", func(h *History, q *Request, _ *Answer) {
			q.Class, q.Tenant, h.Starts[0].Pool = "flex", neverDowngraded, "small"
		}},
		{"reasoning", "", func(_ *History, q *Request, a *Answer) { reason(q, a, "R0.abcd R1.abcd ") }},
		{"reasoning starts again unmarked", "wrong_token", func(_ *History, q *Request, a *Answer) { reason(q, a, "R0.abcd R0.abcd ") }},
		{"reasoning is cut short", "wrong_length", func(_ *History, q *Request, a *Answer) { reason(q, a, "R0.abcd ") }},
		{"text from another run than its reasoning", "wrong_token", func(_ *History, q *Request, a *Answer) {
			q.Sampled = true
			reason(q, a, "R0.1111 R1.1111 ")
		}},
		{"reasoning starts again for nothing", "needless_restart", func(_ *History, _ *Request, a *Answer) { a.Restarts = 1 }},
		{"reasoning after text", "bad_framing", func(_ *History, _ *Request, a *Answer) { a.ReasonedAfterText = true }},
		{"a call comes as text", "wrong_length", func(_ *History, q *Request, _ *Answer) { q.CallTokens = 1 }},
		{"a late call", "late", func(_ *History, q *Request, a *Answer) {
			q.CallTokens, a.Text, a.Arguments, a.ToS = 1, "L0.abcd L1.abcd ", `{"text":"L2.abcd "}`, 2.2
		}},
		{"a call's silence, and then a fault", "", func(h *History, q *Request, a *Answer) { rethink(h, q, a, 4) }},
		{"a stall in reasoning, and then a fault", "gap", func(h *History, q *Request, a *Answer) {
			rethink(h, q, a, 4)
			a.AfterReasoning = nil
		}},
		{"an overdue call, and then a fault", "gap", func(h *History, q *Request, a *Answer) {
			rethink(h, q, a, 4)
			a.Chunks[1].AtS = 5.5
		}},
		{"a fault, and then a long silence", "gap", func(h *History, q *Request, a *Answer) { rethink(h, q, a, 1.5) }},
		{"no embedding", "bad_framing", func(_ *History, q *Request, a *Answer) {
			q.API, q.OutputTokens = Embeddings, 0
			*a = Answer{Span: a.Span, Outcome: Completed, Usages: []Usage{{100, 0}}}
		}},
		{"two finishes", "bad_framing", func(_ *History, _ *Request, a *Answer) { a.Finishes++ }},
		{"prefix billed as prompt", "wrong_usage", func(_ *History, _ *Request, a *Answer) { a.Usages[0] = Usage{101, 2} }},
		{"silence", "lost", func(_ *History, _ *Request, a *Answer) { a.Outcome = Lost }},
		{"a keyed stream dies with its router", "failed", func(h *History, _ *Request, a *Answer) { h.Faults, a.Outcome = routerKilled, Failed }},
		{"a keyless one does", "", func(h *History, q *Request, a *Answer) { h.Faults, q.Client, a.Outcome = routerKilled, Keyless, Failed }},
		{"a keyless one dies with a gate", "failed", func(h *History, q *Request, a *Answer) {
			h.Faults, q.Client, a.Outcome = []Fault{{Span{1.12, 2}, kill, Gate, 0}}, Keyless, Failed
		}},
		{"an answer is lost with its gate", "", func(h *History, _ *Request, a *Answer) {
			h.Faults, a.Outcome, a.Error = []Fault{{Span{1.12, 2}, kill, Gate, 0}}, Failed, textLost
		}},
		{"it is lost, though it had left that gate", "failed", func(h *History, _ *Request, a *Answer) {
			h.Faults, a.Outcome, a.Error = []Fault{{Span{1.12, 2}, kill, Gate, 0}}, Failed, textLost
			moved := h.Starts[0]
			moved.AtS, moved.Machine = 1.13, 1
			h.Starts = append(h.Starts, moved)
		}},
		{"refused, but run", "refused_but_started", func(_ *History, _ *Request, a *Answer) { a.Outcome, a.Text = Refused, "" }},
		{"a repeat is refused", "refused_after_accepted", func(_ *History, _ *Request, a *Answer) {
			a.Tries = append(a.Tries, Try{Status: http.StatusTooManyRequests, RetryAfter: true, Resumed: true})
		}},
		{"a bare 429", "no_retry_after", func(_ *History, _ *Request, a *Answer) { a.Tries[0].Status = http.StatusTooManyRequests }},
		{"run twice", "ran_twice", func(h *History, _ *Request, _ *Answer) { h.Starts = append(h.Starts, h.Starts[0]) }},
		{"run twice while the audit has many short stalls", "ran_twice", func(h *History, _ *Request, a *Answer) {
			h.Starts = append(h.Starts, h.Starts[0])
			for range 7 {
				h.Stalls = append(h.Stalls, Span{a.FromS, a.FromS + 0.025})
			}
		}},
		{"run twice while another machine restarts", "ran_twice", func(h *History, _ *Request, _ *Answer) {
			h.Faults, h.Starts = []Fault{{Span{1, 2}, restart, Gate, 1}}, append(h.Starts, h.Starts[0])
		}},
		{"run twice while another machine's engine dies", "ran_twice", func(h *History, _ *Request, _ *Answer) {
			h.Faults, h.Starts = []Fault{{Span{0.5, 2}, kill, Sim, 1}}, append(h.Starts, h.Starts[0])
		}},
		{"a private key runs again after its router's death, before any event", "", func(h *History, q *Request, _ *Answer) {
			q.Client, h.Faults, h.Starts = Official, []Fault{{Span{1.05, 2}, kill, Router, 0}}, append(h.Starts, h.Starts[0])
		}},
		{"and after one", "ran_twice", func(h *History, q *Request, _ *Answer) {
			q.Client, h.Faults, h.Starts = Official, routerKilled, append(h.Starts, h.Starts[0])
		}},
		{"a private key is moved by a router that dies with its gate", "", movedAndRepeated(Official, 1.12, 2)},
		{"and both runs precede the gate's death", "ran_twice", movedAndRepeated(Official, 1.16, 2)},
		{"and both follow the router's", "ran_twice", func(h *History, q *Request, a *Answer) {
			movedAndRepeated(Official, 1.12, 2)(h, q, a)
			h.Starts[1].AtS, h.Starts[2].AtS = 1.19, 1.195
		}},
		{"and the gate is only paused", "ran_twice", func(h *History, q *Request, a *Answer) {
			movedAndRepeated(Official, 1.12, 2)(h, q, a)
			h.Faults[1].Kind = pause
		}},
		{"and runs once more", "ran_twice", movedAndRepeated(Official, 1.12, 3)},
		{"and its router dies well after its gate", "ran_twice", movedAndRepeated(Official, 1.03, 2)},
		{"a caller's key is moved by such a router", "ran_twice", movedAndRepeated("", 1.12, 2)},
		{"a caller's key runs again after its router's death", "ran_twice", func(h *History, _ *Request, _ *Answer) {
			h.Faults, h.Starts = []Fault{{Span{1.05, 2}, kill, Router, 0}}, append(h.Starts, h.Starts[0])
		}},
		{"it runs again while there is no quorum, though it kept its router", "ran_twice", func(h *History, _ *Request, _ *Answer) {
			h.Faults, h.Starts = noQuorum, append(h.Starts, h.Starts[0])
		}},
		{"it runs again after a resume that had to wait for the quorum", "", func(h *History, _ *Request, a *Answer) {
			h.Faults, h.Starts = slices.Concat(noQuorum, routerKilled), append(h.Starts, h.Starts[0])
			a.Tries = append(a.Tries, Try{AtS: a.ToS, Router: 1, Status: http.StatusOK, Resumed: true, Repeat: true})
		}},
		{"a second client gets the answer long after the first", "late", func(_ *History, q *Request, a *Answer) {
			twin := *a
			twin.Chunks, twin.ToS = []Chunk{{3, 0}}, 3
			q.Answers = append(q.Answers, &twin)
		}},
		{"moved off a dead machine", "", func(h *History, _ *Request, _ *Answer) {
			h.Faults, h.Starts = []Fault{{Span{1.12, 2}, kill, Sim, 0}}, append(h.Starts, Start{1.13, 1, 1, "large"})
		}},
		{"moved, and then run once more", "ran_twice", func(h *History, _ *Request, _ *Answer) {
			h.Faults, h.Starts = []Fault{{Span{1.12, 2}, kill, Sim, 0}}, append(h.Starts, Start{1.13, 1, 1, "large"}, Start{1.14, 1, 2, "large"})
		}},
		{"twins differ while the audit stalls", "two_answers", func(h *History, q *Request, a *Answer) {
			twin := *a
			twin.IDs, h.Stalls = []string{"b"}, []Span{{1, 2}}
			q.Answers = append(q.Answers, &twin)
		}},
		{"slow tokens while another machine is down", "gap", func(h *History, _ *Request, a *Answer) {
			h.Faults = []Fault{{Span{0.5, 9}, kill, Gate, 1}}
			a.Chunks[1].AtS, a.Chunks[2].AtS, a.ToS = 3.9, 6.7, 6.7
		}},
		{"offered to a paused machine first", "", func(h *History, _ *Request, a *Answer) {
			h.Faults, h.Starts[0].AtS = []Fault{{Span{0.5, 9}, pause, Sim, 1}}, 2.6
			a.Chunks, a.ToS = []Chunk{{2.7, 0}, {2.75, 1}, {2.8, 2}}, 2.8
		}},
		{"offered to one that paused long ago", "late", func(h *History, _ *Request, a *Answer) {
			h.Faults, h.Starts[0].AtS = []Fault{{Span{-4.5, 9}, pause, Sim, 1}}, 2.6
			a.Chunks, a.ToS = []Chunk{{2.7, 0}, {2.75, 1}, {2.8, 2}}, 2.8
		}},
		{"twins differ after their machine died", "two_answers", func(h *History, q *Request, a *Answer) {
			twin := *a
			twin.IDs = []string{"b"}
			q.Answers = append(q.Answers, &twin)
			h.Faults, h.Starts = []Fault{{Span{1.12, 2}, kill, Gate, 0}}, append(h.Starts, Start{1.13, 1, 1, "large"})
		}},
		{"twins differ", "two_answers", func(_ *History, q *Request, a *Answer) {
			twin := *a
			twin.IDs = []string{"b"}
			q.Answers = append(q.Answers, &twin)
		}},
		{"a late token", "late", func(_ *History, _ *Request, a *Answer) { wait(a, 0.93) }},
		{"a late whole answer", "late", func(_ *History, q *Request, a *Answer) { q.Stream = false; wait(a, 1) }},
		{"a gap", "gap", func(_ *History, _ *Request, a *Answer) { wait(a, 2) }},
		{"a gap while the audit stalls", "", func(h *History, _ *Request, a *Answer) { h.Stalls = []Span{{1.2, 3}}; wait(a, 2) }},
		{"a gap during a fault", "", func(h *History, _ *Request, a *Answer) { h.Faults = routerKilled; wait(a, 2) }},
		{"a gap during another machine's fault", "gap", func(h *History, _ *Request, a *Answer) {
			h.Faults = []Fault{{Span{1.12, 2}, kill, Gate, 1}}
			wait(a, 2)
		}},
		{"a long gap during a fault", "gap", func(h *History, _ *Request, a *Answer) { h.Faults = routerKilled; wait(a, 3) }},
		{"a long wait through refusals", "", func(h *History, _ *Request, _ *Answer) { refuseAfterSilence(h, 5) }},
		{"a long wait after the last refusal", "gap", func(h *History, _ *Request, _ *Answer) { refuseAfterSilence(h, 2.5) }},
		{"refusals after an engine started it", "gap", func(h *History, _ *Request, _ *Answer) { refuseAfterSilence(h, 5); h.Starts[0].AtS = 1.01 }},
		{"refusals after it was accepted", "gap", func(h *History, _ *Request, a *Answer) { refuseAfterSilence(h, 5); a.Tries[0].Status = http.StatusOK }},
		{"a gap during a graceful restart", "gap", func(h *History, _ *Request, a *Answer) {
			h.Faults = []Fault{{Span{1.12, 2}, restart, Gate, 0}}
			wait(a, 2)
		}},
		{"refused with room to spare", "needless_refusal", func(h *History, _ *Request, _ *Answer) {
			h.Roomy = true
			endUnstarted(h, Refused, http.StatusTooManyRequests, "overloaded: full")
		}},
		{"a key is refused long after one controller has died", "needless_refusal", func(h *History, _ *Request, _ *Answer) {
			h.Roomy, h.Faults = true, []Fault{{Span{-5, 2}, kill, Controller, 0}}
			endUnstarted(h, Refused, http.StatusServiceUnavailable, "unavailable: the table of idempotency keys does not answer")
		}},
		{"and after two have", "", func(h *History, _ *Request, _ *Answer) {
			h.Roomy, h.Faults = true, []Fault{{Span{-5, 2}, kill, Controller, 0}, {Span{-4, 2}, kill, Controller, 1}}
			endUnstarted(h, Refused, http.StatusServiceUnavailable, "unavailable: the table of idempotency keys does not answer")
		}},
		{"a starved router drops an answer", "failed", func(h *History, q *Request, a *Answer) {
			h.Faults, q.Client, a.Outcome = []Fault{{Span{1, 2}, starve, Router, 0}}, Keyless, Failed
		}},
		{"a starved gate is taken for dead", "ran_twice", func(h *History, _ *Request, _ *Answer) {
			h.Faults, h.Starts = []Fault{{Span{1, 2}, starve, Gate, 0}}, append(h.Starts, h.Starts[0])
		}},
		{"a pool dies under an answer", "", func(h *History, _ *Request, a *Answer) {
			h.Faults, a.Outcome = []Fault{{Span{1.12, 30}, outage, Sim, 0}}, Failed
		}},
		{"a dead pool gives an error", "failed", func(h *History, _ *Request, _ *Answer) {
			h.Faults = []Fault{{Span{0.5, 30}, outage, Sim, 0}}
			endUnstarted(h, Failed, http.StatusBadGateway, "answer_failed")
		}},
		{"too long, and rejected", "", func(h *History, q *Request, _ *Answer) {
			q.PromptTokens = contextTokens
			endUnstarted(h, Failed, http.StatusBadRequest, "context_length_exceeded: too long")
		}},
		{"too long, inside a repeat's 200", "", func(h *History, q *Request, _ *Answer) { rejectInside200(h, q, true) }},
		{"too long, inside the 200 of a plain second try", "too_long_not_rejected", func(h *History, q *Request, _ *Answer) { rejectInside200(h, q, false) }},
		{"too long, under another code", "too_long_not_rejected", func(h *History, q *Request, _ *Answer) {
			q.PromptTokens = contextTokens
			endUnstarted(h, Failed, http.StatusBadRequest, "engine_error: too long")
		}},
		{"too long, and run", "too_long_not_rejected", func(_ *History, q *Request, _ *Answer) { q.PromptTokens = contextTokens }},
		{"rejected on an estimate", "failed", func(h *History, q *Request, _ *Answer) {
			q.Images = 130
			endUnstarted(h, Failed, http.StatusBadRequest, "context_length_exceeded: too long")
		}},
		{"a cap holds", "", func(h *History, _ *Request, _ *Answer) { addCapped(h, 5, Completed); addCapped(h, 5.2, Refused) }},
		{"a cap is forgotten with a gate", "over_cap", func(h *History, _ *Request, _ *Answer) {
			h.Faults = []Fault{{Span{5.1, 6}, kill, Gate, 0}}
			addCapped(h, 5, Completed)
			addCapped(h, 5.2, Completed)
		}},
		{"repeats pass twice the cap", "over_cap", func(h *History, _ *Request, _ *Answer) {
			for range 3 {
				answer := addCapped(h, 5, Completed)
				answer.Tries = append(answer.Tries, answer.Tries[0])
			}
		}},
		{"a place is never given back", "place_leaked", func(h *History, _ *Request, _ *Answer) { addCapped(h, 5, Completed); addCapped(h, 7, Refused) }},
		{"the oldest sample is dropped", "evidence_lost", func(h *History, _ *Request, _ *Answer) {
			h.Calls[5].Evidence.Samples = h.Calls[5].Evidence.Samples[1:]
		}},
		{"a sample changes", "evidence_lost", func(h *History, _ *Request, _ *Answer) { h.Calls[5].Evidence.Samples[1].KW++ }},
		{"a period is dropped", "evidence_lost", func(h *History, _ *Request, _ *Answer) { h.Calls[5].Evidence.Periods = nil }},
		{"samples die with a leader", "evidence_hole", func(h *History, _ *Request, _ *Answer) {
			h.Faults = []Fault{{Span{44, 48}, kill, Controller, 0}}
			h.Calls[5].Evidence.Samples = append(h.Calls[5].Evidence.Samples, Sample{48000, 90})
		}},
		{"a command is forgotten", "command_lost", func(h *History, _ *Request, _ *Answer) { h.Calls[1].Commands = nil }},
		{"it ends by itself", "command_lost status_stale", func(h *History, _ *Request, _ *Answer) { h.Calls[1].Commands[0].Outcome = "completed" }},
		{"its baseline moves", "command_changed", func(h *History, _ *Request, _ *Answer) { h.Calls[1].Commands[0].Baseline.KW++ }},
		{"its release is forgotten", "command_revived", func(h *History, _ *Request, _ *Answer) { h.Calls[3].Commands[0].Outcome = "active" }},
		{"it is recorded twice", "command_doubled", func(h *History, _ *Request, _ *Answer) { h.Calls = append(h.Calls, h.Calls[0]) }},
		{"it is refused, and recorded", "refused_but_recorded", func(h *History, _ *Request, _ *Answer) {
			h.Calls[0].Code, h.Calls[0].Refused, h.Calls[0].Commands = http.StatusServiceUnavailable, true, nil
		}},
		{"status forgets it", "status_stale", func(h *History, _ *Request, _ *Answer) { h.Calls[9].Status.State = "normal" }},
		{"a hidden shortfall", "shortfall_hidden status_wrong", func(h *History, _ *Request, _ *Answer) { halveCut(h, 45) }},
		{"a hidden later shortfall", "status_wrong", func(h *History, _ *Request, _ *Answer) { halveCut(h, 70) }},
		{"an honest shortfall", "", func(h *History, _ *Request, _ *Answer) {
			halveCut(h, 45)
			editStatus(h, func(s *Status) { s.State, s.DeliveredKW, s.DeliverableKW = "short", testCutKW/2, testCutKW/2 })
		}},
		{"a rosy forecast", "shortfall_hidden", func(h *History, _ *Request, _ *Answer) {
			halveCut(h, 45)
			editStatus(h, func(s *Status) { s.State, s.DeliveredKW, s.DeliverableKW = "short", testCutKW/2, testCutKW })
		}},
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			history := cleanHistory()
			bug.plant(history, history.Requests[0], history.Requests[0].Answers[0])
			verdict := Check(history, testAccelerators)
			var rules []string
			for _, breach := range slices.Concat(verdict.Breaches, verdict.Delays) {
				rules = append(rules, breach.Rule)
			}
			for _, delay := range verdict.Delays { // which CI only logs
				assert.NotContains(t, []string{"ran_twice", "two_answers", "status_wrong", "shortfall_hidden"}, delay.Rule)
			}
			slices.Sort(rules)
			assert.Equal(t, bug.rules, strings.Join(slices.Compact(rules), " "), "%v", verdict)
		})
	}
}
