package gate

import (
	"context"
	"errors"
	"slices"
	"syscall"

	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// A gate's directory may be new, or another gate may have run since it was written, so it may lack a fetch that was cut off.
// Nothing can show that such a fetch has ended, since its id and its worker are unknown. So a vLLM serves only if its own counters
// rule one out, or it has no connector. Otherwise it stays out until it restarts. No plan or roster has a say in that.
// An engine with no counters could rule out nothing, so no gate fetches with it.
//
// Two counters serve. Every fetch that is cut off raises the engine's count of unread tokens. And every gate tests its engine's connector
// before its first fetch, which raises the count of tiny prompts. journal/what-an-engine-remembers.md has the other designs.

// past is what a gate knows of its engine's life before the gate began. The instance's mutex guards it.
type past struct {
	// refused is set if the engine refused a connection before it first answered.
	refused bool
	// seen is set once its counters have been read, and doubted while they leave room for an unrecorded fetch.
	seen, doubted bool
	// startedUnix names the process that was seen, or is 0.
	startedUnix int64
}

// noteRefusal takes the outcome of a probe.
func (in *instance) noteRefusal(err error) {
	if errors.Is(err, syscall.ECONNREFUSED) {
		in.update(func(core.Now) { in.past.refused, in.past.doubted = true, in.past.doubted && in.past.startedUnix != 0 })
	}
}

// readPast is called whenever the engine answers. The first call comes before any of the gate's own has moved the counters.
func (in *instance) readPast(ctx context.Context) error {
	in.mu.Lock()
	seen := in.past.seen
	in.mu.Unlock()
	if seen || !in.engine.HandsOver() {
		return nil
	}
	process, err := in.engine.Process(ctx)
	if _, answered := errors.AsType[*chat.Error](err); err != nil && !answered {
		return err
	}
	mark := in.fetches.disk.mark(process.StartedUnix)
	in.update(func(core.Now) {
		isNew := in.past.refused && process.StartedUnix == 0 // Where there is a start time, a proxy's death may have been the cause.
		settings := &in.gate.Machine.Engines[in.index]
		neverFetched := settings.Prefills() && !process.CountsTiny || lacksCounters(process, err) && !in.gate.HasWorkers[settings.Pool]
		in.past.seen, in.past.startedUnix = true, process.StartedUnix
		in.past.doubted = !isNew && !neverFetched && !mark.accountsFor(process, in.fetches.inheritedTokens)
	})
	return nil
}

// accountsFor reports whether the directory has every fetch that the engine can have lost. The prompts of those that it has sum to recordedTokens.
func (m fetchMark) accountsFor(process upstream.Process, recordedTokens int64) bool {
	noOtherGateFetched := process.TinyPrompts == 0 || process.StartedUnix != 0 && process.TinyPrompts == m.TinyPrompts
	return process.CountsTiny && noOtherGateFetched || m.accountsUnread(process, recordedTokens)
}

// accountsUnread reports whether every prompt that has been cut off since the mark is one of those fetches.
func (m fetchMark) accountsUnread(process upstream.Process, recordedTokens int64) bool {
	unmarked := process.UnreadTokens - m.UnreadTokens
	return process.CountsUnread && (process.UnreadTokens == 0 || unmarked == 0 || unmarked == recordedTokens)
}

// judgePast settles a doubt by testing the engine's connector. That wakes the model, so it is part of the proof that clients' calls wait for.
func (in *instance) judgePast(ctx context.Context, model string, rank *int) error {
	in.mu.Lock()
	doubted, startedUnix := in.past.doubted, in.past.startedUnix
	in.mu.Unlock()
	if !doubted {
		return nil
	}
	offered, err := testConnector(ctx, in.engine, model, rank)
	if err != nil && !showsNoConnector(err) {
		return err
	}
	if err == nil && offered.NamesContext() {
		in.loseFetch(&fetchRecord{EngineStartedUnix: startedUnix})
	}
	if in.gate.life.Err() == nil { // a gate that has stopped takes up no lost fetch, and must leave no mark
		in.update(func(core.Now) { in.past.doubted = false })
	}
	return nil
}

// unrecorded reports whether the engine is out for such a fetch.
func (f *fetches) unrecorded() bool {
	_, open := f.open[""]
	return open
}

// marking runs a scrape, and then writes down the engine's counters for the next gate, if this one can vouch for them.
func (in *instance) marking(scrape func() (read bool)) {
	look := func() (vouches, settled bool) {
		in.mu.Lock()
		defer in.mu.Unlock()
		reads := slices.ContainsFunc(in.state.Runs(), func(r *core.Run) bool { return r.State() == core.Prefilling })
		return in.past.seen && !in.past.doubted && !in.fetches.unrecorded(), len(in.fetches.open) == 0 && !reads && in.tries.Load() == 0
	}
	vouched, wasSettled := look()
	if !scrape() || !vouched || in.gate.DataDir == "" {
		return
	}
	process := in.engine.LastProcess()
	if process.CountsTiny && process.TinyPrompts == 0 { // that alone clears the engine
		return
	}
	_, settled := look()
	in.fetches.disk.updateMark(process.StartedUnix, func(mark *fetchMark) {
		mark.TinyPrompts = process.TinyPrompts
		if process.CountsUnread && wasSettled && settled { // none of the gate's own prompts is in the count
			mark.UnreadTokens = process.UnreadTokens
		}
	})
}

// markFetches brings the mark up to date at once.
func (in *instance) markFetches(ctx context.Context) {
	const waitS = 1.0 // a hung engine must not hold up the gate's exit
	if !in.engine.HandsOver() {
		return
	}
	ctx, cancel := in.gate.Strain.WithTimeout(ctx, waitS)
	defer cancel()
	in.marking(func() bool {
		_, err := in.engine.Gauges(ctx)
		return err == nil
	})
}
