package gate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"syscall"

	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// vLLM 0.10 frees the blocks of a call whose connection closes, even while a transfer is still to write a worker's context into them.
// Other requests then get those blocks, and answer from that context. So every call that fetches goes through fetchContext,
// which never gives one up, and has it on disk for as long as it is open. lostfetch.go deals with those that break all the same.

var errNotFetched = errors.New("the engine was not sent the fetch")

// fetches has a decoder's transfers that may still write to its memory. The instance's mutex guards it.
type fetches struct {
	disk fetchDisk
	// open has when each was sent, on the awake clock, by the id of its call. lost counts those whose calls have broken.
	open map[string]float64
	lost int
	// inheritedTokens sums the prompts of those that an earlier gate left open.
	inheritedTokens int64
	// failed has the calls that the engine has answered with an error, as it does when a transfer brings it down.
	// fenced has those that must not be sent again, since the engine would take their transfers for done at once.
	failed, fenced recentCalls
	// diskErr keeps the engine from fetching until diskErrUntilS.
	diskErr       error
	diskErrUntilS float64
}

// stalled reports whether a fetch has outlasted its request. More would be likely to stall too, and each holds memory.
func (f *fetches) stalled(awakeS float64) bool {
	for _, sentS := range f.open {
		if awakeS > sentS+core.FetchS {
			return true
		}
	}
	return false
}

func (f *fetches) takesMore(awakeS float64) bool {
	return f.lost == 0 && awakeS >= f.diskErrUntilS && !f.stalled(awakeS)
}

// recentCalls has ids of calls, each until a time on the awake clock.
type recentCalls map[string]float64

// add keeps an id for longer than a worker's gate tries to have its context released.
func (c recentCalls) add(awakeS float64, callID string) {
	const keptS = 600
	maps.DeleteFunc(c, func(_ string, untilS float64) bool { return awakeS > untilS })
	c[callID] = awakeS + keptS
}

// problems each finish a sentence about the engine.
func (f *fetches) problems(awakeS float64) []string {
	switch {
	case f.lost == 0 && f.stalled(awakeS):
		return []string{"reads its prompts itself, since a fetch from a prefill worker has stalled: restart it if that worker has gone"}
	case awakeS < f.diskErrUntilS:
		return []string{fmt.Sprintf("reads its prompts itself, since its gate cannot record fetches in --data-dir: %v", f.diskErr)}
	}
	return nil
}

// fetchContext makes a call that fetches a context, and returns at its first event, however long that takes.
// The end of ctx stops the call only after that.
func (in *instance) fetchContext(ctx context.Context, engine *upstream.Engine, call upstream.Call, from *chat.Handover) (*upstream.Stream, []byte, error) {
	record := &fetchRecord{
		Endpoint: call.Endpoint, CallID: call.RequestID, Rank: call.Rank, Params: from.Params, PromptTokens: from.PromptTokens,
		EngineStartedUnix: in.connector.Load().startedUnix.Load(),
	}
	if !in.openFetch(record) {
		return nil, nil, errNotFetched
	}
	lasting, stop := context.WithCancel(in.gate.life)
	var first []byte
	stream, err := engine.Start(lasting, call)
	if err == nil {
		if first, err = stream.Next(); err != nil {
			stream.Close()
		}
	}
	context.AfterFunc(ctx, stop)
	if failedInEngine(err) || chat.IsError(first) {
		in.update(func(now core.Now) { in.fetches.failed.add(now.AwakeS, record.CallID) })
	}
	if mayHaveAborted(err) {
		in.loseFetch(record)
	} else {
		in.closeFetch(record)
	}
	if err != nil {
		return nil, nil, hideTransfer(err)
	}
	return stream, first, nil
}

// mayHaveAborted reports whether a call may have reached the engine, and has ended without the engine's own word.
func mayHaveAborted(err error) bool {
	if err == nil || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, upstream.ErrUnconfirmed) {
		return false
	}
	told, answered := errors.AsType[*chat.Error](err)
	return !answered || told.Status >= http.StatusBadGateway || told.Status == http.StatusRequestTimeout // a proxy gives those
}

func failedInEngine(err error) bool {
	told, answered := errors.AsType[*chat.Error](err)
	return answered && told.Status == http.StatusInternalServerError
}

// openFetch reports whether a fetch may be sent.
func (in *instance) openFetch(record *fetchRecord) (opened bool) {
	f := &in.fetches
	in.update(func(now core.Now) {
		_, open := f.open[record.CallID]
		if opened = !open && f.takesMore(now.AwakeS); opened {
			f.open[record.CallID] = now.AwakeS
		}
	})
	if !opened {
		return false
	}
	err := f.disk.save(record)
	if err != nil {
		in.update(func(now core.Now) { f.diskErr, f.diskErrUntilS = err, now.AwakeS+misconfiguredS })
		in.closeFetch(record)
	}
	return err == nil
}

// closeFetch is told that a fetch can write no more.
func (in *instance) closeFetch(record *fetchRecord) {
	in.fetches.disk.remove(record)
	in.update(func(core.Now) { delete(in.fetches.open, record.CallID) })
}
