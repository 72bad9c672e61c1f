// Package retry remembers how a request's runs have failed, and chooses from that whether to reconnect, run again, wait or give up.
// Its main concern is a request that itself brings down engines or links, which must not go round the fleet.
package retry

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Next is what follows a failure.
type Next uint8

// What follows.
const (
	// Reconnect is for a run that may have outlived its link.
	Reconnect Next = iota
	// Restart is for an accepted request. It needs a new run, after Result.AfterS.
	Restart
	// OtherEngine is for a request that no engine has started.
	OtherEngine
	// Withdraw is for such a request once it has tried enough engines. It is refused, if its client has been sent nothing.
	Withdraw
	// GiveUp ends the request with Result.End.
	GiveUp
)

// Result is a Next, with its details.
type Result struct {
	Next   Next
	AfterS float64
	End    wire.End
	// LeavesRun says that the request will not come back to the run that failed.
	LeavesRun bool
}

// Run describes a run that the request itself has started at this site. It is zero for any other.
type Run struct {
	// Place is the run's instance. Worker is nil unless a prefill worker read its prompt.
	Place, Worker *place.Candidate
}

func instanceOf(at *place.Candidate) *plan.Instance {
	if at == nil {
		return nil
	}
	return &at.Member.Instances[at.Index]
}

// History is what a request's runs have taught it.
type History struct {
	job     *job.Job
	lessons job.Lessons

	// run is the last one. suspect is the instance that its failure is put down to: run's own, or its worker.
	run     Run
	suspect *plan.Instance
	// onFirstStream is set while the request reads the stream on which it committed run, up to any hold.
	onFirstStream bool
	// failedRun is the last run that was replaced for a failure which its gate or peer told of.
	failedRun wire.RunID

	// setbacks counts the failed runs since the last token, and silences all those whose engine fell silent.
	setbacks, silences int
	// strikes, deadEngines and lostGates count toward maxStrikes. A gate whose link failed under the request counts
	// only while it is still down, since a network does the same to any request.
	strikes, deadEngines int
	lostGates            []reach.Gate
	// errors and overloads count the runs that working engines turned down, and drops those since the
	// last token that they broke off with no word and no work. Any other that they broke off is a strike.
	errors, overloads, drops int
	// quickBreaks counts the times in a row that the link broke at once. The last was at brokeS.
	quickBreaks int
	brokeS      float64

	wait wait
}

// New returns the History of a request. harm is what the request has done at other sites.
func New(j *job.Job, harm wire.Harm) History {
	return History{job: j, strikes: harm.Strikes, deadEngines: harm.Dead}
}

// Lessons are for the next search.
func (h *History) Lessons() job.Lessons { return h.lessons }

// Recoveries counts the runs that have failed under the request.
func (h *History) Recoveries() int { return h.lessons.Recoveries }

// Silences counts those whose engine fell silent.
func (h *History) Silences() int { return h.silences }

// Setbacks counts those since the last token.
func (h *History) Setbacks() int { return h.setbacks }

// Moved reports whether a failure has replaced the answer's own targets with the recovery gap.
func (h *History) Moved() bool { return h.lessons.Recoveries > 0 && !h.lessons.OnTime }

// RanHere reports whether the last run was one that the request started at this site.
func (h *History) RanHere() bool { return h.suspect != nil }

// Harm is the request's count toward the limit on what it may bring down.
func (h *History) Harm() wire.Harm {
	dead := h.deadEngines
	for _, gate := range h.lostGates {
		if h.job.Site.Reach.IsDown(gate) {
			dead++
		}
	}
	return wire.Harm{Strikes: h.strikes, Dead: dead}
}

// Harmless reports whether the request is short of that limit.
func (h *History) Harmless() bool { return max(h.strikes, h.Harm().Dead) < maxStrikes }

// RunBegan says that the request reads another run.
func (h *History) RunBegan(run Run) {
	h.run, h.suspect, h.onFirstStream, h.lessons.Avoid = run, instanceOf(run.Place), run.Place != nil, nil
}

// RunHeld says that the run has reached the piece that waits for the key table.
func (h *History) RunHeld() { h.onFirstStream = false }

// Advanced says that the client has got more of its answer.
func (h *History) Advanced() { h.setbacks, h.drops, h.lessons.Evicted = 0, 0, false }

// FailedBefore reports whether the request has joined a run whose failure it has had already.
// A key's clients take such a run over from each other while they wait for room. That is no new failure.
func (h *History) FailedBefore() bool { return !h.onFirstStream && h.job.Source.Run == h.failedRun }

// LeftPeer counts a run at a peer that has failed, or may have.
func (h *History) LeftPeer() { h.lessons.Recoveries++ }

// PeerSilent says that a peer has given no verdict. A new request can still be on time at home, but not if a second peer is silent too.
func (h *History) PeerSilent() { h.lessons.OnTime = !h.job.Accepted() }

// PeerGaveUp takes over the count of harm from a peer that has given up the request's run.
func (h *History) PeerGaveUp(harm wire.Harm) {
	h.failedRun = h.job.Source.Run
	h.strikes, h.deadEngines, h.lostGates = max(harm.Strikes, 0), max(harm.Dead, 0), nil
}
