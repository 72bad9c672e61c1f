package calibrate

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/core/health"
)

// Bench is an engine and its instruments, seen from outside. A sweep calls it from one goroutine.
type Bench interface {
	NowS() float64
	// Send starts a request. Its callbacks run within Wait, and not after cancel.
	Send(Request) (cancel func())
	// Wait lets time pass, and returns the failure of any request.
	Wait(ctx context.Context, forS float64) error
	// Watts is the accelerators' latest reading, or an error that says why there is none.
	Watts() (float64, error)
	// Gauges returns false if the engine does not export them.
	Gauges(ctx context.Context) (health.Gauges, bool)
}

// Request is a prompt and an answer of chosen lengths.
type Request struct {
	PromptTokens, OutputTokens int
	// Inputs, if set, makes it a request for the embeddings of so many such prompts. Got is then not called.
	Inputs int
	// Again repeats the last request's prompt. Any other is new to the engine.
	Again bool
	// Got is called as tokens come.
	Got func(atS float64, tokens int)
	// Done gets the prompt's length as the engine counts it.
	Done func(atS float64, promptTokens int)
}
