package gate

import (
	"crypto/rand"
	"errors"
	"syscall"

	"github.com/ebbgate/ebbgate/internal/core/health"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// A fetch is lost if its connection broke, or the gate that made it has gone. Its transfer may then write to any request's memory,
// so the engine serves nobody until it has restarted or the transfer is shown to be over.

// whyLost says why a lost fetch keeps the engine out, and what ends that. The caller holds mu.
func (in *instance) whyLost() error {
	why, remedy := "a fetch from a prefill worker was cut off, and may still write to its memory", "restart it if that worker has gone"
	switch {
	case in.fetches.unrecorded():
		why += ", for all that its gate knows with no record in --data-dir"
		remedy = "restart the engine, and give its gate a directory that lasts as long as the engine"
	case in.spec.Profile.EnginePicksRank:
		remedy = "restart the engine, since it picks its own ranks and so will not return by itself"
	}
	return errors.New(why + ": " + remedy)
}

// inheritFetches takes over those that an earlier gate left open.
func (in *instance) inheritFetches() {
	for _, record := range in.fetches.disk.load() {
		in.update(func(core.Now) { in.fetches.inheritedTokens += int64(record.PromptTokens) })
		in.loseFetch(record)
	}
}

// loseFetch takes the engine out of service, and has its answers moved.
func (in *instance) loseFetch(record *fetchRecord) {
	g := in.gate
	if g.life.Err() != nil { // the record is for the next gate
		return
	}
	var ended []*core.Run
	in.update(func(now core.Now) {
		in.fetches.open[record.CallID] = now.AwakeS
		in.fetches.lost++
		ended = in.state.Taint(now)
		g.Log.Warn("an engine takes no work", "engine", in.name(), "reason", in.whyLost())
	})
	for _, state := range ended {
		state.Owner.(*run).endedByTick()
	}
	go func() {
		const periodS = 0.25
		for !in.transferIsOver(record) {
			if !g.Clock.Sleep(g.life, periodS) {
				return
			}
		}
		in.closeFetch(record)
		in.update(func(core.Now) {
			if in.fetches.lost--; in.fetches.lost == 0 {
				in.state.Untaint()
			}
		})
		in.markFetches(g.life)
	}()
}

// transferIsOver reports whether a lost fetch is known to write no more. It waits for as long as the transfer is stalled.
func (in *instance) transferIsOver(record *fetchRecord) bool {
	ctx, cancel := in.checkContext(in.gate.life)
	defer cancel()
	process, err := in.engine.Process(ctx)
	if record.CallID == "" && in.fetches.disk.mark(process.StartedUnix).accountsUnread(process, 0) { // The doubt came from a gate that was still at work.
		return true
	}
	if record.EngineStartedUnix == 0 { // the only sign of its restart is that it stops listening
		return errors.Is(err, syscall.ECONNREFUSED) || in.fence(record)
	}
	return err == nil && (process.StartedUnix != 0 && process.StartedUnix != record.EngineStartedUnix || in.fence(record))
}

// fence has the engine fetch one block from the lost fetch's worker three times, and reports whether all have ended.
//
// vLLM 0.10 ends a fetch only when every transfer under its id has ended, so the second, which has the lost one's id, is the proof.
// The first waits out the stall, so that two transfers seldom share that id. The third follows the second's own transfer,
// for which vLLM does not wait if the lost one had ended already.
func (in *instance) fence(record *fetchRecord) bool {
	in.mu.Lock()
	up, model, profile := in.state.Health() == health.Up, in.spec.Model, in.spec.Profile
	in.mu.Unlock()
	switch {
	case !up || !in.engine.HandsOver():
		return up
	case record.CallID == "": // neither its id nor its worker is known
		return false
	case profile.EnginePicksRank: // only the rank that has the transfer would wait for it
		return false
	case record.Rank == nil && profile.Ranks > 1: // it picked its own at the time
		return false
	}
	for _, callID := range []string{rand.Text(), record.CallID, rand.Text()} {
		call := upstream.Call{Endpoint: record.Endpoint, RequestID: callID, SharedID: true, Rank: record.Rank}
		if !in.fetchUnrecorded(call, model, record.Params) {
			return false
		}
	}
	in.update(func(now core.Now) { in.fetches.fenced.add(now.AwakeS, record.CallID) })
	return true
}

// fetchUnrecorded has an engine that serves nobody fetch one block, and reports whether that transfer has ended.
func (in *instance) fetchUnrecorded(call upstream.Call, model string, params []byte) bool {
	err := fetchOneBlock(call, model, params, func(call upstream.Call) error {
		_, err := in.engine.Reply(in.gate.life, call)
		return err
	})
	return err == nil || failedInEngine(err) // a transfer that fails has ended too
}
