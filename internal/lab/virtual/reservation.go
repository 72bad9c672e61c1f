package virtual

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
)

// reservation carries out a gate's run, as package run decides it, on a simulated engine.
type reservation struct {
	state    run.Run
	id       wire.RunID
	model    wire.Model
	instance *instance
	request  *request
	// account is that of the gate's process which gave the reservation.
	account   Account
	reservedS float64
	work      engine.Request
	// rank is the one of its instance's that has the work.
	rank int
	// place is its tally's among the instance's, while the engine has it.
	place int
	// prefixTokens of the answer came before this run, which has relayed so many more. Only shownTokens come as they are made.
	prefixTokens, relayed, shownTokens int
	// told is how many tokens its gate has been told, once the engine has finished it.
	told int32
	// restarts is set until the client has been told that reasoning starts again.
	restarts, committed bool
	// released is set once its router has closed its stream with no commit.
	released bool
	// held is set while its commit waits for a round, and the router that sent it is still there.
	held bool
	// endHeld is set while its last token must wait for the key table.
	endHeld bool
	// holds is set while a prefill worker's engine keeps the context, which it took replyS to read.
	holds  bool
	replyS float64
	// decoder is set on a worker's run, for the record.
	decoder *int
	// salt is what the gate adds to the request's cache salt.
	salt uint64
}

func (in *instance) propose(r *request, proposal *wire.Proposal) (*reservation, wire.Reply) {
	m, now := in.machine, in.now()
	if m.latch.Shut(now.S) {
		return nil, wire.Reply{Refusal: fleet.RefusedClosed, Draining: m.stopped > 0}
	}
	in.world.prefetched = in.prefetchTickets()
	ticket, refusal, load := in.state.Propose(now, &proposal.Proposal, false, m.held, m.seat, in.position)
	if refusal == fleet.RefusedPrefill { // tokens only add slack, so the account need hear of the latest only now
		in.catchUp()
		ticket, refusal, load = in.state.Propose(now, &proposal.Proposal, false, m.held, m.seat, in.position)
	}
	reply := wire.Reply{
		Refusal: refusal, Draining: m.stopped > 0, Stopped: in.state.Stopped(), Load: load, Run: cmp.Or(proposal.Run, wire.RunID(len(r.reservations)+1)),
		Model: wire.Model{Pool: in.declared.Pool, Name: in.declared.Model, Revision: in.declared.Revision},
	}
	if ticket == nil {
		reply.Awaited = in.account.Awaits(now.S, &proposal.Proposal, refusal)
		reply.Overdue = in.account.Overdue(now.S)
		return nil, reply
	}
	reply.HandoverS, reply.Wakes = ticket.HandoverS(), ticket.Wakes()
	res := reuse(&in.world.spareReservations)
	*res = reservation{id: reply.Run, model: reply.Model, instance: in, request: r, account: in.account, reservedS: now.S}
	res.state.Owner, res.salt = res, proposal.Passage.Salt
	in.state.Reserve(now, &res.state, ticket, &proposal.Proposal, proposal.Key != wire.Key{})
	r.reservations = append(r.reservations, res)
	if len(in.world.faults) > 0 { // otherwise its commit is sure to come
		in.attend()
	}
	return res, reply
}

func (res *reservation) machine() *machine { return res.instance.machine }

// ranOn names the run's rank, if the scenario counts each as an instance.
func (res *reservation) ranOn() record.Instance {
	in := res.instance
	return record.Instance{Pool: in.Pool, Index: in.Index + res.rank%in.world.scenario.Fleet.Ranks(in.Pool)}
}

// known reports whether the gate that gave the reservation still lives.
func (res *reservation) known() bool { return res.account == res.instance.account }

func (res *reservation) commit(silences int) {
	in, r, now := res.instance, res.request, res.instance.now()
	if !in.state.Commit(now, &res.state, run.Work{MayPause: r.arrival.ToolCallTokens > 0 && !in.isWorker(), Silences: silences}) {
		return
	}
	res.committed = true
	res.restarts = in.world.scenario.Engines.DropsReasoning && r.Tokens > 0 && r.Tokens <= r.ReasoningTokens
	if !res.restarts {
		res.prefixTokens = r.Tokens
	}
	res.work = engine.Request{PromptTokens: r.PromptTokens + res.prefixTokens, OutputTokens: r.WantTokens - res.prefixTokens, Owner: res}
	if in.isWorker() || in.Pool != larkspur.Large || in.world.scenario.Fleet.Prefill == 0 { // where there are workers, they hold the prefix cache
		res.work.Blocks, res.work.BlockTokens = r.blocks(res.salt)
	}
	res.rank = in.rankFor(res.state.Ticket)
	if res.work.Received = res.state.State() == run.Awaiting; !res.work.Received {
		res.submit()
	}
}

