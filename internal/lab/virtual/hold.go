package virtual

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
)

// hold carries out a gate's run, as package run decides it, on a simulated engine.
type hold struct {
	state    run.Run
	instance *instance
	request  *request
	// account is that of the gate's process which gave the hold.
	account Account
	heldS   float64
	work    engine.Request
	// place is its tally's among the instance's, while the engine has it.
	place int
	// prefixTokens of the answer came before this run, which has relayed so many more. Only shownTokens come as they are made.
	prefixTokens, relayed, shownTokens int
	// restarts is set until the client has been told that reasoning starts again.
	restarts, committed bool
}

func (in *instance) hold(r *request, offer *attempt.Offer) (*hold, attempt.Reply) {
	m, now := in.machine, in.now()
	ticket, refusal, load := in.state.Offer(now, &offer.Offer, false, m.held, m.seat, in.position)
	if refusal == fleet.RefusedPrefill { // tokens only add slack, so the account need hear of the latest only now
		in.catchUp()
		ticket, refusal, load = in.state.Offer(now, &offer.Offer, false, m.held, m.seat, in.position)
	}
	reply := attempt.Reply{
		Refusal: refusal, Draining: m.stopped > 0, Load: load, Run: attempt.RunID(len(r.holds)),
		Model: attempt.Model{Pool: in.declared.Pool, Name: in.declared.Model, Revision: in.declared.Revision},
	}
	if ticket == nil {
		reply.Awaited = in.account.Awaits(now.S, &offer.Offer, refusal)
		return nil, reply
	}
	h := reuse(&in.world.spareHolds)
	*h = hold{instance: in, request: r, account: in.account, heldS: now.S}
	h.state.Owner = h
	in.state.Hold(now, &h.state, ticket, &offer.Offer, offer.Key != attempt.Key{})
	r.holds = append(r.holds, h)
	if len(in.world.faults) > 0 { // otherwise its commit is sure to come
		in.attend()
	}
	return h, reply
}

func (h *hold) machine() *machine { return h.instance.machine }

// known reports whether the gate that gave the hold still lives.
func (h *hold) known() bool { return h.account == h.instance.account }

func (h *hold) commit(silences int) {
	in, r, now := h.instance, h.request, h.instance.now()
	if !in.state.Commit(now, &h.state, run.Work{MayPause: r.arrival.ToolCallTokens > 0, Silences: silences}) {
		return
	}
	h.committed = true
	h.restarts = in.world.scenario.Engines.DropsReasoning && r.Tokens > 0 && r.Tokens <= r.ReasoningTokens
	if !h.restarts {
		h.prefixTokens = r.Tokens
	}
	h.work = engine.Request{PromptTokens: r.PromptTokens + h.prefixTokens, OutputTokens: r.WantTokens - h.prefixTokens, Owner: h}
	h.work.Blocks, h.work.BlockTokens = r.blocks()
	switch {
	case in.killed > 0:
		h.broke(run.Declined)
		return
	case in.engine.Submit(now.S, &h.work) != nil:
		in.state.End(now, &h.state, fleet.CauseRejected)
		return
	}
	r.WantTokens = h.prefixTokens + h.work.OutputTokens // the context can end the answer, as on any engine
	h.shownTokens = max(h.work.OutputTokens-r.HeldTokens, 0)
	h.place = len(in.runs)
	in.runs = append(in.runs, tally{hold: h, ticket: h.state.Ticket, told: -1, shown: int32(h.shownTokens), followWithin: h.followWithin()})
	in.watch()
	in.world.sink.Engine(record.Engine{
		AtS: now.S, Step: record.Start, RequestID: r.ID, Instance: in.Instance,
		PromptTokens: h.work.PromptTokens, PrefixTokens: h.prefixTokens, OutputTokens: h.work.OutputTokens,
	})
}

func (h *hold) broke(how run.Break) {
	in := h.instance
	if h.known() {
		in.state.Broke(in.now(), &h.state, how)
		in.world.after(hopS, in.tick)
	}
}

