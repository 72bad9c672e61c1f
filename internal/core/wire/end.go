package wire

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// Outcome is how a request ended at one router.
type Outcome uint8

// The outcomes.
const (
	Completed Outcome = iota
	// Cancelled is for a request whose client has gone, or whose router has stopped.
	Cancelled
	// Overloaded, Busy and Unavailable are refusals: no work has started. After the last two, another router may do better.
	Overloaded
	Busy
	Unavailable
	// Rejected passes on the reason that the last engine gave.
	Rejected
	// KeyReused is for an idempotency key that belongs to another body.
	KeyReused
	// Interrupted means that this router cannot finish the answer, though another may.
	Interrupted
	// Failed means that no router can, and CannotContinue that this is because of where the answer broke off.
	Failed
	CannotContinue
)

// End is what to tell the client of a request that has ended.
type End struct {
	Outcome Outcome
	Reason  string
	// A refusal has these too.
	Refusal     fleet.Refusal
	RetryAfterS float64
	// Harm is set for a guest, whose first router counts on from it.
	Harm *Harm `cbor:",omitempty"`
	// Superseded is set for a guest whose run goes on for another Reader.
	Superseded bool `cbor:",omitempty"`
}

// Refused reports whether the request ended before any work.
func (e *End) Refused() bool { return e.RetryAfterS > 0 }

// CutOffReason is what a router says while it is not on the mainland.
const CutOffReason = "most gates do not answer this router"

// StoppingReason is why a router that stops refuses a request.
const StoppingReason = "this router is stopping: use another"
