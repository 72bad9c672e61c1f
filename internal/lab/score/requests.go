package score

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// judgeAfterS is how long an ended request waits to be judged, so that what other
// hosts logged about it has come in even if their clocks differ a little.
const judgeAfterS = 2

// engineRun is one engine's work on a request.
type engineRun struct {
	record.Instance
	startS                 float64
	startTokens            float64
	promptTokens, kvTokens int
	// loadedTokens of cachedTokens came from a cache tier.
	cachedTokens, loadedTokens int
	open                       bool
	// evicted is set if its engine logged that it had evicted the run, and then that the run was given up.
	evicted bool
	// worker and handed are the log's. reader is set once a handed run has been joined to its worker's.
	worker, handed bool
	reader         *reading
	// A worker's run is for decoder, if the log says. It ended at endS, or 0 if it logged no end.
	decoder *int
	endS    float64
	// via has the other sites that its client went to, and that may have forwarded it to this engine.
	via []string
}

// requests joins what each client saw with what the engines logged.
type requests struct {
	run    *record.Run
	found  *findings
	faults *faults
	orders *orders

	runs     map[uint64][]engineRun
	waiting  []record.Request
	next     int // index in waiting of the oldest request not yet judged
	judged   idSet
	refused  idSet
	room     *room
	tally    *tally
	lateness *lateness
	moves    *moves
	cache    *cacheTally
	searches *searchTally
	hosts    *hosts
	holds    holds
	counts   Requests

	waits  []wait
	trips  []trip
	guests hosting
	leases leaseLogs
}

func newRequests(run *record.Run, found *findings, faults *faults, orders *orders) *requests {
	return &requests{
		run: run, found: found, faults: faults, orders: orders, leases: leaseLogs{},
		guests: hosting{map[guestRun]engineRun{}, map[string]int{}, make(seconds, int(run.DurationS)+1)},
		runs:   map[uint64][]engineRun{}, judged: idSet{}, refused: idSet{},
		room: newRoom(run, found, faults, orders), tally: newTally(run, faults, orders), lateness: newLateness(run),
		moves: &moves{run: run, faults: faults},
		cache: &cacheTally{run: run, orders: orders}, searches: &searchTally{run: run, orders: orders},
		hosts: &hosts{run: run, seconds: map[int][]record.HostSecond{}, stalled: map[int][]record.HostSecond{}},
		holds: holds{found: found, faults: faults, sinceS: map[guestRun][]float64{}},
	}
}

func (q *requests) engine(e *record.Engine) {
	if e.Worker {
		q.faults.workers[e.Instance] = true
	}
	if e.Worker && e.Site == "" {
		q.holds.note(e)
	}
	switch from := q.run.GuestFrom(e.RequestID); {
	case e.Site == "" && !q.room.has(e.Instance):
		q.found.add(InvalidRun, "%s instance %d logged a request, but is not in the fleet", e.Pool, e.Index)
	case e.Step == record.Free:
	case from != "":
		q.hostEngine(e, from)
	case e.Step != record.Start:
		runs := q.runs[e.RequestID]
		if i := slices.IndexFunc(runs, func(r engineRun) bool { return r.open && r.Instance == e.Instance }); i >= 0 {
			runs[i].cachedTokens, runs[i].loadedTokens, runs[i].endS = e.CachedTokens, e.LoadedTokens, e.AtS
			runs[i].evicted = e.Evicted && e.Step == record.Abort
			q.room.leave(&runs[i], e.AtS)
		}
	case q.judged.has(e.RequestID):
		q.startedAfterEnd(e)
	default:
		q.runs[e.RequestID] = append(q.runs[e.RequestID], q.room.enter(e))
	}
}

