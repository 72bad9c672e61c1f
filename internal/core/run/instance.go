package run

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// An engine that has just come back may be cold, and is the emptiest of its pool. It gets
	// this many requests without a first token at a time, and one more for each that it gives.
	warmUpRequests = 4
	// fullS is how long an engine that said it was full is given nothing, so that a search can end in a refusal.
	fullS = 0.25
	// After doubtfulRefusals with no token between them, a canary asks whether the engine is full or has stopped serving.
	doubtfulRefusals = 3
	// A crowd of answers has stopped after stoppedS with no token, unless a step may take so long.
	stoppedS = 0.25
	// paceTokens are too many for a slow engine to hide in the time allowed for the first.
	paceTokens = 100
	// hiccupS is too short a pause of the gate to make an engine seem slow.
	hiccupS = 0.1
	// A prompt may take gaugeMargin times the reading of what its engine's memory shows, however short it was thought to be.
	gaugeMargin = 1.25
	// Text has at most four times its estimate in tokens, and a target gives a token about twice the time to read it.
	denseFactor = 2
	// No prompt is longer than the context. Its later tokens are slower, so it needs the time that a target gives this much of it.
	fullContextShare = 0.75
)

// Account is the part of admit.Account that runs use.
type Account interface {
	Propose(nowS float64, proposal admit.Proposal, held plan.Held, seat plan.Seat, index int) (*admit.Ticket, fleet.Refusal)
	Commit(nowS float64, ticket *admit.Ticket) bool
	Unstreamed(nowS float64, ticket *admit.Ticket)
	Tokens(nowS float64, ticket *admit.Ticket, count int)
	Finish(nowS float64, ticket *admit.Ticket)
	Abandon(nowS float64, ticket *admit.Ticket)
	Hold(ticket *admit.Ticket)
	LetGo(ticket *admit.Ticket)
	Lags(nowS float64, ticket *admit.Ticket) bool
	TooSlowFor(nowS float64, ticket *admit.Ticket) bool
	Slowed(nowS float64, ticket *admit.Ticket)
	Missed(nowS float64, ticket *admit.Ticket) bool
	OutOfTimeToLoad(nowS float64, ticket *admit.Ticket) bool
	Load() plan.Load
	SetUp(up bool)
	SetForeign(running, waiting int, kvShare float64)
	SetKVGauge(atS, kvShare float64, known bool)
	Generated(nowS float64, tokens int)
	Advanced(nowS float64, tokens int)
	RestartCount()
	GaugedPromptS() float64
	Overtake(sentS float64)
	Overfull() bool
	LongestStepS() float64
}

// Instance is one engine as its gate knows it: its health, its account and its runs.
type Instance struct {
	account Account
	runs    []*Run
	engine  health.Engine
	// withoutToken counts the runs that have had no first token, and mostWithoutToken limits them.
	withoutToken, mostWithoutToken int
	shown                          evidence
	// scrapedSteps had been shown by the last scrape, and lulls is the engine's count at the last Tick.
	scrapedSteps, lulls int
	// steps counts all that streams have shown, even beside a prompt.
	steps int
	// turnedDown counts the requests that the engine has refused since its last token.
	turnedDown int
	// blocks counts the streams in a row that began as if through a buffer.
	blocks   int
	unshown  unshown
	queue    queue
	lastTick Now
	// witness is the run whose tokens are taken for steps.
	witness *Run
	// resumedS is when plain text last went on after a silence, in the site's time.
	resumedS float64
	// Until fullUntilS the engine is taken to be full. pausedS is when a run that may pause was last silent.
	fullUntilS, pausedS float64
	// Until queuedUntilS the engine may hold runs in its queue. It last seemed to have evicted one at evictedS.
	queuedUntilS, evictedS float64
	// keptPace is set once the engine has finished an answer of some length on time.
	up, stopping, keptPace bool
	// tainted is set while a transfer that no request owns may write to the engine's memory.
	tainted bool
	// slowTier is plan.Plan's SlowTier.
	slowTier bool
	// stopped is set if a crowd of streams had stopped at the last Tick.
	stopped bool
	// writingS is how long its engine may stop to write the replies that it owed at the last Tick.
	writingS float64

	classes       fleet.Classes
	contextTokens int
}

