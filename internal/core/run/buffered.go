package run

import "slices"

// A proxy that buffers passes a stream on in blocks, so its silences say nothing of the engine's speed. Taken for slowness, they would
// move answers and shut an idle engine. Behind such a proxy a stream is therefore followed as a call that is not streamed is.

const (
	// A stream that has shown nothing by the time that its engine has made blockTokens for it is being buffered.
	blockTokens = 16
	// One that is read twice within promptTokens is not.
	promptTokens = 6
	// sureBlocks streams in a row rule out a hiccup of the engine's server.
	sureBlocks = 3
)

// Buffered reports whether something between the engine and the gate surely holds streams back.
func (in *Instance) Buffered() bool { return in.blocks >= sureBlocks }

// noteArrival judges the way from the engine by how a plain stream begins.
func (in *Instance) noteArrival(nowS float64, r *Run, tokens int) {
	const mostCounted = 3
	r.arrivals = min(r.arrivals+1, mostCounted)
	switch {
	case r.work.MayPause || r.work.Unstreamed && !r.buffered:
	case r.arrivals == 1 && tokens >= blockTokens && in.readPromptly(nowS, r) && in.lastTick.AwakeS > r.committedS+TickS:
		in.blocks++
		in.followAsUnstreamed(nowS)
	case r.arrivals == 2 && int(r.tokens)+r.heldTokens+tokens <= promptTokens:
		in.blocks = 0
	}
}

// unshown counts the tokens that an engine has made since a scrape at which none of its streams had begun.
type unshown struct {
	// watched is set while no stream has begun or left since.
	watched bool
	tokens  int
}

// noteUnshown finds a buffer before its first block: the engine counts tokens that can only be for streams which have shown nothing.
func (in *Instance) noteUnshown(nowS float64, unseenTokens int) {
	foreign, _, _ := in.engine.Foreign()
	explains := func(r *Run) bool { return r.working() && (r.opened || r.mayPause() || !in.readPromptly(nowS, r)) }
	watched := in.unshown.watched
	in.unshown.watched = in.blocks == 0 && foreign == 0 && slices.ContainsFunc(in.runs, (*Run).working) && !slices.ContainsFunc(in.runs, explains)
	if !watched || !in.unshown.watched {
		in.unshown.tokens = 0
	} else if in.unshown.tokens += unseenTokens; in.unshown.tokens >= blockTokens {
		in.blocks++
		in.followAsUnstreamed(nowS)
	}
}

// readPromptly reports whether the gate would have read a run's first tokens singly, had they come so.
func (in *Instance) readPromptly(nowS float64, r *Run) bool {
	last := in.lastTick
	return !last.Strained && !last.Crowded && last.asleepS() < r.asleepS+hiccupS && nowS < last.S+2*TickS
}

// followAsUnstreamed applies to each stream that has shown nothing yet, for the rest of its life.
func (in *Instance) followAsUnstreamed(nowS float64) {
	for _, r := range in.runs {
		if r.state == Prefilling && !r.opened && !r.work.Unstreamed {
			r.buffered, r.work.Unstreamed = true, true
			in.account.Unstreamed(nowS, r.Ticket)
		}
	}
}
