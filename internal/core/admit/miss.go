package admit

// A prompt is admitted for the work that the cache leaves. If the engine has lost its cache unseen, that prompt can take seconds
// longer, and no answer beside it has so much slack. Engines count cached tokens only as an answer ends, so the first sign is
// time: the engine has been reading for longer than it should have. If the hit was sure, every waiting prompt is then taken to have missed.
// One that no longer fits leaves, and is placed again at its whole length, for which its own target has the time.
// A prompt that a tier may have is not watched, since time cannot tell its miss from a queue on a link.

const (
	// missNoiseS of reading beyond what was owed shows nothing, since tokens can lie unread for that long.
	missNoiseS = 0.2
	// stoppingS is the prompt work that can pass before the gate has looked again, and its engine has stopped reading.
	stoppingS = 0.3
	// noticeMissS is what deadlines allow for the miss of a long context, however sure its hit seems.
	noticeMissS = missNoiseS + stoppingS
)

// ReliesOnHit reports whether a prompt that the engine has was admitted as partly cached, and will show when it has been read.
func (t *Ticket) ReliesOnHit() bool {
	return t.stage == prefilling && t.missS > 0 && !t.unstreamed && !t.media
}

// Missed reports whether a prompt seems to have missed the cache, and must leave if all are to be on time.
// One that can stay is owed whole from now on. The caller asks about its prompts in the order in which they came.
func (a *Account) Missed(nowS float64, t *Ticket) bool {
	if !t.ReliesOnHit() || t.mayLoad() || a.profile.Ranks > 1 || a.worker || a.foreign.requests > 0 {
		return false
	}
	// A miss makes later measurements too high, and hits make earlier ones too low.
	slowdown := max(float64(t.outset.slowdown), 1) * slowdownSlack
	p := pace{account: a, slowdown: slowdown, stepS: slowdown * a.observer.stepS, deliveryS: leastDeliveryS}
	if cache := &a.prefixes.caches[t.rank]; t.proposedS >= cache.MissedS() {
		if !p.showsMiss(nowS, t) {
			return false
		}
		if t.riskS < t.missS { // a hit that admission doubted misses in ordinary traffic too, and says nothing of the others
			cache.Distrust(nowS)
		}
	}
	miss := a.prefillFor(float64(t.missS))
	if !p.survives(nowS, t, t.owed.plus(miss)) {
		return true
	}
	a.oweMiss(t, miss)
	return false
}

// oweMiss adds a miss to a prompt's work, and to the wait that is foreseen for the prompts behind it.
func (a *Account) oweMiss(t *Ticket, miss prefill) {
	for later := range a.unread {
		if later == t {
			break
		}
		later.outset.aheadS += miss.s
	}
	a.add(t, -1)
	a.observer.owe(t, -1)
	t.owed, t.likelyS, t.missS, t.riskS = t.owed.plus(miss), t.likelyS+t.missS, 0, 0
	a.add(t, 1)
	a.observer.owe(t, 1)
	a.observer.backlogS += miss.s
}

// showsMiss reports whether the engine has read for longer than a hit would explain, since the prompt came or since the last first token.
func (p pace) showsMiss(nowS float64, t *Ticket) bool {
	a, u := p.account, &p.account.unforeseen
	allS := p.readingS(nowS, t.outset.atS, t.outset.decodedS)
	latestS := min(allS, p.readingS(nowS, u.readS, u.decodedAtReadS))
	return allS > t.outset.aheadS-float64(t.missS)+a.laterS(t) || latestS > min(a.owed.s, a.owedThrough(t)+a.fullStepS())
}

// owedThrough is the work of the waiting prompts, up to and including one of them.
func (a *Account) owedThrough(last *Ticket) float64 {
	owedS := a.owed.s
	for later := range a.unread {
		if later == last {
			break
		}
		owedS -= later.owed.s
	}
	return owedS
}

// readingS is the least prompt work that the engine has done since fromS, when its streams had shown decodedS of steps.
// Those do not count, so a prompt that is slow to reach the engine's queue is not taken for a miss. Nor do the steps
// that the reading itself has taken, which no stream shows on an empty engine or beside tool calls.
func (p pace) readingS(nowS, fromS, decodedS float64) float64 {
	a := p.account
	workS := (nowS - max(fromS, a.observer.awakeByS) - p.stepS - missNoiseS) / p.slowdown
	return min(workS-(a.unforeseen.decodedS-decodedS), workS*a.fullStepS()/(a.fullStepS()+a.observer.stepS))
}

// survives reports whether every request would be on time if one prompt needed so much more work.
// It leaves out the other prompts that rely on hits, since they can still leave.
func (p pace) survives(nowS float64, missed *Ticket, work prefill) bool {
	all, ahead := p.account.owed.minus(missed.owed).plus(work), prefill{}
	endS := nowS + p.stallS(all)
	for _, t := range p.account.tickets {
		dueS, steps := t.nextDueS(), p.steps(all)
		if t.stage != decoding {
			if t == missed {
				ahead = ahead.plus(work)
			} else {
				ahead = ahead.plus(t.owed)
			}
			dueS, steps = dueS+p.earnedS(t), steps-p.steps(ahead)
		}
		if endS > dueS+steps*t.perTokenS && (t == missed && len(p.account.tickets) > 1 || !t.ReliesOnHit()) {
			return false
		}
	}
	return true
}