func (q *requests) startedAfterEnd(e *record.Engine) {
	if q.refused.has(e.RequestID) {
		q.found.add(RefusedButRun, "request %d started at %.2f s, after its refusal", e.RequestID, e.AtS)
	} else if !q.faults.onInstance(e.Instance, e.AtS-judgeAfterS, e.AtS) {
		q.counts.Doubled++
		q.found.add(Doubled, "request %d started again at %.2f s, after its end", e.RequestID, e.AtS)
	}
}

func (q *requests) ended(r *record.Request) {
	if r.Outcome == record.Refused && !expired(r) {
		q.checkRefusal(r)
	}
	if q.run.GuestFrom(r.ID) != "" {
		return
	}
	q.waiting = append(q.waiting, *r)
	q.judgeUntil(r.EndS - judgeAfterS)
}

// checkRefusal cannot wait with the rest, since it needs the engines' load at this moment.
func (q *requests) checkRefusal(r *record.Request) {
	// A failing router may have used up the time for its first token, and then it would be late anywhere.
	patienceS := q.run.Targets[r.Class].FirstTokenS(r.PromptTokens) / 2
	delayed := r.EndS-r.SentS > patienceS
	if q.faults.onLastRouter(r) || delayed && q.faults.onRouters(r) {
		return
	}
	if instance, ok := q.room.find(r); ok {
		q.counts.RefusedNeedlessly++
		q.found.add(NeedlessRefusal, "%s request %d got %d at %.2f s, while %s instance %d was under half its limits",
			r.Class, r.ID, r.Code, r.EndS, instance.Pool, instance.Index).timed(r.SentS, r.EndS, patienceS)
	} else {
		q.checkDisplaced(r)
	}
}

func (q *requests) judgeUntil(endS float64) {
	for ; q.next < len(q.waiting) && q.waiting[q.next].EndS <= endS; q.next++ {
		q.judge(&q.waiting[q.next])
	}
	if q.next > len(q.waiting)/2 {
		q.waiting, q.next = slices.Delete(q.waiting, 0, q.next), 0
	}
}

func (q *requests) judge(r *record.Request) {
	if q.judged.has(r.ID) {
		q.counts.Doubled++
		q.found.add(Doubled, "request %d ended twice", r.ID)
		return
	}
	q.judged.add(r.ID)
	runs := q.runs[r.ID]
	delete(q.runs, r.ID)
	for i := range runs {
		q.room.leave(&runs[i], 0) // a killed engine logs no end
		runs[i].via = r.Sites
	}
	q.room.rests.checkRequest(r, runs)
	runs = joinLegs(runs)
	if last := len(runs) - 1; last >= 0 { // the client had left all but the last by then
		runs[last].via = r.Sites[max(len(r.Sites)-1, 0):]
	}

	q.counts.Sent++
	q.checkOutcome(r, runs)
	q.checkOnce(r, runs)
	q.checkPool(r, runs)
	q.checkPlace(r, runs)
	q.checkDowngrade(r, runs)
	q.leases.noteRuns(q.run.Site, r, runs, q.faults)
	q.noteWait(r, runs)
	q.checkLatency(r, runs, q.faults.onFailing(r, runs) || q.faults.placedAsMachineFailed(r, runs, q.mayRunAt))
	q.tally.add(r)
	q.cache.add(r, runs)
	q.room.phases.noteHops(r)
	q.searches.add(r)
}

