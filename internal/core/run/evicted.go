package run

import "slices"

// An engine that runs out of KV memory evicts an answer, queues it until others have ended, and reads its context again.
// That can take half an hour, so the run ends, and its router looks for room. A run whose client has output that
// no other engine could go on from stays in the queue, where no fixed limit applies.

// A run leaves once it has been in the queue for evictedWaitS, by which time most brief shortages of memory are over.
// One that may be silent for other reasons is only presumed to be there, and has presumedWaitS.
const evictedWaitS, presumedWaitS = 1.0, 4.0

// scrapesS allows for the age of the gauges, and for a scrape that fails.
const scrapesS = 2.5

// noteQueue records whether the engine may hold evicted runs. With no current gauge of its memory, the account must tell.
func (in *Instance) noteQueue(now Now) {
	overfull := in.account.Overfull()
	if in.engine.Queues() || overfull && !in.engine.ShowsPrompts() {
		in.queuedUntilS = now.AwakeS + scrapesS
	}
	if overfull {
		in.evictedS = now.AwakeS
	}
	roomy := in.engine.HoldsUnder(roomyKVShare) || !in.engine.ShowsPrompts() && !overfull
	for _, r := range in.runs {
		if roomy && !in.engine.Queues() && r.state == Decoding && now.AwakeS > r.sinceS+scrapesS {
			r.unqueuedS = now.AwakeS
		}
		if roomy && r.unqueuedS > r.sinceS { // the queue has been empty, and nothing is evicted into it, so it holds only new requests
			continue
		}
		if r.state == Decoding && r.silent && in.queue.overtook(r.sinceS+scrapesS) { // an evicted answer would have gone before those
			continue
		}
		r.queuedUntilS = in.queuedUntilS
		if in.engine.Queues() && r.state == Decoding && r.silent && !r.mayPause() {
			in.evictedS = now.AwakeS
		}
	}
}

// mayBeQueued reports whether a silent run may be in the engine's queue, or have just left it to be read again.
func (r *Run) mayBeQueued(now Now) bool {
	return r.queuedUntilS > 0 && now.AwakeS < r.queuedUntilS+r.firstS+float64(r.tokens)*r.rereadS
}

// waitForElders restarts a queued run's limit while the runs that it met there still work. Later ones would never end.
func (in *Instance) waitForElders(r *Run) {
	for _, other := range in.runs {
		if other.state == Decoding && other.committedS <= r.sinceS {
			r.eldersWorkedS = max(r.eldersWorkedS, other.sinceS)
		}
	}
}

// noteEvicted finds the runs that a shortage of memory keeps in the engine's queue. Gauges give only their number.
// Prompts that have had no token account for it first, then plain streams that are silent, then the newest of the other silent runs,
// since engines evict the newest. A busy engine often has a queue, so only the account can cast suspicion on any but a plain stream.
func (in *Instance) noteEvicted(now Now) {
	overfull, left := in.account.Overfull(), in.engine.OwnWaiting()
	if !overfull && !in.engine.Holds(roomyKVShare) {
		left = 0
	}
	for kind := range silentKinds {
		for _, r := range slices.Backward(in.runs) {
			if r.silenceKind() != kind {
				continue
			}
			queued := left > 0 && (overfull || kind == plainSilence)
			if kind == plainSilence && !in.engine.ShowsPrompts() { // no current gauge shows the queue, but other streams go on without it
				queued = (queued || overfull) && in.steps-r.steps >= hiddenTokens
			}
			left -= int(r.sequences)
			if !queued {
				r.evictedS = 0
			} else if r.evictedS <= r.sinceS {
				r.evictedS = now.AwakeS
			}
		}
	}
}

// silenceKind orders the runs that may be in an engine's queue, the likeliest first.
type silenceKind uint8

const (
	unreadPrompt silenceKind = iota
	plainSilence
	hiddenOutput
	silentKinds
)

// silenceKind is silentKinds for a run that cannot be in the queue.
func (r *Run) silenceKind() silenceKind {
	switch {
	case r.reads():
		return unreadPrompt
	case !r.working() || !r.silent:
		return silentKinds
	case r.mayPause():
		return hiddenOutput
	}
	return plainSilence
}

// leavesQueue reports whether an evicted run should end. Nobody knows how long its wait will be, so it first
// waits for as long as the work took that another engine would have to do again. That at most doubles the better choice's delay.
// It stays on an engine that takes no work, which may be the last of its revision.
func (in *Instance) leavesQueue(now Now, r *Run) bool {
	kind := r.silenceKind()
	if kind == silentKinds || r.evictedS <= r.sinceS || !in.up || r.worker {
		return false
	}
	var waitS float64
	switch {
	case kind == unreadPrompt && r.tokens == 0:
		waitS = max(presumedWaitS, r.firstS)
	case kind == plainSilence && r.movable:
		waitS = evictedWaitS
	case r.movable:
		waitS = max(presumedWaitS, r.evictedS-r.sinceS)
	case r.tokens == 0 || r.unsent:
		waitS = max(presumedWaitS, r.evictedS-r.committedS)
	default:
		return false
	}
	return now.AwakeS > r.evictedS+waitS+now.graceS()
}