// NewInstance returns an instance that takes no work until its engine has passed a probe.
func NewInstance(account Account, classes fleet.Classes, contextTokens int) Instance {
	account.SetUp(false)
	return Instance{
		account: account, engine: health.New(), mostWithoutToken: math.MaxInt32, resumedS: math.Inf(-1),
		classes: classes, contextTokens: contextTokens,
	}
}

// Health is what is known of the engine.
func (in *Instance) Health() health.State { return in.engine.State() }

// Up reports whether the instance takes work.
func (in *Instance) Up() bool { return in.up }

// Stopped reports whether the engine may have hung. It is too soon to move its answers, but not to keep time for them.
func (in *Instance) Stopped() bool { return in.stopped }

// HasForeignWork reports whether the engine's gauges show requests that the gate did not send.
func (in *Instance) HasForeignWork() bool {
	running, waiting, _ := in.engine.Foreign()
	return running+waiting > 0
}

// Runs are those that have not ended. The slice is valid until the next event.
func (in *Instance) Runs() []*Run { return in.runs }

// Waits reports whether a Tick could change anything even though every stream has tokens.
func (in *Instance) Waits() bool {
	waits := func(r *Run) bool {
		return !r.working() || r.readers == 0 || r.Ticket.ReliesOnHit() || r.Ticket.WaitsForTier()
	}
	return in.engine.State() != health.Up || in.stopped || slices.ContainsFunc(in.runs, waits)
}

// SetClasses gives later runs the targets of a new table.
func (in *Instance) SetClasses(classes fleet.Classes) { in.classes = classes }

// SetStopping says whether the gate is letting its answers finish before it stops.
func (in *Instance) SetStopping(stopping bool) {
	in.stopping = stopping
	in.applyHealth()
}

// applyHealth passes on a change of the engine's health.
func (in *Instance) applyHealth() {
	state := in.engine.State()
	if state != health.Up && state != health.Unknown {
		in.mostWithoutToken = warmUpRequests
	}
	in.up = state == health.Up && !in.stopping && !in.tainted
	in.account.SetUp(in.up)
}

// Propose finds room for a request, or refuses it. shed is the draw of a strained gate. The caller passes the ticket to Reserve.
func (in *Instance) Propose(
	now Now, proposal *admit.Proposal, shed bool, held plan.Held, seat plan.Seat, index int,
) (*admit.Ticket, fleet.Refusal, plan.Load) {
	switch {
	case !in.up:
		return nil, fleet.RefusedDown, plan.FullLoad
	case shed && !proposal.Recovery:
		return nil, fleet.RefusedBusy, plan.FullLoad
	case now.AwakeS < in.fullUntilS:
		return nil, fleet.RefusedBatch, plan.FullLoad
	case in.withoutToken >= in.mostWithoutToken, in.stopped:
		return nil, fleet.RefusedPrefill, plan.FullLoad
	}
	ticket, refusal := in.account.Propose(now.S, *proposal, held, seat, index)
	return ticket, refusal, in.account.Load()
}

// Reserve begins a run. One that is keyed outlives its readers for a while, since its client can come back.
func (in *Instance) Reserve(now Now, r *Run, ticket *admit.Ticket, proposal *admit.Proposal, keyed bool) {
	target := in.classes.Named(proposal.Class)
	if target == nil { // a moved answer outlives its class
		target = &in.classes[ticket.Class()]
	}
	*r = Run{
		Ticket: ticket, Owner: r.Owner, keyed: keyed, sequences: int32(max(proposal.Choices, 1)), sinceS: now.AwakeS,
		firstDueS: now.S + proposal.FirstLeftS, perTokenS: target.PerTokenS(), gapS: target.MaxGapS,
		firstS:  target.FirstTokenS(proposal.PromptTokens + proposal.Generated),
		lengthS: float64(cmp.Or(proposal.MaxTokens, in.contextTokens)) * target.PerTokenS(),
		rereadS: target.FirstTokenS(1) - target.FirstS, neverRead: proposal.Generated == 0, recovery: proposal.Recovery,
	}
	r.worker = proposal.Prefill
	r.mostTokens = cmp.Or(proposal.MaxTokens, in.contextTokens) * int(r.sequences)
	if !in.engine.ShowsPrompts() { // it may be reading others' for as long as this one could wait, or this one may be dense
		denseTokens := denseFactor*proposal.PromptTokens + proposal.Generated
		if !proposal.Batch {
			denseTokens = min(denseTokens, int(fullContextShare*float64(in.contextTokens)))
		}
		r.firstS = max(r.firstS, target.FirstTokenS(denseTokens), proposal.FirstLeftS)
	}
	in.runs = append(in.runs, r)
	in.withoutToken++
}

