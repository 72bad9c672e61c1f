package record

import (
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// Outcome is how a request ended, as its client saw it.
type Outcome string

// The outcomes.
const (
	// Completed answers ended cleanly. The scorer still checks their tokens.
	Completed Outcome = "completed"
	// Refused requests got a 429 or 503 and no token.
	Refused Outcome = "refused"
	// Failed requests ended in any other error.
	Failed Outcome = "failed"
	// Lost requests never ended.
	Lost Outcome = "lost"
	// Unfinished requests were still running or waiting when a drill was stopped early. They are judged up to then.
	Unfinished Outcome = "unfinished"
)

// Request is all that a client saw of one request, across its retries.
type Request struct {
	// ID is unique in the run. IDs count up from 1, with few holes. In a fleet, HomeOf says whose it is.
	ID           uint64         `json:"id"`
	Class        larkspur.Class `json:"class"`
	PromptTokens int            `json:"prompt_tokens"`
	// Turn is set if the request belongs to a session.
	Turn bool `json:"turn,omitempty"`
	// MayRunIn and MayWaitS are its key's settings. CallersKey is set if its idempotency key is the caller's own, and so binds it to its site.
	MayRunIn   larkspur.Residency `json:"may_run_in,omitempty"`
	MayWaitS   float64            `json:"may_wait_s,omitempty"`
	CallersKey bool               `json:"callers_key,omitempty"`
	// WantTokens is the length of the right answer. Its first ReasoningTokens are
	// reasoning, and its last HeldTokens may be held back until they are whole.
	WantTokens      int     `json:"want_tokens"`
	ReasoningTokens int     `json:"reasoning_tokens,omitempty"`
	HeldTokens      int     `json:"held_tokens,omitempty"`
	SentS           float64 `json:"sent_s"`
	EndS            float64 `json:"end_s"`

	// Shard is the load generator that sent it.
	Shard int `json:"shard,omitempty"`
	// Router is the first router that the request was written to; Retries lists any later ones.
	Router  int   `json:"router"`
	Retries []int `json:"retries,omitempty"`
	// Sites lists the other sites that its client tried, when its own had no power.
	Sites []string `json:"sites,omitempty"`

	Outcome Outcome `json:"outcome"`
	// Code is the HTTP status of a refusal or failure, and Error its cause.
	Code  int    `json:"code,omitempty"`
	Error string `json:"error,omitempty"`

	// Pool served the first token.
	Pool larkspur.Pool `json:"pool"`
	Timing
	// Hops is set on real sockets, if the first token was slow or the request is one of a sample.
	Hops   *Hops  `json:"hops,omitempty"`
	Search Search `json:"search,omitzero"`
	// Repeated counts tokens that came again; Skipped, those that never came
	// although later ones did; Foreign, those from the other pool; and Garbled,
	// those that belong to no run of this answer, or to a second one.
	Repeated int `json:"repeated,omitempty"`
	Skipped  int `json:"skipped,omitempty"`
	Foreign  int `json:"foreign,omitempty"`
	Garbled  int `json:"garbled,omitempty"`
	// Restarts counts the stream's marks that reasoning starts again.
	Restarts int `json:"restarts,omitempty"`
	// heldAtRestart is set from a restart that cut into held output until the next token.
	heldAtRestart bool
}

// NewRequest returns the record of an arrival that has had no answer yet.
func NewRequest(a traffic.Arrival) Request {
	return Request{
		ID: uint64(a.Index) + 1, Class: a.Class, PromptTokens: a.PromptTokens, SentS: a.AtS, Router: a.Router,
		WantTokens: a.AnswerTokens(), ReasoningTokens: a.ReasoningTokens(), HeldTokens: a.HeldTokens(), Turn: a.Session != "",
		MayRunIn: a.MayRunIn, MayWaitS: a.MayWaitS,
	}
}

// ArrivalIndex is the traffic.Arrival.Index that the request came from.
func (r *Request) ArrivalIndex() int { return int(r.ID) - 1 }

// Hops divides the wait for the start of a response. It needs no two clocks to agree.
type Hops struct {
	// EarlierS passed before the try that was answered: in the client, or on other routers.
	EarlierS float64 `json:"earlier_s"`
	// NetworkS was spent between client and router, both ways.
	NetworkS float64 `json:"network_s"`
	// PlacingS was spent on proposals to gates, and EngineS from the commit to the engine's first event.
	PlacingS float64 `json:"placing_s"`
	EngineS  float64 `json:"engine_s"`
	// Sampled is set if the request would have had its hops recorded however quick it was, and Quick if that is the only reason.
	Sampled bool `json:"sampled,omitempty"`
	Quick   bool `json:"quick,omitempty"`
}

// Timing sums up when an answer's tokens came, in seconds after the request was sent.
type Timing struct {
	Tokens  int     `json:"tokens"`
	FirstS  float64 `json:"first_s"`
	LastS   float64 `json:"last_s"`
	MaxGapS float64 `json:"max_gap_s"`
	// PaceS is the greatest, over all k, of token k's time less k times the
	// class's time a token. No token was overdue if it is within the first token's target.
	PaceS float64 `json:"pace_s"`
}

// Add notes the next token, which came afterS after the request was sent. A held
// token is due when the answer's last is, and the wait for it is not a gap.
func (r *Request) Add(afterS, perTokenS float64) {
	dueAs := r.Tokens
	switch {
	case r.Tokens == 0 && r.Restarts == 0:
		r.FirstS = afterS
	case afterS-r.LastS > r.MaxGapS && !r.holds(r.Tokens) && !r.heldAtRestart:
		r.MaxGapS = afterS - r.LastS
	}
	if r.holds(r.Tokens) {
		dueAs = r.WantTokens - 1
	}
	r.PaceS = max(r.PaceS, afterS-float64(dueAs)*perTokenS)
	r.LastS, r.heldAtRestart = afterS, false
	r.Tokens++
}

func (r *Request) holds(token int) bool {
	return r.HeldTokens > 0 && token >= r.WantTokens-r.HeldTokens
}

// Streams reports whether any of the answer is to come as it is made.
func (r *Request) Streams() bool { return !r.holds(0) }

// Restart notes the mark that reasoning starts again. Only reasoning is forgotten, so any other token that follows twice is repeated.
func (r *Request) Restart() {
	if r.Tokens == 0 {
		return
	}
	r.Restarts++
	if r.Tokens <= r.ReasoningTokens {
		r.Tokens, r.heldAtRestart = 0, r.holds(r.Tokens)
	}
}
