// Package hook is the power hook: the protocol by which the leader has machines switched off and on (protocol.go and
// caller.go), and the decisions of the hook's side, which keeps the times to wake (sequencer.go).
// docs/power-hook.md describes both.
//
// The two sides share no clock. Every time in a call is a length, or is a copy of the hook's own reading.
package hook

import (
	"cmp"
	"errors"
	"fmt"
)

// The limits of the protocol.
const (
	// FreshS is how long after a reply the hook takes orders that quote it.
	FreshS = 30
	// MaxOffS is the longest rest that one order can ask.
	MaxOffS = 24 * 3600
)

var (
	// ErrSuperseded refuses a call that is not later than one that the hook has taken.
	ErrSuperseded = errors.New("superseded")
	// ErrLate refuses a call whose orders were too long on their way.
	ErrLate = errors.New("late")
	// ErrInvalid refuses a call that is malformed.
	ErrInvalid = errors.New("invalid call")
)

// Version orders the calls of all leaders. Epoch and Term are the leader's, and Serial rises with each of its calls.
type Version struct {
	Epoch  uint64 `json:"epoch"`
	Term   uint64 `json:"term"`
	Serial uint64 `json:"serial"`
}

// After reports whether v is later than other.
func (v Version) After(other Version) bool {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Term, other.Term), cmp.Compare(v.Serial, other.Serial)) > 0
}

// Verb is what an order asks.
type Verb string

// The verbs. Each is safe to repeat.
const (
	// SwitchOff shuts a machine down gracefully, and wakes it ForS later. It is the only verb that stops a machine.
	SwitchOff Verb = "off"
	// Renew moves the time to wake to ForS from now. A machine that has begun to wake meanwhile goes on waking.
	Renew Verb = "renew"
	// Wake switches a machine on, at its turn.
	Wake Verb = "wake"
)

// Order is for one machine, which is named as its gate is.
type Order struct {
	Machine string  `json:"machine"`
	Do      Verb    `json:"do"`
	ForS    float64 `json:"for_s,omitempty"`
}

// Call is what the leader sends. One with no orders reads the machines, and shuts out every earlier call.
type Call struct {
	Version Version `json:"version"`
	// SeenS is the ClockS of the last reply. A call with orders needs it.
	SeenS  float64 `json:"seen_s,omitempty"`
	Orders []Order `json:"orders,omitempty"`
}

// Power is what the hook knows of a machine.
type Power string

// The states.
const (
	// On has no shutdown under way. It may still be booting, or be stuck: only its gate can show that it serves.
	On Power = "on"
	// Stopping is to shut down, and has not yet been read as off.
	Stopping Power = "stopping"
	// Off has been read as off, and is to stay so until its time to wake.
	Off Power = "off"
	// Starting is to be on, and has not yet been read as on. It may be waiting for its turn, or for its shutdown to end.
	Starting Power = "starting"
)

// Reading is one machine in a Reply.
type Reading struct {
	Machine string `json:"machine"`
	Power   Power  `json:"power"`
	// WakeInS is how long a machine that is Stopping or Off has until it wakes by itself.
	WakeInS float64 `json:"wake_in_s,omitempty"`
	// Problem says why the machine is not doing as it was told, if that is known.
	Problem string `json:"problem,omitempty"`
}

// Reply answers a call whose orders are on the hook's disk.
type Reply struct {
	// Version is the call's.
	Version Version `json:"version"`
	// ClockS is the hook's own time, in seconds from any origin.
	ClockS float64 `json:"clock_s"`
	// Machines has every machine that the hook can switch.
	Machines []Reading `json:"machines"`
}

// Validate returns an ErrInvalid for the first bad order.
func (c Call) Validate() error {
	for _, o := range c.Orders {
		switch {
		case o.Do == Wake:
		case o.Do != SwitchOff && o.Do != Renew:
			return fmt.Errorf("%w: do is %.20q for %.80q, but must be off, renew or wake", ErrInvalid, o.Do, o.Machine)
		case !(o.ForS > 0 && o.ForS <= MaxOffS):
			return fmt.Errorf("%w: for_s is %g for %.80q, but must be above 0 and at most %d", ErrInvalid, o.ForS, o.Machine, MaxOffS)
		}
	}
	return nil
}
