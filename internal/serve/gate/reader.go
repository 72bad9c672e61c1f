package gate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// maxPendingBytes bounds the events that wait for one reader. Past it they are
// dropped, and the reader later gets a replay of what it missed.
const maxPendingBytes = 64 << 10

// reader is one router's place in a run. The run's mutex guards it.
type reader struct {
	stream  *gatelink.Stream
	pending gatelink.Events
	// from and mark are where the reader began, and the last point that it has taken since.
	from chat.Progress
	mark []byte
	// behind is set while the reader needs a replay instead of pending.
	behind bool
	// busy is set while a goroutine sends on the stream, and for good after its last message.
	busy bool
	// wantsUsage is its router's word that it can read that.
	wantsUsage bool
}

func (rd *reader) reached(mark []byte) {
	if len(mark) > 0 {
		rd.mark = append(rd.mark[:0], mark...)
	}
}

// progress is the last point that the reader has taken.
func (rd *reader) progress() chat.Progress {
	if len(rd.mark) == 0 {
		return rd.from
	}
	from, _ := chat.ParseProgress(string(rd.mark), "") // this run wrote it
	return from
}

// add queues an answer's output.
func (rd *reader) add(out chat.Output) {
	pending := &rd.pending
	switch {
	case rd.behind || len(out.Bytes) == 0:
	case out.Whole:
		pending.Bytes = out.Bytes
	case len(pending.Bytes) > maxPendingBytes:
		rd.pending, rd.behind = gatelink.Events{}, true
	default:
		pending.Bytes = append(pending.Bytes, out.Bytes...)
		pending.Text = append(pending.Text, out.Text...)
		pending.Mark = append(pending.Mark[:0], out.Mark...)
	}
}

func (r *run) addReader(stream *gatelink.Stream, from chat.Progress) *reader {
	rd := &reader{stream: stream, from: from}
	r.readers = append(r.readers, rd)
	return rd
}

// attach adds a reader whose client is at from, for the caller to send to. It returns nil if this run cannot give that client the rest.
func (r *run) attach(stream *gatelink.Stream, asked *wire.Attach, from chat.Progress) (*reader, wire.Fate) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answer == nil && r.ended {
		return nil, wire.Void
	}
	whole, unread := r.ended && r.failure == nil, false
	r.in.update(func(now core.Now) {
		// A reader whose client has stalled never comes to the failure, and so never moves the answer.
		unread = r.state.Unread(now, asked.GraceS) || r.ended && now.S >= r.kept.endedS+wire.TakeOverS
	})
	if !whole && (asked.Yields && !unread || r.streamer.Supersedes(asked, len(r.readers) > 0)) {
		return nil, wire.Held
	}
	if r.failure != nil && !from.Started() && r.answer.Strands() {
		return nil, wire.Void
	}
	rd := r.addReader(stream, from)
	rd.behind, rd.busy, rd.wantsUsage = true, true, asked.WantsUsage
	if r.answer != nil && !r.catchUp(rd) {
		r.readers = r.readers[:len(r.readers)-1]
		if !whole && len(r.readers) > 0 {
			return nil, wire.Held
		}
		r.end(fleet.CauseAbandoned)
		return nil, wire.Diverged
	}
	if len(rd.pending.Bytes)+len(rd.pending.Text) > 2*smallBytes { // It is made again when there is room for it.
		rd.pending, rd.behind = gatelink.Events{}, true
	}
	r.step(func(core.Now) { r.in.state.Attach(&r.state) })
	if asked.Reader != 0 && !whole {
		r.streamTo(rd, wire.Streamer{Reader: asked.Reader, Yielded: asked.Yields})
	}
	return rd, wire.Joined
}

// streamTo closes the streams of all other readers. Their routers attach again, and are then told why.
func (r *run) streamTo(only *reader, streamer wire.Streamer) {
	r.streamer = streamer
	for _, rd := range r.readers {
		if rd != only {
			go rd.stream.Close()
		}
	}
}

// catchUp queues all that a reader lacks, and reports false if its client has read from some other run.
func (r *run) catchUp(rd *reader) bool {
	out, err := r.answer.Replay(rd.progress())
	if err != nil {
		return false
	}
	rd.behind = false
	rd.pending = gatelink.Events{Text: slices.Clone(out.Text), WholeText: true}
	out.Text = nil
	rd.add(out)
	return true
}

