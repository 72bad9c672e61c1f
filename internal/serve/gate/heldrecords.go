package gate

import (
	"context"

	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// A worker's gate has a file for each context that its engine holds, so that the next gate can have them released.

// record is for a context whose engine has replied.
func (h *heldContext) record(params []byte) {
	_ = h.in.heldDisk.save(&fetchRecord{ // without it, a context that outlives its gate stays until the engine's timeout
		Endpoint: h.Endpoint, CallID: h.CallID, Params: params, EngineStartedUnix: h.in.startedUnix.Load(),
		DecoderGate: h.Decoder.Gate, DecoderIndex: h.Decoder.Index,
	})
}

func (h *heldContext) forget() { h.in.heldDisk.remove(&fetchRecord{CallID: h.CallID}) }

// meetWorker notes the process of a worker that is coming up. It takes over an earlier gate's contexts only if the same process of the engine
// is known to hold them, since a fetch from one that has gone can bring down a decoder.
func (in *instance) meetWorker(ctx context.Context) {
	process, _ := in.engine.Process(ctx) // an engine without metrics still serves
	in.update(func(core.Now) { in.offers.engineKVTokens = process.KVTokens })
	if in.startedUnix.Store(process.StartedUnix); in.metWorker.Swap(true) {
		return
	}
	g, records, outages := in.gate, in.heldDisk.load(), in.outages.Load()
	if len(records) == 0 {
		return
	}
	go func() {
		if !g.Clock.Sleep(g.life, core.HoldS) { // a decoder may still trust them
			return
		}
		in.mu.Lock()
		model := wire.Model{Pool: in.spec.Pool, Name: in.spec.Model}
		in.mu.Unlock()
		for _, record := range records {
			decoder := wire.Decoder{Gate: record.DecoderGate, Index: record.DecoderIndex}
			held := in.newContext(model, &gatelink.Prefill{Endpoint: record.Endpoint, CallID: record.CallID, Decoder: decoder})
			held.Params, held.outages = record.Params, outages
			if process.StartedUnix != 0 && process.StartedUnix == record.EngineStartedUnix {
				g.unfetched.add(g.Clock.NowS(), held)
			} else {
				held.forget()
			}
			held.stopCall()
		}
	}()
}
