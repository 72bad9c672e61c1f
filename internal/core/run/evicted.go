package run

import "slices"

// An engine that runs out of KV memory evicts an answer, queues it until others have ended, and reads its context again.
// That can take far longer than any fixed limit. To end the run would repeat its work, in a pool that is probably as full.

// scrapesS allows for the age of the gauges, and for a scrape that fails.
const scrapesS = 2.5

// noteQueue records whether the engine may hold evicted runs. With no current gauge of its memory, the account must tell.
func (in *Instance) noteQueue(now Now) {
	overfull := in.account.Overfull()
	if in.engine.Queues() || overfull && !in.engine.ShowsPrompts() {
		in.queuedUntilS = now.AwakeS + scrapesS
	}
	stopped := func(r *Run) bool { return r.state == Decoding && r.silent && !r.work.MayPause }
	if overfull || in.engine.Queues() && slices.ContainsFunc(in.runs, stopped) {
		in.evictedS = now.AwakeS
	}
}

// mayBeQueued reports whether a silent run may be in the engine's queue, or have just left it to be read again.
func (in *Instance) mayBeQueued(now Now, r *Run) bool {
	return in.queuedUntilS > 0 && now.AwakeS < in.queuedUntilS+r.firstS+float64(r.tokens)*r.rereadS
}

// waitForElders restarts a queued run's limit while the runs that it met there still work. Later ones would never end.
func (in *Instance) waitForElders(r *Run) {
	for _, other := range in.runs {
		if other.state == Decoding && other.committedS <= r.sinceS {
			r.eldersWorkedS = max(r.eldersWorkedS, other.sinceS)
		}
	}
}