// submit gives the engine a committed run.
func (res *reservation) submit() {
	in, r, now := res.instance, res.request, res.instance.now()
	switch {
	case in.killed > 0:
		res.broke(run.Unreached)
		return
	case in.ranks[res.rank].Submit(now.S, &res.work) != nil:
		in.state.End(now, &res.state, fleet.CauseRejected)
		return
	}
	if res.shownTokens = 1; !in.isWorker() {
		r.WantTokens = res.prefixTokens + res.work.OutputTokens // the context can end the answer, as on any engine
		res.shownTokens = max(res.work.OutputTokens-r.HeldTokens, 0)
	}
	res.place = len(in.runs)
	in.runs = append(in.runs,
		tally{reservation: res, ticket: res.state.Ticket, told: -1, shown: int32(res.shownTokens), followWithin: res.followWithin()})
	in.watch()
	if ticket := res.state.Ticket; ticket.ReliesOnHit() || ticket.WaitsForTier() {
		in.world.after(2*run.TickS, func() { // no miss shows sooner
			if (ticket.ReliesOnHit() || ticket.WaitsForTier()) && !in.ticking {
				in.tick()
			}
		})
	}
	in.world.sink.Engine(record.Engine{
		AtS: now.S, Step: record.Start, RequestID: r.ID, Instance: res.ranOn(), Worker: in.isWorker(), Handed: res.work.Received,
		PromptTokens: res.work.PromptTokens, PrefixTokens: res.prefixTokens, OutputTokens: res.work.OutputTokens, Decoder: res.decoder,
	})
}

func (res *reservation) broke(how run.Break) {
	in := res.instance
	if res.known() {
		in.state.Broke(in.now(), &res.state, how)
		in.world.after(hopS, in.tick)
	}
}

func (res *reservation) revoke() {
	if res.known() && res.state.State() == run.Reserved {
		res.instance.state.Revoke(res.instance.now(), &res.state)
		res.settle()
	}
}

// attach says whether the run can give the client the rest of its answer.
func (res *reservation) attach() wire.Fate {
	switch {
	case res == nil || !res.known():
		return wire.Lost
	case !res.committed && res.state.State() == run.Ended:
		return wire.Void
	case res.committed && !res.restarts && res.prefixTokens+res.relayed != res.request.Tokens:
		return wire.Diverged
	}
	res.instance.state.Attach(&res.state)
	res.instance.attend()
	return wire.Joined
}

func (res *reservation) detach() {
	in := res.instance
	if res.held {
		res.held = false
	} else if res.known() && res.state.State() != run.Ended {
		in.state.Detach(in.now(), &res.state)
		in.attend()
		res.settle()
	}
}

// settle stops the engine's work on a run that the gate has ended, and tells its reader.
func (res *reservation) settle() {
	in := res.instance
	if res.state.State() == run.Ended {
		if res.holds {
			res.free()
		} else if in.ranks[res.rank].Abort(in.world.nowS, &res.work) {
			res.leave(record.Abort)
			in.watch()
		}
		in.world.after(0, res.request.review)
	}
}

// end says how the run has ended, if it has.
func (res *reservation) end() (cause fleet.Cause, unstarted, ended bool) {
	return res.state.Cause(), res.state.Unstarted(), res.state.State() == run.Ended
}

func (res *reservation) begin(atS float64) {
	in := res.instance
	if prefilled := in.world.options.Prefilled; prefilled != nil && !res.work.Received {
		prefilled(atS, in.Pool, res.work.PromptTokens, res.work.CachedTokens)
	}
	t := &in.runs[res.place]
	t.fromStep = int32(in.engine.Stats().Steps - res.work.Tokens())
	res.account.Counted(res.state.Ticket, res.request.PromptTokens)
	if res.shownTokens > 0 {
		res.tellCount()
	}
	if res.work.Received && res.known() && in.machine.running() { // its stream opens with this token, even if that is withheld
		in.state.Fetched(in.now(), &res.state)
	}
	in.tell(t, atS, res.work.Tokens())
	res.state.SetMovable(res.request.ReasoningTokens == 0 || !in.world.scenario.Engines.DropsReasoning)
}

// followWithin is the most tokens that could come between two reports, if the answer ends in some that are withheld.
func (res *reservation) followWithin() int32 {
	const quickestShare = 0.8 // of a step with nothing in it, for engines that are faster than their kind
	if res.request.HeldTokens == 0 {
		return 0
	}
	return int32(1000 * plan.PeriodS / (quickestShare * res.instance.world.run.Physics[res.instance.Pool].StepMs))
}

// followShown has the gate read an answer at each sweep, up to the last token before those withheld. Read only for the
// next report, that token would make the engine seem slow.
func (res *reservation) followShown() {
	in, w, id := res.instance, res.instance.world, res.request.ID
	var read func()
	read = func() {
		in.engine.AdvanceTo(w.nowS)
		if res.request.ID != id || res.work.Ended() || !res.known() {
			return
		}
		if in.machine.running() {
			in.tell(&in.runs[res.place], w.nowS, res.work.Tokens())
		}
		if res.work.Tokens() < res.shownTokens {
			w.after(run.SweepS, read)
		}
	}
	in.onWorld(func() { w.at(nextSweepS(w.nowS), read) })
}