// Commit turns a reservation into work, with its sender as a reader.
// If it returns false the run has Ended; otherwise the caller starts the engine, unless the run is Awaiting.
func (in *Instance) Commit(now Now, r *Run, work Work) bool {
	r.readers++
	if r.state != Reserved {
		in.End(now, r, fleet.CauseReservationLost)
		return false
	}
	r.work = work
	if r.Ticket.HandoverS() == 0 {
		return in.start(now, r)
	}
	r.state, r.awaitedS = Awaiting, now.S
	r.Ticket.Await()
	return true
}

// start gives a committed run to its engine, unless it has lost its room.
func (in *Instance) start(now Now, r *Run) bool {
	if !in.account.Commit(now.S, r.Ticket) {
		in.End(now, r, fleet.CauseReservationLost)
		return false
	}
	work := r.work
	r.state = Prefilling
	r.sinceS = now.AwakeS
	r.asleepS, r.committedS = now.asleepS(), now.AwakeS
	if work.MayPause {
		r.Ticket.MayWithhold()
	}
	if work.Unstreamed {
		in.account.Unstreamed(now.S, r.Ticket)
	} else if in.blocks > 0 {
		in.followAsUnstreamed(now.S)
	}
	// An engine that shows nothing while it reads looks hung. If another has already seemed so, this prompt is the likelier cause.
	if work.Silences > 0 && r.neverRead && !in.engine.Gauged() {
		r.firstS += float64(in.contextTokens) * r.rereadS
	}
	if work.Media {
		r.firstS += mediaS
		r.metStopped = in.streamsStopped(now, 1, TickS)
	}
	// Plain text cannot still an engine's gauges, so its first silence is put down to the engine. The next may have hung with it.
	if in.engine.ShowsPrompts() && !work.Media && !r.mayPause() {
		r.work.Silences = max(work.Silences-1, 0)
	}
	in.engine.AddOwn(int(r.sequences))
	return true
}

// Heard records that events have been read from the engine, which carried so many tokens.
func (in *Instance) Heard(nowS float64, r *Run, tokens int) {
	in.noteArrival(nowS, r, tokens)
	if r.buffered {
		r.heldTokens += tokens
		return
	}
	in.take(nowS, r, tokens)
}

func (in *Instance) take(nowS float64, r *Run, tokens int) {
	r.opened = true
	if !r.working() || tokens == 0 {
		return
	}
	r.awaitsCall, in.turnedDown = false, 0
	if r.state == Prefilling {
		in.noteFirstTokenOrEnd(r)
		if r.ahead == 0 || r.work.Unstreamed {
			in.queue.noteServed(r.committedS)
		}
		r.state, r.begunS = Decoding, nowS
		r.lagged = r.lagged || in.account.Lags(nowS, r.Ticket) // it may have begun to since the last Tick
	}
	if r.work.Unstreamed { // the account has only presumed its first token
		r.ahead = 0
	}
	in.account.Tokens(nowS, r.Ticket, tokens-int(r.ahead))
	r.ahead = 0
	in.Read(nowS, r, tokens)
}

// Read is Heard for later tokens, by a caller that has given them to the account itself.
func (in *Instance) Read(heardS float64, r *Run, tokens int) {
	if r.silent && r.tokens > 0 && !r.mayPause() {
		in.resumedS = heardS
	}
	r.tokens, r.heardS = r.tokens+int32(tokens), heardS
	if r.silent { // most of these were made earlier, and counted as unseen
		r.silent, r.mayBeStuck, tokens = false, false, 1
	}
	in.engine.Streamed(tokens)
}