func (q *requests) checkOutcome(r *record.Request, runs []engineRun) {
	if r.Outcome == record.Refused {
		q.refused.add(r.ID)
		if len(runs) > 0 || r.Tokens > 0 {
			q.found.add(RefusedButRun, "request %d got %d at %.2f s, but an engine started it", r.ID, r.Code, r.EndS)
		}
	}
	switch {
	case q.checkOutage(r):
		q.counts.Stranded++
	case expired(r):
		q.counts.Expired++
	case r.Outcome == record.Refused:
		q.counts.Refused++
	case r.Outcome == record.Failed:
		q.counts.Failed++
		q.found.add(Failed, "request %d at %.2f s, after %d tokens: %s", r.ID, r.EndS, r.Tokens, r.Error)
	case r.Outcome == record.Unfinished && r.Skipped == 0 && r.Garbled == 0 && (len(runs) > 0 || r.MayWaitS > 0):
		q.counts.Unfinished++
	case r.Outcome != record.Completed:
		q.counts.Lost++
		q.found.add(Lost, "request %d, sent at %.2f s, never ended", r.ID, r.SentS)
	case r.Skipped > 0 || r.Garbled > 0 || r.Tokens-r.Repeated < r.WantTokens:
		q.counts.Lost++
		q.found.add(Lost, "request %d ended cleanly at %.2f s with %d of %d tokens (%d skipped, %d garbled)",
			r.ID, r.EndS, r.Tokens-r.Repeated, r.WantTokens, r.Skipped, r.Garbled)
	default:
		q.counts.Completed++
		if len(runs) > 1 || len(r.Retries)+len(r.Sites) > 0 {
			q.counts.Recovered++
		}
		if len(runs) == 0 {
			q.found.add(InvalidRun, "request %d completed, but no engine logged it", r.ID)
		}
	}
}

func (q *requests) checkOnce(r *record.Request, runs []engineRun) {
	ranTwice := len(runs) > 1 && !q.faults.explainsRuns(r, runs)
	if ranTwice {
		q.found.add(Moved, "request %d started on %s instance %d at %.2f s and on %s instance %d at %.2f s", r.ID,
			runs[0].Pool, runs[0].Index, runs[0].startS, runs[1].Pool, runs[1].Index, runs[1].startS)
	}
	switch {
	case ranTwice || r.Repeated > 0 || r.Tokens > r.WantTokens:
		q.counts.Doubled++
		q.found.add(Doubled, "request %d ran %d times, and got %d tokens (%d repeated) of %d",
			r.ID, len(runs), r.Tokens, r.Repeated, r.WantTokens)
	case r.Restarts > 0 && r.Restarts > q.faults.engineFailures(runs):
		q.counts.Doubled++
		q.found.add(Doubled, "request %d started its reasoning again %d times, after %d failures of its engine",
			r.ID, r.Restarts, q.faults.engineFailures(runs))
	case r.Restarts > 0:
		q.counts.Restarted++
	}
}

func (q *requests) checkPool(r *record.Request, runs []engineRun) {
	forbidden := func(run engineRun) bool { return !eligible(r.Class, run.Pool) }
	switch {
	case r.Tokens > 0 && !eligible(r.Class, r.Pool), slices.ContainsFunc(runs, forbidden):
		q.found.add(Misrouted, "%s request %d reached the other pool", r.Class, r.ID)
	case r.Foreign > 0:
		q.found.add(Misrouted, "request %d changed pools in the middle of its answer", r.ID)
	default:
		return
	}
	q.counts.Misrouted++
}

// eligible repeats the product's rule on purpose: a mistake there must not hide here.
func eligible(class larkspur.Class, pool larkspur.Pool) bool {
	return class == larkspur.ClassFlex || (class == larkspur.ClassLarge) == (pool == larkspur.Large)
}

// onFailedGapS is the longest wait allowed on a component that fails.
const onFailedGapS = 3.0

func (q *requests) checkLatency(r *record.Request, runs []engineRun, onFailing bool) {
	by, overS, how := q.limitBroken(r, runs, onFailing)
	q.lateness.add(r, runs, by)
	kind := Late
	if len(runs) > 1 {
		if gap, unavoidable := q.moves.add(r, runs, by != onTime); unavoidable {
			kind = UnavoidableGap
			how = fmt.Sprintf("waited %.2f s, which is %.2f s over the %.2f s that getting %d tokens back takes",
				gap.GapS, gap.GapS-gap.ReadingS, gap.ReadingS, gap.ContextTokens)
		}
	}
	if by == onTime {
		q.hosts.notePunctual(r, runs)
	} else {
		q.hosts.noteLate(r, runs, by, q.lateCounter(*r, kind, overS, how))
	}
}