// catchesUpInParts reports whether a reader that is behind can be sent a part at a time.
// A whole replay holds its room while the router waits, perhaps for a stream that needs the same room.
func (r *run) catchesUpInParts(rd *reader) bool {
	return r.answer != nil && r.answer.CanReplayPart(rd.progress())
}

// queuePart queues the next part of what a reader lacks. A new reader's comes with all the text so far.
func (r *run) queuePart(rd *reader) {
	out, more := r.answer.ReplayPart(rd.progress().Position)
	rd.pending, rd.behind = gatelink.Events{Bytes: out.Bytes, Text: out.Text, Mark: out.Mark}, more
	if len(rd.mark) == 0 {
		rd.reached(out.Mark)
		rd.pending.Text, rd.pending.WholeText = r.answer.TextTo(rd.progress().Position), true
	}
}

// deliver sends what a reader has, or leaves that to a goroutine if it might have to wait. The caller holds mu.
func (r *run) deliver(rd *reader, batch *gatelink.Batch) {
	pending := &rd.pending
	switch {
	case rd.busy || !r.owes(rd):
	case !rd.behind && r.failure == nil && rd.stream.SendNow(r.stamp(pending, rd), batch):
		r.told(rd)
		rd.busy = r.ended
		rd.reached(pending.Mark)
		*pending = gatelink.Events{Bytes: pending.Bytes[:0], Text: pending.Text[:0], Mark: pending.Mark[:0]}
	default:
		rd.busy = true
		go r.send(rd)
	}
}

func (r *run) owes(rd *reader) bool {
	return r.ended || rd.behind && r.answer != nil || len(rd.pending.Bytes) > 0 || rd.pending.WholeText
}

func (r *run) stamp(events *gatelink.Events, rd *reader) *gatelink.Events {
	if r.answer != nil {
		events.Tokens = r.answer.Tokens()
		events.PromptTokens = r.answer.EnginePromptTokens()
	}
	events.Final, events.Usage = r.ended && r.failure == nil, r.usageFor(rd)
	return events
}

// send returns when a busy reader has been sent all that it is owed.
func (r *run) send(rd *reader) {
	for more := true; more; {
		share, fits := r.in.gate.memory.awaitReplay(r.body.Key(), r.replayBytes(rd), rd.stream.Wait)
		more = fits && r.sendNext(rd)
		share.Set(0)
	}
}

// replayBytes is the most that a reader's next events may copy.
func (r *run) replayBytes(rd *reader) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !rd.behind:
	case !r.catchesUpInParts(rd):
		return r.outputBytes
	case len(rd.mark) == 0:
		return rd.from.ReasoningBytes + rd.from.TextBytes
	}
	return 0
}

// sendNext reports whether more may follow.
func (r *run) sendNext(rd *reader) bool {
	events, failure := r.take(rd)
	if events == nil || worthSending(events) && rd.stream.Send(events) != nil || events.Final {
		return false
	}
	if failure != nil {
		_ = rd.stream.Send(failure) // a broken stream is a failure too
	}
	return failure == nil
}

// take returns a busy reader's pending events, and the failure that follows them, if any. With neither, the reader is no longer busy.
func (r *run) take(rd *reader) (*gatelink.Events, *gatelink.Failure) {
	r.mu.Lock()
	defer r.mu.Unlock()
	rd.busy = r.owes(rd)
	if !rd.busy {
		return nil, nil
	}
	switch {
	case !rd.behind || r.answer == nil:
	case r.catchesUpInParts(rd):
		r.queuePart(rd)
	case !r.catchUp(rd):
		return new(gatelink.Events), &gatelink.Failure{Cause: fleet.CauseAbandoned, Diverged: true}
	}
	events := rd.pending
	rd.pending = gatelink.Events{}
	rd.reached(events.Mark)
	if r.stamp(&events, rd); worthSending(&events) {
		r.told(rd)
	}
	if rd.behind && r.answer != nil { // more parts follow
		events.Final = false
		return &events, nil
	}
	if r.failure == nil {
		return &events, nil
	}
	failure := *r.failure
	failure.Usage = r.usageFor(rd)
	r.told(rd)
	return &events, &failure
}

func worthSending(events *gatelink.Events) bool { return len(events.Bytes) > 0 || events.WholeText }

func (r *run) detach(rd *reader) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readers = slices.DeleteFunc(r.readers, func(other *reader) bool { return other == rd })
	r.step(func(now core.Now) {
		r.state.LeftBy(rd.stream.RouterCongested())
		r.in.state.Detach(now, &r.state)
	})
	r.releaseIfRead()
}