// noteFirstTokenOrEnd stops counting a run that has had its first token, or has ended without one. It raises the warm-up limit.
func (in *Instance) noteFirstTokenOrEnd(r *Run) {
	if r.tokens > 0 || r.ahead > 0 {
		return
	}
	in.withoutToken--
	if r.state == Prefilling {
		in.mostWithoutToken = min(in.mostWithoutToken+1, math.MaxInt32-1)
	}
}

// Broke records that the engine's stream ended before the answer did. The caller should Tick at once.
func (in *Instance) Broke(now Now, r *Run, how Break) {
	if !r.working() {
		return
	}
	in.timeNewTokens(now) // so that earlier tokens do not pass for later ones
	in.leave(now, r, Diagnosing, false)
	r.broke, r.sinceS = how, now.AwakeS
	if how == Full {
		in.turnedDown++
	}
}

// Attach adds a reader.
func (in *Instance) Attach(r *Run) { r.readers++ }

// Detach removes a reader. A run that nobody can come back to ends at once, and so does one that its reader was to bring a context.
// A worker's run goes on: an engine that is stopped just as it finishes may keep the context without saying so.
func (in *Instance) Detach(now Now, r *Run) {
	r.readers, r.leftS = r.readers-1, now.AwakeS
	if r.state == Awaiting {
		in.End(now, r, fleet.CausePrefillFailed)
	} else if !r.keyed && !r.worker {
		in.End(now, r, fleet.CauseAbandoned)
	}
}

// Revoke ends a run that is still only a reservation, so that it can never start.
func (in *Instance) Revoke(now Now, r *Run) {
	if r.state == Reserved {
		in.End(now, r, fleet.CauseReservationLost)
	}
}

// End ends a run, unless it has ended already. cause is empty for a whole answer.
func (in *Instance) End(now Now, r *Run, cause fleet.Cause) {
	if r.state == Ended {
		return
	}
	if r.buffered && cause == "" {
		in.take(now.S, r, r.heldTokens)
	}
	if cause == fleet.CauseRejected {
		r.Ticket.Reject()
	}
	in.leave(now, r, Ended, cause == "" || cause == fleet.CauseAbandoned)
	r.cause = cause
	at := slices.Index(in.runs, r)
	in.runs = slices.Delete(in.runs, at, at+1)
	if r.tokens != r.ticked && cause == "" {
		in.engine.Worked(now.AwakeS)
		in.applyHealth()
	}
	in.keptPace = in.keptPace || cause == "" && r.tokens >= paceTokens && now.S+SweepS+marginS <= r.tokenDueS(int(r.tokens))
	if cause == fleet.CauseOverloaded && !r.recovery { // that asks again for minutes, and would keep the engine shut
		in.fullUntilS = now.AwakeS + fullS
	}
}

// leave frees a run's room. finished says that its length tells how long answers are.
func (in *Instance) leave(now Now, r *Run, to State, finished bool) {
	if r.working() {
		in.engine.AddOwn(-int(r.sequences))
	}
	if r.reads() {
		in.noteDropped(r)
	}
	if in.witness == r {
		in.witness = nil
	}
	in.unshown.watched = false
	from := r.state
	r.state = to
	if from == Holding {
		in.account.LetGo(r.Ticket)
	}
	if from == Diagnosing || from == Holding {
		return
	}
	in.noteFirstTokenOrEnd(r)
	if finished {
		in.account.Finish(now.S, r.Ticket)
	} else {
		in.account.Abandon(now.S, r.Ticket)
	}
}