// lateCounter returns a function that counts a late request.
func (q *requests) lateCounter(r record.Request, kind Kind, overS float64, how string) func() {
	return func() {
		q.counts.Late++
		if r.Outcome != record.Completed {
			q.counts.LateAndBroken++
		}
		q.found.add(kind, "%s request %d sent to router %d at %.2f s: %s", r.Class, r.ID, r.Router, r.SentS, how).timed(r.SentS, r.EndS, overS)
	}
}

// limitBroken returns the first limit that the request broke, by how much, and its times in words.
func (q *requests) limitBroken(r *record.Request, runs []engineRun, onFailing bool) (by lateBy, overS float64, how string) {
	if r.Outcome == record.Unfinished {
		// The next token can have come no sooner than the end.
		hopeful := *r
		hopeful.Add(r.EndS-r.SentS, q.run.Targets[r.Class].PerTokenS())
		r = &hopeful
	}
	if overS := q.overdueS(r, runs); overS > 0 && !onFailing {
		return lateFirst, overS, fmt.Sprintf("it waited %.2f s, and may wait %g", waitedS(r, runs), r.MayWaitS)
	}
	if r.Tokens == 0 && r.Restarts == 0 {
		return onTime, 0, ""
	}
	target := &q.run.Targets[r.Class]
	firstDueS := target.FirstS + target.PerPromptTokenMs*float64(r.PromptTokens)/1000
	firstS := 0.0
	switch {
	case r.MayWaitS > 0 && r.Streams(): // it has no target for its first token, and the rest keep pace with that one
		firstDueS = max(firstDueS+waitedS(r, runs), r.FirstS)
	case r.MayWaitS > 0:
		firstDueS += waitedS(r, runs)
	case r.Streams():
		firstS = r.FirstS
	}
	mostFirstS, mostGapS, mostPaceS, note := firstDueS, target.MaxGapS, firstDueS, ""
	if onFailing {
		q.counts.OnFailed++
		q.counts.OnFailedMaxGapS = max(q.counts.OnFailedMaxGapS, r.MaxGapS, firstS)
		darkFirstS, darkGapS := q.darkS(r)
		mostFirstS = max(onFailedGapS, firstDueS) + darkFirstS
		mostGapS = onFailedGapS + darkGapS
		mostPaceS = math.Inf(1)
		note = ", on a failing component"
	}
	switch {
	case firstS > mostFirstS:
		by = lateFirst
	case r.MaxGapS > mostGapS:
		by = lateGap
	case r.PaceS > mostPaceS:
		by = latePace
	default:
		return onTime, 0, ""
	}
	overS = max(firstS-mostFirstS, r.MaxGapS-mostGapS, r.PaceS-mostPaceS)
	return by, overS, fmt.Sprintf("first token after %.2f s (due %.2f), longest gap %.2f s, worst token %+.2f s on its due time%s",
		r.FirstS, firstDueS, r.MaxGapS, r.PaceS-firstDueS, note)
}

func (q *requests) finish(report *Report) {
	q.judgeUntil(math.Inf(1))
	for _, id := range slices.Sorted(maps.Keys(q.runs)) {
		q.counts.Sent++
		q.counts.Lost++
		q.found.add(Lost, "request %d started at %.2f s, but no client recorded its end", id, q.runs[id][0].startS)
	}
	q.holds.finish(q.run.DurationS)
	report.Stalls = q.hosts.finish()
	report.Requests = q.counts
	if len(q.guests.bySite) > 0 {
		report.Guests = q.guests.bySite
	}
	q.tally.finish(report)
	report.Lateness, report.Moves = q.lateness.report(), q.moves.report()
	report.Rests = q.room.rests.report()
	report.Cache = q.cache.report()
	report.Searches = q.searches.report()
	report.Cache.judge(report)
}
