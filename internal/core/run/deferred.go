package run

import "slices"

// An engine serves its queue in order, but may pass over a request for as long as it likes: while a block of its prompt is being
// copied, or while its adapter has no place. Such a request is deferred, and leaves. Gauges say how many requests wait, but not which.
// A stream shows it by never opening. An unstreamed run shows nothing, so the gate looks for more waiting requests than the order explains.

const (
	// An engine may have several queues, so one later request that passes another proves nothing.
	maxOvertakers = 8
	// surplusScrapes must show too many waiting requests, since any one gauge may be out of date.
	surplusScrapes = 5
	// A request can take enqueueS to show in a current gauge.
	enqueueS = 0.5
	// passingCanaryS spaces the canaries that ask whether a queue is still served.
	passingCanaryS = 0.5
)

// queue is what a gate knows of the order in which its engine serves requests.
type queue struct {
	// served has the latest of the times at which requests were sent that have since had a token, in rising order. Canaries count too.
	served [maxOvertakers]float64
	// scrapedS is when the last scrape began, and emptyS the last that showed none of the gate's requests waiting.
	scrapedS, emptyS float64
	// surplus counts the scrapes since then that showed more than the order explains, less those that did not.
	surplus int
}

func (q *queue) noteServed(sentS float64) {
	if sentS > q.served[0] {
		q.served[0] = sentS
		slices.Sort(q.served[:])
	}
}

// overtook reports whether many requests that were sent after sinceS have been served.
func (q *queue) overtook(sinceS float64) bool { return q.served[0] > sinceS }

// hasNoOutput reports whether the engine has a run, and has given no sign that it has begun on it.
func (r *Run) hasNoOutput() bool {
	return r.state == Prefilling && (r.work.Unstreamed || !r.opened) && !r.worker && !r.fetching()
}

// noteWaiting takes a scrape that began at begunS.
func (in *Instance) noteWaiting(begunS float64) {
	q, waiting := &in.queue, in.engine.OwnWaiting()
	if q.scrapedS = begunS; waiting == 0 {
		q.emptyS, q.surplus = begunS, 0
		return
	}
	unsure := in.engine.CanariesOpen()
	for _, r := range in.runs {
		unpassed := r.state == Prefilling && r.committedS >= q.served[maxOvertakers-1]
		switch {
		case unpassed && r.work.Unstreamed: // it may have left the queue long ago
			unsure += int(r.sequences)
		case unpassed, r.state == Prefilling && !r.work.Unstreamed, r.state == Decoding && r.silent, r.working() && r.awaitsCall:
			waiting -= int(r.sequences)
		}
	}
	if waiting > unsure {
		q.surplus++
	} else if waiting <= 0 {
		q.surplus = max(q.surplus-1, 0)
	}
}

// suspect returns the run that is likeliest to be deferred, or nil. That is the oldest stream that is overdue, or else the unstreamed
// run that came as the queue last filled. An engine that is short of memory has other reasons for a queue: see noteEvicted.
func (in *Instance) suspect(now Now) (suspect *Run) {
	if in.engine.OwnWaiting() == 0 || in.engine.Holds(roomyKVShare) || in.account.Overfull() || !in.up {
		return nil
	}
	filledS := in.queue.emptyS - scrapesS
	if in.engine.ShowsPrompts() {
		filledS = in.queue.emptyS - enqueueS
	}
	for _, r := range in.runs {
		switch {
		case !r.hasNoOutput() || now.AwakeS < r.committedS+r.firstS:
		case !r.work.Unstreamed:
			return r
		case suspect == nil && r.committedS > filledS:
			suspect = r
		}
	}
	return suspect
}

// findDeferred returns the run that must leave, or nil. Until the evidence is in, it reports that fresh gauges are needed, and has canaries sent.
func (in *Instance) findDeferred(now Now) (deferred *Run, needsGauges bool) {
	r, q := in.suspect(now), &in.queue
	if r == nil {
		return nil, false
	}
	waited := now.AwakeS > r.committedS+max(presumedWaitS, r.firstS)*r.patience()+now.graceS()
	if waited && q.overtook(r.committedS) && (!r.work.Unstreamed || q.surplus >= surplusScrapes) {
		q.surplus = 0
		return r, false
	}
	if now.AwakeS > max(q.served[maxOvertakers-1], in.engine.CanarySentS())+passingCanaryS {
		in.Doubt(now)
	}
	return nil, r.work.Unstreamed
}
