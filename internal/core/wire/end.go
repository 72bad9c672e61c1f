package wire

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// Outcome is how a request ended at one router. The numbers are sent between sites.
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
	// Reason is for programs, and Message for people. A refusal, an Interrupted and a Failed have both.
	Reason  Reason `cbor:"Why,omitempty"`
	Message string `cbor:"Reason"`
	// A refusal has these too.
	Refusal     fleet.Refusal
	RetryAfterS float64
	// Harm is set for a guest, whose first router counts on from it. It is sent even if zero, since 0.7.0 takes a missing one for a strike.
	Harm Harm
	// Superseded is set for a guest whose run goes on for another Reader.
	Superseded bool `cbor:",omitempty"`
}

// Refused reports whether the request ended before any work.
func (e *End) Refused() bool { return e.RetryAfterS > 0 }

// Interruption is the End of an accepted request that this router cannot finish.
func Interruption(reason Reason, message string) End {
	return End{Outcome: Interrupted, Reason: reason, Message: message}
}

// Failure is the End of an accepted request that no router can finish.
func Failure(reason Reason, message string) End {
	return End{Outcome: Failed, Reason: reason, Message: message}
}
