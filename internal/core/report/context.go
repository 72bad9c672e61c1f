package report

// Context is how a started request stood to its conversation's earlier turns.
// It is no part of Started because that is an array on the wire, which release 0.7.0 reads only at its own length.
type Context struct {
	// Tied is set if the request would have come to this instance even in the deepest cut, because moving its context costs more
	// than waking its home. Waited is set if it had to wait for room there.
	Tied   bool `cbor:"1,keyasint,omitempty"`
	Waited bool `cbor:"2,keyasint,omitempty"`
	// ArrivingTokens of its prompt are read only because its conversation has just come from another site. They are no part of any rate.
	ArrivingTokens uint32 `cbor:"3,keyasint,omitempty"`
}

// Contexts has one for each request of a list. Those past its end have the zero Context, so it is usually empty.
type Contexts []Context

// With adds the Context of a request that comes after all that it has.
func (c Contexts) With(at int, context Context) Contexts {
	if context == (Context{}) {
		return c
	}
	return append(append(c, make(Contexts, at-len(c))...), context)
}

// Of is one request's Context.
func (c Contexts) Of(at int) Context {
	if at < len(c) {
		return c[at]
	}
	return Context{}
}

// Fetched tells of a context that some engine had read, and that was not in this engine's KV memory. A cache tier may have given it.
// A request has two entries, since its time is known at its first token, and its count perhaps only at its end.
type Fetched struct {
	// Near is set if the engine that had read it is on the same machine.
	Near bool `cbor:"1,keyasint,omitempty"`
	// The engine lacked WantedTokens of it.
	WantedTokens uint32 `cbor:"2,keyasint,omitempty"`
	// One entry says that they took WaitS to come.
	WaitS float32 `cbor:"3,keyasint,omitempty"`
	// Overdue is set if that was longer than its gate allowed. An entry with no tokens has then said so at once.
	Overdue bool `cbor:"6,keyasint,omitempty"`
	// The other has Counted set, and says that the engine did not have to read FoundTokens of them.
	Counted     bool   `cbor:"4,keyasint,omitempty"`
	FoundTokens uint32 `cbor:"5,keyasint,omitempty"`
}
