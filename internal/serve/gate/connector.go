package gate

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// A vLLM decoder with no KV connector reads a handed prompt itself, and nothing in its answer says so.
// So before an engine's first fetch, its gate asks it to act as a worker once. Only an engine with a connector then offers a context.

// connectorProof is what that call has shown, since the engine last failed. lacks does not change once known is set.
type connectorProof struct {
	// mu is held during the call, so that fetches which begin together make only one.
	mu           clock.Mutex
	known, lacks atomic.Bool
	// uncounted is set if the engine has no counters, and so was not tested.
	uncounted atomic.Bool
	// startedUnix tells this process of the engine from a later one. It is 0 if the engine does not say.
	startedUnix atomic.Int64
	// These are the result of promptIgnoresChoice, and mu guards them.
	choiceKnown, ignoresChoice bool
}

// lacksConnector reports whether the engine has been shown to have none.
func (in *instance) lacksConnector() bool { return in.connector.Load().lacks.Load() }

// proveConnector reports whether the engine may be sent a context to fetch. The caller does not hold mu.
// No fetch may come before the test has ended, since the test is how a later gate knows that this one may have fetched.
func (in *instance) proveConnector(engine *upstream.Engine, model string, rank *int) bool {
	proof := in.connector.Load()
	if proof.known.Load() {
		return !proof.lacks.Load()
	}
	ctx, cancel := in.gate.Strain.WithTimeout(in.gate.life, core.FetchS)
	defer cancel()
	proof.mu.Lock()
	defer proof.mu.Unlock()
	if !proof.known.Load() {
		process, err := in.engine.Process(ctx)
		if !process.Counts { // a later gate could never rule out a lost fetch
			proof.uncounted.Store(lacksCounters(process, err))
			return false
		}
		proof.startedUnix.Store(process.StartedUnix)
		_, err = testConnector(ctx, engine, model, rank)
		in.markFetches(ctx)
		proof.lacks.Store(showsNoConnector(err))
		proof.known.Store(err == nil || proof.lacks.Load())
	}
	return proof.known.Load() && !proof.lacks.Load()
}

// lacksCounters takes the result of Engine.Process. A server's error may pass, so it shows nothing.
func lacksCounters(process upstream.Process, err error) bool {
	told, answered := errors.AsType[*chat.Error](err)
	return !process.Counts && (err == nil || answered && told.Status < http.StatusInternalServerError && !told.Refusal())
}

// showsNoConnector takes the result of testConnector. An engine that has no completions, as one that only embeds, has fetched nothing either.
func showsNoConnector(err error) bool {
	told, answered := errors.AsType[*chat.Error](err)
	return errors.Is(err, chat.ErrNoConnector) || answered && (told.ClientFault() || told.Status == http.StatusNotFound)
}

// testConnector returns the context that the engine offers, and chat.ErrNoConnector if it reads the prompt and offers none.
func testConnector(ctx context.Context, engine *upstream.Engine, model string, rank *int) (chat.Handover, error) {
	reply, err := engine.Reply(ctx, upstream.Call{Endpoint: chat.Completions, Rank: rank, Body: chat.ConnectorTestBody(model)})
	if err != nil {
		return chat.Handover{}, err
	}
	return chat.ReadHandover(reply)
}
