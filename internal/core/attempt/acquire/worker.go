package acquire

import (
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// In a pool with prefill workers a request takes two reservations before its commit. The decoder is asked first, since that settles
// the pool, the model and the revision, and says whether it wants a worker at all. Its run is the request's: keys and handles name it alone.
// If either fails, both are given up, and the request is placed again whole.

// After maxFailedFetches, decoders read the request's prompt themselves. The path between the engines may be broken for good.
const maxFailedFetches = 2

// decoder is the instance that has the first reservation. It needs handoverS of the first token's time.
type decoder struct {
	place     place.Candidate
	handoverS float64
}

// mayHandOver reports whether a decoder may leave the prompt to a worker.
func (s *Search) mayHandOver(candidate *place.Candidate) bool {
	mustRead := s.job.NoHandover || s.job.Batch
	return candidate.HasWorkers && !mustRead && !s.workersFull && s.wants.FailedFetches < maxFailedFetches
}

// keep takes the reservation of a proposal.
func (s *Search) keep(a *ask) {
	given := wire.Pointer{Gate: a.gate(), Run: a.room.run, Model: a.room.model}
	if s.phase == seekingWorker {
		s.grant.Worker = &Worker{Run: given, Proposal: a.id, Place: a.candidate}
		s.phase, s.candidate, s.decoder = granted, s.decoder.place, nil
		return
	}
	s.phase, s.candidate, s.grant = granted, a.candidate, Grant{Run: given, Proposal: a.id, Place: &s.candidate}
	s.cost.Woke = a.room.wakes
	if a.room.handoverS > 0 {
		s.phase, s.decoder = seekingWorker, &decoder{a.candidate, a.room.handoverS}
	}
}
