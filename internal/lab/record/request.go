package record

import "github.com/ebbgate/ebbgate/internal/core/fleet"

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
)

// Request is all that a client saw of one request, across its retries.
type Request struct {
	// ID is unique in the run. IDs count up from 1, with few holes.
	ID           uint64      `json:"id"`
	Class        fleet.Class `json:"class"`
	PromptTokens int         `json:"prompt_tokens"`
	// WantTokens is the length of the right answer.
	WantTokens int     `json:"want_tokens"`
	SentS      float64 `json:"sent_s"`
	EndS       float64 `json:"end_s"`

	// Router is the first router that the request was written to; Retries lists any later ones.
	Router  int   `json:"router"`
	Retries []int `json:"retries,omitempty"`

	Outcome Outcome `json:"outcome"`
	// Code is the HTTP status of a refusal or failure, and Error its cause.
	Code  int    `json:"code,omitempty"`
	Error string `json:"error,omitempty"`

	// Pool served the first token.
	Pool fleet.Pool `json:"pool"`
	Timing
	// Repeated counts tokens that came again; Skipped, those that never came
	// although later ones did; Foreign, those from the other pool; and Garbled,
	// those that belong to no run of this answer, or to a second one.
	Repeated int `json:"repeated,omitempty"`
	Skipped  int `json:"skipped,omitempty"`
	Foreign  int `json:"foreign,omitempty"`
	Garbled  int `json:"garbled,omitempty"`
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

// Add notes the next token, which came afterS after the request was sent.
func (t *Timing) Add(afterS, perTokenS float64) {
	if t.Tokens == 0 {
		t.FirstS = afterS
	} else if gapS := afterS - t.LastS; gapS > t.MaxGapS {
		t.MaxGapS = gapS
	}
	if paceS := afterS - float64(t.Tokens)*perTokenS; paceS > t.PaceS {
		t.PaceS = paceS
	}
	t.LastS = afterS
	t.Tokens++
}