// timeNewTokens times the tokens that have come since it was last called, so that a token need not read the awake clock.
func (in *Instance) timeNewTokens(now Now) {
	in.noteEvidence(now)
	for _, r := range in.runs {
		switch {
		case !r.working():
		case r.tokens != r.ticked:
			r.ticked, r.sinceS = r.tokens, now.AwakeS-min(now.S-r.heardS, TickS) // any more of that time was a pause of the gate's
			in.engine.Worked(r.sinceS)
			r.shown, r.heldUntilS = in.shown, 0
		case r.work.Unstreamed:
			if r.state == Prefilling && r.ahead == 0 && r.Ticket.Decodes() {
				in.noteFirstTokenOrEnd(r)
				r.ahead, r.opened = 1, true
			}
		case r.state == Prefilling && r.opened && r.ahead == 0 && r.mayPause():
			// Engines open a stream with its first token, even one that they withhold.
			in.noteFirstTokenOrEnd(r)
			in.queue.noteServed(r.committedS)
			r.ahead = 1
			in.account.Tokens(now.S, r.Ticket, 1)
		}
	}
}

// Tick applies the timeouts and the evidence. It returns the checks to start, and the runs that it has ended.
func (in *Instance) Tick(now Now) (checks health.Checks, ended []*Run) {
	in.lastTick = now
	in.timeNewTokens(now)
	in.noteQueue(now)
	in.noteEvicted(now)
	in.noteFetches()
	in.stopped = in.streamsStopped(now, crowdRuns, 0)
	in.noteReplies()
	deferred, needsGauges := in.findDeferred(now)
	need := in.review(now)
	need.Gauges = need.Gauges || needsGauges || in.watchesLoads()
	checks = in.engine.Tick(now.AwakeS, need)
	in.applyHealth()
	for _, r := range in.runs {
		r.cause = r.verdict(now, in)
		if r.cause == "" && r == deferred {
			r.cause = fleet.CauseStalled
		}
		if r.cause == "" && in.lags(now, r) && in.account.TooSlowFor(now.S, r.Ticket) {
			r.cause = fleet.CauseEngineSlow
			in.account.Slowed(now.S, r.Ticket)
		}
		if r.cause == "" && r.state == Prefilling && in.timesAreSound(now, r) && in.account.Missed(now.S, r.Ticket) ||
			r.cause == "" && in.givesUpLoad(now, r) {
			r.cause = fleet.CauseCacheMissed
		}
		if r.cause != "" {
			ended = append(ended, r)
		}
	}
	for _, r := range ended {
		in.End(now, r, r.cause)
	}
	return checks, ended
}

// review brings the runs' waits up to date, and returns what they need to know of the engine.
func (in *Instance) review(now Now) health.Need {
	need, crowd := health.NoNeed(), 0
	heldS := in.account.GaugedPromptS()
	for _, r := range in.runs {
		if r.state == Reserved || r.state == Awaiting || r.state == Holding {
			continue
		}
		if r.state == Prefilling {
			r.firstS = max(r.firstS, gaugeMargin*heldS)
		}
		if r.state == Prefilling && in.lags(now, r) {
			r.lagged, need.Gauges = true, true
		}
		need.Gauges = need.Gauges || r.mayBeStuck && !r.mayPause() || r.evictedS > r.sinceS && now.AwakeS < r.evictedS+presumedWaitS
		if dueS := in.dueS(now, r); dueS < need.DueS {
			need.DueS, need.SilenceS = dueS, r.silenceS()
		}
		if r.state == Decoding && !r.mayPause() {
			crowd++
		}
		if r.silent && r.mayPause() {
			in.pausedS = now.AwakeS
		}
		if r.state == Diagnosing {
			in.askForDiagnosis(r, &need)
		}
	}
	if crowd >= crowdRuns {
		need.DueS, need.SilenceS = need.DueS-(slackS-crowdSlackS), need.SilenceS-(slackS-crowdSlackS)
	}
	return need
}

// askForDiagnosis adds the evidence that a broken run waits for.
func (in *Instance) askForDiagnosis(r *Run, need *health.Need) {
	need.ProbeS = max(need.ProbeS, r.sinceS)
	if r.broke != Full {
		need.WorkS = max(need.WorkS, r.sinceS)
	}
	if r.broke == Blank || r.broke == Full && in.turnedDown >= doubtfulRefusals {
		need.CanaryS = max(need.CanaryS, r.sinceS)
	}
}