func nextSweepS(nowS float64) float64 { return run.SweepS * (math.Floor(nowS/run.SweepS) + 1) }

// finish takes the engine's last token, which like any other may lie unread until a sweep.
func (res *reservation) finish(atS float64) {
	in, w := res.instance, res.instance.world
	res.told = res.leave(record.End).told
	res.holds = in.isWorker()
	readS := res.readS(res.work.OutputTokens-1, atS)
	if readS == atS || res.shownTokens < res.work.OutputTokens {
		res.readLast(atS)
		return
	}
	w.unswept, in.unswept = append(w.unswept, res), append(in.unswept, res)
	if len(w.unswept) == 1 {
		w.at(readS, w.sweep)
	}
}

func (w *world) sweep() {
	unswept := w.unswept
	w.unswept = make([]*reservation, 0, len(unswept))
	w.prefetchEnds(unswept)
	for _, res := range unswept {
		res.instance.unswept = slices.Delete(res.instance.unswept, 0, 1)
		res.readLast(w.nowS)
	}
}

// readAllButLast brings an instance's finished answers up to date. A gate would have read their earlier tokens by now.
func (in *instance) readAllButLast() {
	for _, res := range in.unswept {
		if res.known() {
			earlier := int32(res.work.OutputTokens - 1)
			in.state.Heard(in.world.nowS, &res.state, int(earlier-max(res.told, 0)))
			res.told = earlier
		}
	}
}

func (res *reservation) readLast(atS float64) {
	in := res.instance
	if !res.known() || res.state.State() == run.Ended {
		return
	}
	in.state.Heard(atS, &res.state, res.work.OutputTokens-max(int(res.told), 0))
	res.account.Cached(atS, res.state.Ticket, res.work.CachedTokens)
	if res.holds {
		res.replyS = in.state.Hold(in.now(), &res.state)
		in.world.after(0, res.request.review)
		return
	}
	in.state.End(in.now(), &res.state, "")
	if res.shownTokens == 0 {
		res.tellCount()
	}
	w, r := in.world, res.request
	r.review()
	if w.run.PlannedFaults == 0 && r.Outcome == record.Completed && len(r.reservations) == 1 { // so nothing refers to them any more
		w.spareReservations = append(w.spareReservations, res)
		w.spareRequests = append(w.spareRequests, r)
	}
}

func (res *reservation) leave(step record.EngineStep) tally {
	in := res.instance
	t, last := in.runs[res.place], in.runs[len(in.runs)-1]
	in.read(&t)
	in.runs[res.place], last.reservation.place = last, res.place
	in.runs, in.endedTokens = slices.Delete(in.runs, len(in.runs)-1, len(in.runs)), in.endedTokens+res.work.Tokens()
	line := record.Engine{AtS: in.world.nowS, Step: step, RequestID: res.request.ID, Instance: res.ranOn(), Worker: in.isWorker()}
	if step == record.End {
		line.CachedTokens, line.LoadedTokens = res.work.CachedTokens, res.work.LoadedTokens
	} else {
		line.Evicted = res.work.Evicted()
	}
	in.world.sink.Engine(line)
	return t
}

// sent counts the tokens that the gate has for its reader.
func (res *reservation) sent() int {
	if res.state.State() == run.Ended && res.state.Cause() == "" && !res.endHeld {
		return res.work.OutputTokens
	}
	return min(res.work.Tokens(), res.shownTokens, max(res.work.OutputTokens-1, 0))
}

// relay gives the client the tokens that it lacks, pathS after the gate reads them.
func (res *reservation) relay(pathS float64) {
	r, sent, lastS := res.request, res.sent(), 0.0
	for burst := range res.work.Bursts() {
		heardS := lastS
		lastS = burst.LastS()
		skip := res.relayed - burst.First
		count := min(burst.First+burst.Count, res.shownTokens, sent) - res.relayed
		if count <= 0 {
			continue
		}
		// At worst the token after a pause just misses a sweep. No other wait can lengthen a gap as much.
		if burst.FirstS-heardS > run.SweepS && res.state.SweepsFor(burst.First, heardS, burst.FirstS, false) > 0 {
			r.resumedS = max(r.resumedS, burst.FirstS+run.SweepS+pathS)
		}
		res.relayed += count
		madeS := burst.AtS(skip + count - 1) // steps lengthen, which adds up to seconds in a long burst
		if count > 1 {
			firstS := burst.AtS(skip)
			r.receive(firstS+pathS, (madeS-firstS)/float64(count-1), count-1)
		}
		r.receive(res.readS(res.relayed-1, madeS)+pathS, 0, 1)
	}
	r.receive(lastS+pathS, 0, sent-res.relayed)
	res.relayed = sent
}

// readS is when the gate reads token k: as it is made, or at the next sweep.
func (res *reservation) readS(k int, madeS float64) float64 {
	if res.state.SweepsFor(k, madeS, madeS, false) == 0 {
		return madeS
	}
	return nextSweepS(madeS)
}
