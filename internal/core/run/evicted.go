package run

// An engine that runs out of KV memory evicts an answer, queues it until others have ended, and reads its context again.
// That can take far longer than any fixed limit. To end the run would repeat its work, in a pool that is probably as full.

// scrapesS allows for the age of the gauges, and for a scrape that fails.
const scrapesS = 2.5

// An engine serves its queue in order. It may have several, so one later request that passes an answer proves nothing.
const maxOvertakers = 8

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
		if in.overtaken(r) {
			continue
		}
		r.queuedUntilS = in.queuedUntilS
		if in.engine.Queues() && r.state == Decoding && r.silent && !r.mayPause() {
			in.evictedS = now.AwakeS
		}
	}
}

// overtaken reports whether so many later requests have been served that a silent answer cannot be in the queue.
func (in *Instance) overtaken(r *Run) bool {
	if r.state != Decoding || !r.silent {
		r.overtakers = 0
		return false
	}
	fromS := max(r.overtakenS, r.sinceS+scrapesS)
	for _, other := range in.runs {
		if other.state == Decoding && other.committedS > fromS {
			r.overtakers, r.overtakenS = r.overtakers+1, max(r.overtakenS, other.committedS)
		}
	}
	return r.overtakers >= maxOvertakers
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
