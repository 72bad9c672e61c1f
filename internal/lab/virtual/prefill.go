package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// workerStream is a router's stream to a prefill worker. The router brings the worker the prompt that the decoder's gate has written,
// and takes its reply back to that gate.
type workerStream struct {
	*reservation
	stage prefillStage
	// arrivesS is when the message of this stage has crossed the network.
	arrivesS float64
}

type prefillStage uint8

const (
	promptAwaited prefillStage = iota
	promptSent
	replyAwaited
	replySent
	tokenAwaited
)

// reviewWorker passes on what either leg has for the other. It reports whether the worker has failed the stream.
func (c *call) reviewWorker() (failed bool) {
	w, worker, decoder := c.client.world, &c.worker, c.source
	from, to := decoder.machine(), worker.machine()
	if worker.stage >= replyAwaited {
		from, to = to, from
	}
	cause, unstarted, ended := worker.end()
	arrived := w.nowS >= worker.arrivesS && c.router.reaches(to)
	switch {
	case !decoder.known():
	case decoder.work.Tokens() > 0 && c.router.hears(decoder.machine()):
		c.router.tell(worker.machine(), worker.taken)
		c.worker = workerStream{}
	case !worker.known() && w.passes(&worker.machine().node, &c.router.node):
		c.failAt(worker.reservation, fleet.CauseLinkBroken, false)
		return true
	case ended && c.router.hears(worker.machine()):
		c.failAt(worker.reservation, cause, unstarted)
		return true
	case worker.stage == promptAwaited && decoder.state.State() == run.Awaiting && c.router.hears(from),
		worker.stage == replyAwaited && worker.state.State() == run.Holding && c.router.hears(from):
		worker.stage++
		worker.arrivesS = w.nowS + w.delayS(&from.node, &c.router.node) + w.delayS(&c.router.node, &to.node)
		w.at(worker.arrivesS, c.client.review)
	case worker.stage == promptSent && arrived && worker.known():
		worker.stage++
		worker.decoder = new(decoder.ranOn().Index)
		worker.commit(c.relay.Silences)
		worker.settle()
	case worker.stage == replySent && arrived:
		worker.stage++
		decoder.prefilled(worker.reservation)
	}
	return false
}

// closeWorker closes the stream to the worker, if there is one.
func (c *call) closeWorker() {
	if worker := c.worker; worker.stage >= replyAwaited {
		c.router.tell(worker.machine(), worker.detach)
	} else if worker.reservation != nil {
		c.router.tell(worker.machine(), worker.revoke)
	}
	c.worker = workerStream{}
}

// streamsTo returns the call's open stream to a machine, or nil.
func (c *call) streamsTo(m *machine) *reservation {
	for _, stream := range []*reservation{c.source, c.worker.reservation} {
		if c.source != nil && stream != nil && stream.machine() == m {
			return stream
		}
	}
	return nil
}

// taken tells a worker's gate that the decoder has the context.
func (res *reservation) taken() {
	if res.known() {
		res.instance.state.End(res.instance.now(), &res.state, "")
	}
}

// prefilled gives a decoder's gate the reply of its worker.
func (res *reservation) prefilled(worker *reservation) {
	in := res.instance
	switch {
	case !in.state.Prefilled(in.now(), &res.state, worker.replyS):
		res.settle()
	case in.killed > 0:
		res.broke(run.Unreached)
	default:
		in.world.after(physics.HandOverS(res.work.PromptTokens), func() { res.fetch(worker) })
	}
}

// fetch has the decoder's engine take the context. It fails if the worker has lost that, and waits while either machine is out of the other's reach.
func (res *reservation) fetch(worker *reservation) {
	in, from := res.instance, worker.machine()
	switch w := in.world; {
	case !res.known() || res.state.State() != run.Prefilling:
	case in.killed > 0 || !worker.holds:
		res.broke(run.Cut)
	case in.paused > 0 || !in.machine.running() || !from.running() || !w.passes(&from.node, &in.machine.node) || !w.passes(&in.machine.node, &from.node):
		in.attend()
		w.after(run.TickS, func() { res.fetch(worker) })
	default:
		worker.free()
		res.submit()
		res.settle()
	}
}

// free has a worker's engine let go of the context that it holds.
func (res *reservation) free() {
	in := res.instance
	res.holds = false
	in.ranks[res.rank].Abort(in.world.nowS, &res.work)
	in.watch()
	in.world.sink.Engine(record.Engine{AtS: in.world.nowS, Step: record.Free, RequestID: res.request.ID, Instance: res.ranOn(), Worker: true})
}

func (in *instance) isWorker() bool { return in.world.scenario.Fleet.IsWorker(in.Pool, in.Index) }
