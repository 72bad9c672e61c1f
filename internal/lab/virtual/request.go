package virtual

import (
	"cmp"
	"github.com/cespare/xxhash/v2"
	"github.com/ebbgate/ebbgate/internal/core/campus"
	"net/http"

	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/failover"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

const (
	// The longest that package resume's probes take to find a router hung, as a rule and in a hurry.
	clientSilenceS  = 0.8 * failover.NoticeS
	hurriedSilenceS = 0.35 * failover.NoticeS
	routerProbeS    = 2
)

// request is a client that wants one answer, and resumes it as package resume does.
type request struct {
	record.Request
	world     *world
	livePlace int
	arrival   traffic.Arrival
	// ownBlocks come from Options.Blocks.
	ownBlocks      []uint64
	ownBlockTokens int

	search failover.Search
	// call is its try at a router, if one is open. sent is set at the first.
	call *call
	sent bool
	// placed is set at its first commit.
	placed bool
	// model gave the first token.
	model *wire.Model
	// lastRun gave the last.
	lastRun *reservation
	// resumedS is when tokens last began to flow again; any made earlier arrive then.
	resumedS float64
	// visit is set if the client has come from another site of the fleet.
	visit *visit
	// guest is set if it is another site's router.
	guest *guest

	// reservations has its runs, whose IDs count from 1. What gates keep of the request is kept with it.
	reservations []*reservation
}

func (w *world) newRequest(a traffic.Arrival) *request {
	r := reuse(&w.spareRequests)
	*r = request{
		Request: record.NewRequest(a), world: w, livePlace: len(w.live), arrival: a, reservations: r.reservations[:0],
	}
	r.search = failover.Search{Routers: len(w.routers), NoticeS: failover.NoticeS, PatienceS: failover.PatienceS, Works: true}
	if w.options.Blocks != nil {
		r.ownBlocks, r.ownBlockTokens = w.options.Blocks(a)
	}
	r.CallersKey = r.key().Shared()
	w.live = append(w.live, r)
	return r
}

func (r *request) connect() {
	if r.world.member.diverts(r) {
		return
	}
	to := r.pickRouter()
	if to.killed > 0 || to.stopped > 0 {
		r.failOver(to, failover.Unreached)
		return
	}
	if r.sent {
		r.Retries = append(r.Retries, to.index)
	} else {
		r.Router, r.sent = to.index, true
	}
	r.call = reuse(&r.world.spareCalls)
	*r.call = call{client: r, router: to}
	r.call.Router = to.core
	to.later(hopS+to.queueS, r.call.begin)
	r.review()
}

// pickRouter returns one that this round has not tried: the client's own at first, and after a failure one that passes a probe.
func (r *request) pickRouter() (picked *router) {
	routers, first := r.world.routers, r.arrival.Router
	if cells := (len(r.world.machines) + campus.WindowGates - 1) / campus.WindowGates; campus.TryForward && r.arrival.Session != "" {
		cell := int(xxhash.Sum64String(r.arrival.Session) % uint64(cells))
		first = cell + cells*r.world.random.IntN((len(routers)-cell+cells-1)/cells)
	}
	if r.search.Stalled() || routers[first].shunned() {
		first = r.world.random.IntN(len(routers))
	}
	for i := range routers {
		candidate := routers[(first+i)%len(routers)]
		if r.search.Tried(candidate.index) {
			continue
		}
		if r.search.Stalled() && !candidate.shunned() {
			candidate.probe()
		}
		if !candidate.shunned() {
			return candidate
		}
		if picked == nil || picked.failed && !candidate.failed {
			picked = candidate
		}
	}
	return picked
}

// review acts on the state of the request's path. It is called whenever that may have changed.
func (r *request) review() {
	c := r.call
	switch {
	case c == nil:
	case c.Router != c.router.core:
		r.leave(c)
	case c.router.paused == 0:
		c.watched = false
		c.review()
	case !c.watched:
		c.watched, c.blocked = true, true
		silenceS := clientSilenceS
		if failover.Hurried((r.world.nowS - r.SentS - r.LastS) / failover.NoticeS) {
			silenceS = hurriedSilenceS
		}
		r.world.after(silenceS, func() {
			if r.call == c && c.watched {
				r.leave(c)
			}
		})
	}
}

// leave gives up on a router that has died or hung.
func (r *request) leave(c *call) {
	if r.guest != nil {
		r.dropGuest()
		return
	}
	r.call, r.search.Kept = nil, c.Status().Accepted
	r.noteWait(c)
	c.cancel()
	r.failOver(c.router, failover.Broken)
}

// answered takes the end of a call.
func (r *request) answered(end wire.End) {
	from := r.call.router
	r.noteWait(r.call)
	r.search.Kept = end.Outcome == wire.Interrupted && r.call.Status().Accepted
	if r.world.run.PlannedFaults == 0 { // so no late reply or timeout is still to come for the call
		r.world.spareCalls = append(r.world.spareCalls, r.call)
	}
	if r.guest != nil {
		r.endGuest(end)
		return
	}
	r.call, r.Code, r.Error = nil, 0, ""
	var miss failover.Miss
	switch end.Outcome {
	case wire.Completed:
		r.end(record.Completed)
		return
	case wire.Overloaded:
		miss = failover.Full
		r.Code = http.StatusTooManyRequests
		r.Error = end.Refusal.String()
	case wire.Busy:
		miss = failover.Busy
		r.Code = http.StatusTooManyRequests
		r.Error = end.Refusal.String()
	case wire.Unavailable:
		miss = failover.Unavailable
		r.Code = http.StatusServiceUnavailable
		r.Error = end.Refusal.String()
	case wire.Interrupted:
		miss = failover.Interruption(end.Reason)
		r.Code, r.Error = http.StatusBadGateway, end.Message
	case wire.Rejected:
		r.Code, r.Error = http.StatusBadRequest, "context"
		r.end(record.Refused)
		return
	default:
		r.Code, r.Error = http.StatusBadGateway, end.Message
		r.end(record.Failed)
		return
	}
	r.search.Told(r.world.nowS, end.Reason)
	if r.search.Settles(miss) {
		r.end(record.Refused)
	} else {
		r.failOver(from, miss)
	}
}

// failOver tries another router, if it should.
func (r *request) failOver(from *router, miss failover.Miss) {
	w := r.world
	from.probe()
	r.search.Missed(w.nowS, from.index, miss)
	pauseS, goOn := r.search.Next(w.nowS, w.random.Float64())
	switch {
	case goOn:
		w.after(hopS+from.queueS+pauseS, r.connect)
	case r.search.InDoubt:
		r.Code, r.Error = http.StatusBadGateway, "no router could finish the answer: "+r.Error
		r.end(record.Failed)
	default:
		r.Code = cmp.Or(r.Code, http.StatusServiceUnavailable)
		r.end(record.Refused)
	}
}

// run returns the last reservation with an id. It is nil for the copy of a peer's answer, which a key's only client never needs.
func (r *request) run(id wire.RunID) (found *reservation) {
	for _, res := range r.reservations { // all of a guest's may have one id
		if res.id == id && (found == nil || found.released || !res.released) {
			found = res
		}
	}
	return found
}

func (r *request) progress() event.Progress {
	progress := event.Progress{Model: r.model, Tokens: r.Tokens}
	if last := r.lastRun; last != nil {
		progress.Handle = wire.NewHandle(last.machine().name, last.id)
	}
	return progress
}

// take notes when the client got each token that is new on a stream, and reports whether there were any.
func (r *request) take(from *reservation, pathS float64) bool {
	fresh, pool := from.sent()-from.relayed, from.instance.Pool
	if fresh == 0 {
		return false
	}
	if r.model == nil {
		model := r.call.relay.Source.Model
		r.Pool, r.model = pool, &model
	} else if pool != r.Pool {
		r.Foreign += fresh
	}
	if from.restarts {
		from.restarts = false
		r.Restart()
		r.pass(burst{restarts: true})
	}
	from.relay(pathS)
	r.lastRun = from
	r.search.Progressed()
	return true
}

// receive notes count tokens, of which the first came at atS.
func (r *request) receive(atS, everyS float64, count int) {
	r.pass(burst{atS: atS, everyS: everyS, resumedS: r.resumedS, count: count})
	perTokenS, firstS := r.world.run.Targets[r.Class].PerTokenS(), atS-r.SentS
	for heldS := max(r.resumedS-r.SentS, r.LastS); count > 0 && firstS < heldS; count-- {
		r.Add(heldS, perTokenS)
		firstS += everyS
	}
	if count > 0 {
		r.Add(firstS, perTokenS)
	}
	if count > 1 {
		// Lateness is linear within a burst, so the tokens between its ends need only be counted.
		r.Tokens += count - 2
		r.LastS += float64(count-2) * everyS
		r.Add(firstS+float64(count-1)*everyS, perTokenS)
	}
}

func (r *request) end(outcome record.Outcome) {
	w := r.world
	if w.finished {
		return
	}
	r.Outcome, r.EndS = outcome, w.nowS
	last := w.live[len(w.live)-1]
	w.live[r.livePlace], last.livePlace = last, r.livePlace
	w.live = w.live[:len(w.live)-1]
	w.sendNextJob(r)
	switch {
	case r.guest != nil: // its own site keeps the record
		delete(r.guest.link.guests, r.guest.stream)
	case w.member != nil:
		w.member.ended(r)
	default:
		w.clientDone(w.sink, r.Request)
	}
}
