package fleet

// Refusal says why no work was started. One set of reasons serves responses,
// logs and metrics.
type Refusal uint8

// The reasons. Admitted, the zero value, is the absence of one.
const (
	Admitted       Refusal = iota
	RefusedClosed          // the plan has closed the instance
	RefusedBatch           // one more request would slow every step past a target
	RefusedPrefill         // the prompt would make this or an admitted request late
	RefusedMemory          // KV memory could run out
	RefusedContext         // the prompt cannot fit the model's context
	RefusedModel           // the engine serves a model that the request may not use
	RefusedDown            // the engine or its gate is unhealthy, stopping or unreachable
	RefusedKeyCap          // the API key is at its concurrency cap
	RefusedBusy            // a router or a gate is short of CPU
	RefusedNetwork         // a router's own network is congested or slow
	RefusedExpired         // it has waited for as long as it may
	RefusedBacklog         // the router has no memory in which to keep it waiting
	RefusalCount   = iota
)

var refusalNames = [RefusalCount]string{
	"admitted", "closed", "batch", "prefill", "memory", "context", "model", "down", "key_cap", "busy", "network", "expired", "backlog",
}

func (r Refusal) String() string { return refusalNames[r] }

// Overload reports whether the refusal came from a working instance or node with no room.
func (r Refusal) Overload() bool {
	return r == RefusedBatch || r == RefusedPrefill || r == RefusedMemory || r == RefusedBusy || r == RefusedNetwork
}