func (h *hold) revoke() {
	if h.known() && h.state.State() == run.Held {
		h.instance.state.Revoke(h.instance.now(), &h.state)
		h.settle()
	}
}

// attach says whether the run can give the client the rest of its answer.
func (h *hold) attach() attempt.Fate {
	switch {
	case !h.known():
		return attempt.Lost
	case !h.committed && h.state.State() == run.Ended:
		return attempt.Void
	case h.committed && !h.restarts && h.prefixTokens+h.relayed != h.request.Tokens:
		return attempt.Diverged
	}
	h.instance.state.Attach(&h.state)
	h.instance.attend()
	return attempt.Joined
}

func (h *hold) detach() {
	in := h.instance
	if h.known() && h.state.State() != run.Ended {
		in.state.Detach(in.now(), &h.state)
		in.attend()
		h.settle()
	}
}

// settle stops the engine's work on a run that the gate has ended, and tells its reader.
func (h *hold) settle() {
	in := h.instance
	if h.state.State() == run.Ended {
		if in.engine.Abort(in.world.nowS, &h.work) {
			h.leave(record.Abort)
			in.watch()
		}
		in.world.after(0, h.request.review)
	}
}

// end says how the run has ended, if it has.
func (h *hold) end() (cause fleet.Cause, unstarted, ended bool) {
	return h.state.Cause(), h.state.Unstarted(), h.state.State() == run.Ended
}

func (h *hold) begin(atS float64) {
	in := h.instance
	if prefilled := in.world.options.Prefilled; prefilled != nil {
		prefilled(atS, in.Pool, h.work.PromptTokens, h.work.CachedTokens)
	}
	t := &in.runs[h.place]
	t.fromStep = int32(in.engine.Stats().Steps - h.work.Tokens())
	h.account.Counted(h.state.Ticket, h.request.PromptTokens)
	in.tell(t, atS, h.work.Tokens())
	h.state.SetMovable(h.request.ReasoningTokens == 0 || !in.world.scenario.Engines.DropsReasoning)
}

// followWithin is the most tokens that could come between two reports, if the answer ends in some that are withheld.
func (h *hold) followWithin() int32 {
	const quickestShare = 0.8 // of a step with nothing in it, for engines that are faster than their kind
	if h.request.HeldTokens == 0 {
		return 0
	}
	return int32(1000 * plan.PeriodS / (quickestShare * h.instance.world.run.Physics[h.instance.Pool].StepMs))
}

// followShown has the gate read an answer at each sweep, up to the last token before those withheld. Read only for the
// next report, that token would make the engine seem slow.
func (h *hold) followShown() {
	in, w, id := h.instance, h.instance.world, h.request.ID
	var read func()
	read = func() {
		in.engine.AdvanceTo(w.nowS)
		if h.request.ID != id || h.work.Ended() || !h.known() {
			return
		}
		if in.machine.running() {
			in.tell(&in.runs[h.place], w.nowS, h.work.Tokens())
		}
		if h.work.Tokens() < h.shownTokens {
			w.after(run.SweepS, read)
		}
	}
	w.at(nextSweepS(w.nowS), read)
}

func nextSweepS(nowS float64) float64 { return run.SweepS * (math.Floor(nowS/run.SweepS) + 1) }

// finish takes the engine's last token, which like any other may lie unread until a sweep.
func (h *hold) finish(atS float64) {
	w, last := h.instance.world, lastToken{h, h.leave(record.End).told}
	readS := h.readS(h.work.OutputTokens-1, atS)
	if readS == atS || h.shownTokens < h.work.OutputTokens {
		last.read(atS)
		return
	}
	w.unswept = append(w.unswept, last)
	if len(w.unswept) == 1 {
		w.at(readS, w.sweep)
	}
}

// lastToken ends an answer, of which its gate had been told so many tokens.
type lastToken struct {
	hold *hold
	told int32
}

