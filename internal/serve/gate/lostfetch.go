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

var errLostFetch = errors.New("a fetch from a prefill worker was cut off, and may still write to its memory: restart it if that worker has gone")

// inheritFetches takes over those that an earlier gate left open.
func (in *instance) inheritFetches() {
	for _, record := range in.fetches.disk.load() {
		in.loseFetch(record)
	}
}

// loseFetch takes the engine out of service, and has its answers moved.
func (in *instance) loseFetch(record *fetchRecord) {
	g := in.gate
	if g.life.Err() != nil { // the record is for the next gate
		return
	}
	g.Log.Warn("an engine takes no work", "engine", in.name(), "reason", errLostFetch)
	var ended []*core.Run
	in.update(func(now core.Now) {
		in.fetches.open[record.CallID] = now.AwakeS
		in.fetches.lost++
		ended = in.state.Taint(now)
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
	}()
}

// transferIsOver reports whether a lost fetch is known to write no more. It waits for as long as the transfer is stalled.
func (in *instance) transferIsOver(record *fetchRecord) bool {
	ctx, cancel := in.checkContext(in.gate.life)
	defer cancel()
	startedUnix, err := in.engine.StartedUnix(ctx)
	if record.EngineStartedUnix == 0 { // the only sign of its restart is that it stops listening
		return errors.Is(err, syscall.ECONNREFUSED) || in.fence(record)
	}
	return err == nil && (startedUnix != record.EngineStartedUnix || in.fence(record))
}

// fence has the engine fetch one block from the lost fetch's worker three times, and reports whether all have ended.
//
// vLLM 0.10 ends a fetch only when every transfer under its id has ended, so the second, which has the lost one's id, is the proof.
// The first waits out the stall, so that two transfers seldom share that id. The third follows the second's own transfer,
// for which vLLM does not wait if the lost one had ended already.
func (in *instance) fence(record *fetchRecord) bool {
	in.mu.Lock()
	up, model := in.state.Health() == health.Up, in.spec.Model
	in.mu.Unlock()
	if !up || !in.engine.HandsOver() {
		return up
	}
	for _, callID := range []string{rand.Text(), record.CallID, rand.Text()} {
		call := upstream.Call{Endpoint: record.Endpoint, RequestID: callID, SharedID: true, Rank: record.Rank}
		err := fetchOneBlock(call, model, record.Params, func(call upstream.Call) error {
			_, err := in.engine.Reply(in.gate.life, call)
			return err
		})
		if err != nil && !failedInEngine(err) { // a transfer that fails has ended too
			return false
		}
	}
	in.update(func(now core.Now) { in.fetches.fenced.add(now.AwakeS, record.CallID) })
	return true
}
