package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
)

// In a pool with prefill workers a request takes two reservations before its commit. The decoder is asked first, since that settles
// the pool, the model and the revision, and says whether it wants a worker at all. Its run is the request's: keys and handles name it alone.
// If either fails, both are given up, and the request is placed again whole.

// After maxFailedFetches, decoders read the request's prompt themselves. The path between the engines may be broken for good.
const maxFailedFetches = 2

// handover is a request's dealings with prefill workers.
type handover struct {
	// While a worker is sought, decoder is the instance that has the first reservation, and needs handoverS of the first token's time.
	decoder   place.Candidate
	handoverS float64
	// worker goes with the request's reservation. It is nil if the decoder reads the prompt.
	worker *Pointer
	// reader is the instance that is to read the prompt.
	reader place.Candidate
	// workersFull is set for the rest of a search in which no worker had room.
	workersFull   bool
	failedFetches int
}

// WorkerReserved reports whether the last reservation that a prefill worker gave is still wanted.
func (r *Request) WorkerReserved() bool { return r.Reserved() && r.worker != nil }

// Worker says where that reservation is.
func (r *Request) Worker() Pointer { return *r.worker }

// mayHandOver reports whether a decoder may leave the prompt to a worker.
func (r *Request) mayHandOver(candidate *place.Candidate) bool {
	return candidate.HasWorkers && !r.NoHandover && !r.Batch && !r.workersFull && r.failedFetches < maxFailedFetches
}

// seeksWorker reports whether the search is for the request's second reservation.
func (r *Request) seeksWorker() bool { return r.Reserved() && r.handoverS > 0 }

// reserve keeps the reservation of a reply, and reports whether the request has all that it needs.
func (r *Request) reserve(reply *Reply) bool {
	given := &Pointer{Gate: r.Gate, Run: reply.Run, Model: reply.Model}
	r.reader = r.candidate
	if r.seeksWorker() {
		r.worker, r.candidate, r.handoverS = given, r.decoder, 0
		return true
	}
	r.reservation, r.decoder, r.handoverS = given, r.candidate, reply.HandoverS
	return !r.seeksWorker()
}

// workerFailed goes on from the failure of the worker's run, or of the link to its gate. Source is then the decoder's run at the worker's gate,
// so that the right run is given up and the right gate is blamed.
func (r *Request) workerFailed() {
	r.Source.Gate, r.ranOn = r.worker.Gate, &r.reader.Member.Instances[r.reader.Index]
	r.forgetReader()
}

// fetchFailed reports whether a decoder's failure may be that of fetching the context, as when the worker has died since its reply.
func (r *Request) fetchFailed(failure *event.Failure, progress *event.Progress) bool {
	began := failure.Worked || progress.Tokens > r.progress.Tokens
	return r.WorkerReserved() && !failure.AtWorker && !began && (failure.Cause == fleet.CauseErrored || failure.Cause == fleet.CausePrefillFailed)
}