func (w *world) sweep() {
	unswept := w.unswept
	w.unswept = make([]lastToken, 0, len(unswept))
	w.prefetchEnds(unswept)
	for _, last := range unswept {
		last.read(w.nowS)
	}
}

// readAllButLast brings an instance's finished answers up to date. A gate would have read their earlier tokens by now.
func (w *world) readAllButLast(in *instance) {
	for at := range w.unswept {
		last := &w.unswept[at]
		if h := last.hold; h.instance == in && h.known() {
			earlier := int32(h.work.OutputTokens - 1)
			in.state.Heard(w.nowS, &h.state, int(earlier-max(last.told, 0)))
			last.told = earlier
		}
	}
}

func (l lastToken) read(atS float64) {
	h, in := l.hold, l.hold.instance
	if !h.known() || h.state.State() == run.Ended {
		return
	}
	in.state.Heard(atS, &h.state, h.work.OutputTokens-max(int(l.told), 0))
	h.account.Cached(atS, h.state.Ticket, h.work.CachedTokens)
	in.state.End(in.now(), &h.state, "")
	w, r := in.world, h.request
	r.review()
	if w.run.PlannedFaults == 0 && r.Outcome == record.Completed && len(r.holds) == 1 { // so nothing refers to them any more
		w.spareHolds = append(w.spareHolds, h)
		w.spareRequests = append(w.spareRequests, r)
	}
}

func (h *hold) leave(step record.EngineStep) tally {
	in := h.instance
	t, last := in.runs[h.place], in.runs[len(in.runs)-1]
	in.read(&t)
	in.runs[h.place], last.hold.place = last, h.place
	in.runs, in.endedTokens = slices.Delete(in.runs, len(in.runs)-1, len(in.runs)), in.endedTokens+h.work.Tokens()
	line := record.Engine{AtS: in.world.nowS, Step: step, RequestID: h.request.ID, Instance: in.Instance}
	if step == record.End {
		line.CachedTokens = h.work.CachedTokens
	}
	in.world.sink.Engine(line)
	return t
}

// sent counts the tokens that the gate has for its reader.
func (h *hold) sent() int {
	if h.state.State() == run.Ended && h.state.Cause() == "" {
		return h.work.OutputTokens
	}
	return min(h.work.Tokens(), h.shownTokens, max(h.work.OutputTokens-1, 0))
}

// relay gives the client the tokens that it lacks, pathS after the gate reads them.
func (h *hold) relay(pathS float64) {
	r, sent, lastS := h.request, h.sent(), 0.0
	for burst := range h.work.Bursts() {
		heardS := lastS
		lastS = burst.LastS()
		skip := h.relayed - burst.First
		count := min(burst.First+burst.Count, h.shownTokens, sent) - h.relayed
		if count <= 0 {
			continue
		}
		// At worst the token after a pause just misses a sweep. No other wait can lengthen a gap as much.
		if burst.FirstS-heardS > run.SweepS && h.state.SweepsFor(burst.First, heardS, burst.FirstS, false) > 0 {
			r.resumedS = max(r.resumedS, burst.FirstS+run.SweepS+pathS)
		}
		h.relayed += count
		madeS := burst.AtS(skip + count - 1) // steps lengthen, which adds up to seconds in a long burst
		if count > 1 {
			firstS := burst.AtS(skip)
			r.receive(firstS+pathS, (madeS-firstS)/float64(count-1), count-1)
		}
		r.receive(h.readS(h.relayed-1, madeS)+pathS, 0, 1)
	}
	r.receive(lastS+pathS, 0, sent-h.relayed)
	h.relayed = sent
}

// readS is when the gate reads token k: as it is made, or at the next sweep.
func (h *hold) readS(k int, madeS float64) float64 {
	if h.state.SweepsFor(k, madeS, madeS, false) == 0 {
		return madeS
	}
	return nextSweepS(madeS)
}