// streamsStopped reports whether at least so many answers that are read as they come have had no token for longer than a step explains.
// Tokens of the last untimedS may not have been timed yet.
func (in *Instance) streamsStopped(now Now, least int, untimedS float64) bool {
	quietS := now.AwakeS - untimedS - in.engine.WorkedS() - now.graceS()
	if quietS <= stoppedS {
		return false
	}
	crowd := 0
	for _, r := range in.runs {
		if r.state == Decoding && !r.mayPause() {
			crowd++
		}
	}
	return crowd >= least && quietS > in.account.LongestStepS()+TickS/2
}

// dueS is when a run can no longer explain the engine's silence. Preparing a prompt takes CPU and moves no counter, so it has all the grace.
func (in *Instance) dueS(now Now, r *Run) float64 {
	graceS := now.graceS()
	if graceS > 0 && r.state == Decoding && !in.engine.Pressed(now.AwakeS) && in.showsSteps(r) {
		graceS = min(graceS, watchedGraceS)
	}
	return r.dueS(in.engine.WorkedS()) + graceS + in.writingS
}

// showsSteps reports whether any step of the engine would show, in its counters or else as a token of the run.
func (in *Instance) showsSteps(r *Run) bool {
	return in.engine.Counts() || !r.mayPause() && !slices.ContainsFunc(in.runs, (*Run).reads)
}

// lags reports whether a run could leave, and should if its engine has slowed. An engine that has never kept pace
// has the wrong profile, as the next would.
func (in *Instance) lags(now Now, r *Run) bool {
	return in.keptPace && in.timesAreSound(now, r) && r.behind(now.S) && in.account.Lags(now.S, r.Ticket)
}

// timesAreSound reports whether a run's delay says something about its engine's work. A host that is short of CPU, or has paused,
// makes any engine seem slow. So do evictions, to the runs that wait and to those beside which they are read again. An engine that
// has stopped is not slow either: a run that left it early would keep its own deadline, and use up the slack that all the rest need.
func (in *Instance) timesAreSound(now Now, r *Run) bool {
	return !now.Strained && !now.Crowded && now.asleepS() < r.asleepS+hiccupS && in.evictedS <= r.committedS && !in.stopped
}

// Doubt asks for a canary for which no run waits.
func (in *Instance) Doubt(now Now) { in.engine.Doubt(now.AwakeS) }

// ProbeSoon asks for a probe before its time.
func (in *Instance) ProbeSoon() { in.engine.ProbeSoon() }

// Probed ends a probe. After it, as after Answered, the caller should Tick at once.
func (in *Instance) Probed(healthy bool) {
	in.engine.Probed(healthy || in.probeMetWriting())
	in.applyHealth()
}

// Scraped ends a scrape.
func (in *Instance) Scraped(now Now, gauges health.Gauges) {
	counted := in.countsTokens()
	unseen, _ := in.engine.Unseen()
	begunS := in.engine.Scraped(now.AwakeS, gauges)
	if later, _ := in.engine.Unseen(); counted {
		in.noteUnshown(now.S, later-unseen)
	}
	if !counted || !in.countsTokens() {
		in.shown.blindScrapes++
	}
	in.scrapedSteps = in.shown.steps
	in.noteWaiting(begunS)
	in.account.SetKVGauge(begunS+now.asleepS(), gauges.KVShare, gauges.HasKV && !gauges.Lagging)
	in.account.SetForeign(in.engine.Foreign())
	switch {
	case in.countsTokens():
		in.account.Generated(now.S, gauges.Generated)
	case gauges.Decoded > 0:
		in.account.Generated(now.S, gauges.Decoded)
	case in.engine.Gauged() && !gauges.HasKV: // llama.cpp
		in.account.Advanced(now.S, gauges.Advance)
	}
}

// Answered ends a canary.
func (in *Instance) Answered(now Now, answer health.Answer) {
	if answer == health.Token && !in.engine.Gauged() {
		in.account.Overtake(in.engine.CanarySentS() + now.asleepS())
	}
	if answer == health.Token {
		in.queue.noteServed(in.engine.CanarySentS())
	}
	in.engine.Answered(now.AwakeS, answer)
	in.applyHealth()
}
