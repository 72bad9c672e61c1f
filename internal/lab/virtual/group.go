package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
)

// rankFor is where the engine runs a request: on the rank that its gate names, or else on one of its own choice.
func (in *instance) rankFor(ticket *admit.Ticket) int {
	if in.declared.Profile.EnginePicksRank {
		return in.ranks.Balance()
	}
	return ticket.Rank()
}

// stats are those of all the ranks together.
func (in *instance) stats() engine.Stats {
	if len(in.ranks) == 1 { // a report has prefetched the engine, and not the list
		return in.engine.Stats()
	}
	return in.ranks.Stats()
}

// commitInRound has a commit wait at its gate, if the run is to start with others.
func (res *reservation) commitInRound(silences int) {
	in, w, id := res.instance, res.instance.world, res.request.ID
	startS := res.state.Ticket.StartS()
	if startS <= w.nowS {
		res.commit(silences)
		return
	}
	res.held = true
	var start func()
	start = func() {
		switch {
		case res.request.ID != id || !res.known():
		case in.machine.paused > 0:
			w.after(hopS, start)
		default:
			res.commit(silences)
			if !res.held { // its router has gone meanwhile
				res.detach()
			}
			res.held = false
			res.settle()
		}
	}
	w.at(startS, start)
}
