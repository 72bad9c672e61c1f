// Package failover decides when a client tries another router, and when it stops.
// Package resume and the virtual drill's clients both use it.
package failover

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// maxDeclines ends a round. With a pool down every router says 503, and asking all would multiply the site's load.
const maxDeclines = 3

// A balancer gives requests to a router that stops until its next check. So many such refusals take half a notice, and end no round.
const maxStops = 16

// maxWasted stops an answer that is cut off each time, as by a proxy's timeout, from being run again without end.
const maxWasted = 6

// The defaults: the longest that a hung router goes unnoticed, and how long to keep trying to finish a broken answer.
const (
	NoticeS   = 1.5
	PatienceS = 30.0
)

// A client with fallbacks finds a whole site lost sooner, since it has more evidence. These are in notices.
const (
	// SiteLookNotices is the time between its looks, so it sees a silence within two.
	SiteLookNotices = 0.1
	// OverdueNotices is how late a probe must then be for all routers to be probed.
	OverdueNotices = 1.0 / 30
	// FallbackTrips are the round trips in which it then finds a fallback's router, and asks for its terms.
	FallbackTrips = 2
)

// SurveyNotices is how long all routers must be silent. By its end a stream has been so for 0.65 s, which outlasts the time between
// heartbeats, and a packet that is lost twice. Any other request has only the probes to go by, so they get their usual time.
func SurveyNotices(streaming bool) float64 {
	if streaming {
		return 0.3
	}
	return 0.4
}

// LostSiteNotices is the longest that it takes, for a client beside its site.
func LostSiteNotices(streaming bool) float64 {
	return 2*SiteLookNotices + OverdueNotices + SurveyNotices(streaming)
}

// hurryFromNotices is how long an answer has stalled when its client stops waiting for silence, and probes the router
// continually. The router is then moving the answer, and if it hung too, the usual notice would pass the recovery gap.
const hurryFromNotices = 0.8

// Hurried reports whether that holds. After two notices the gap has passed, as when a model thinks unseen, and there is nothing to gain.
func Hurried(stalledNotices float64) bool {
	return stalledNotices > hurryFromNotices && stalledNotices < 2
}

// Heeds reports whether to pass over the routers that say that they are distant. If most do, the
// cause is not theirs, and the few others could not take everyone's requests.
func Heeds(distant, routers int) bool { return 2*distant <= routers }

// Miss is how a try at one router came to nothing.
type Miss uint8

// The misses. From Busy on, the router answered, and up to Unavailable it said that no work had started.
const (
	// Unreached is for a try that got no connection, and Broken for one that then got no whole reply.
	Unreached Miss = iota
	Broken
	// Busy holds for one router, and Full for the whole site.
	Busy
	Full
	Unavailable
	// Erred is any other error that another router may not repeat.
	Erred
	// Dropped is an error that is no verdict on the answer: the router stopped or was cut off, or a balancer lost it.
	Dropped
)

// Interruption returns the miss for the reason with which a router interrupted an answer.
func Interruption(reason wire.Reason) Miss {
	if reason == wire.RouterStopped || reason == wire.RouterCutOff {
		return Dropped
	}
	return Erred
}

// HoldsForSite reports whether the site's other routers would interrupt the answer for the same reason.
func HoldsForSite(reason wire.Reason) bool { return reason == wire.NoReplacement }

// Search is one request's way through the routers, since its answer last made progress.
type Search struct {
	Routers            int
	NoticeS, PatienceS float64
	// MayBeBalanced is set if a site's only address may lead to several routers.
	MayBeBalanced bool
	// Works is set for a request that starts work, and InDoubt once any try may have started it.
	Works, InDoubt bool
	// Kept is set when the latest try has had a heartbeat, has been long in sending, or has waited at a live router for an answer that is not streamed.
	Kept bool

	// BlindS is how long routers have said that the key table does not answer. blind is set if the last did so, at toldS.
	BlindS, toldS float64
	blind         bool
	// stops counts the refusals of routers that stop behind the only address.
	stops int

	tried []int
	// declined counts the routers in this round that answered, but with an error.
	declined, rounds int
	stalled          bool
	stalledS         float64
	// metFailure is set by any miss but Busy.
	metFailure bool
	// gaveUp is set once a router has kept the request, and then found no way to finish it.
	gaveUp bool
	// wasted counts the tries that a router worked on in vain.
	wasted int
	// unanswered is whether the latest miss was no router's reply, and overtime is set for the one try after patience.
	unanswered, overtime bool
}

// Stalled reports whether any router has missed since the last progress.
func (s *Search) Stalled() bool { return s.stalled }

// TurnedAway reports whether routers have missed only by being busy. The wait then counts against the
// request's first token. After a failure it does not, since a late answer is better than none.
func (s *Search) TurnedAway() bool { return s.stalled && !s.metFailure }

// Tried reports whether a router has missed in this round.
func (s *Search) Tried(router int) bool { return slices.Contains(s.tried, router) }

// RoundOver reports whether every router has missed, or enough of them have declined.
func (s *Search) RoundOver() bool { return len(s.tried) >= s.Routers || s.declined >= maxDeclines }

// EndsUnanswered reports whether a request that gets only one round has had it, and no router has answered.
func (s *Search) EndsUnanswered() bool { return !s.InDoubt && s.RoundOver() && s.declined == 0 }

// ChangedSite begins a round of another site's routers. It gives no more patience.
func (s *Search) ChangedSite(routers int) {
	s.Routers, s.tried, s.declined, s.rounds = routers, s.tried[:0], 0, 0
}

// Settles reports whether a miss is the request's outcome, with no other router asked.
// A refusal says that no work has started, so it cannot be the outcome of a request in doubt.
func (s *Search) Settles(miss Miss) bool { return miss == Full && !s.InDoubt }

// Missed records that a router did not serve the request.
func (s *Search) Missed(nowS float64, router int, miss Miss) {
	s.metFailure = s.metFailure || miss != Busy
	if !s.MayBeBalanced || s.Routers > 1 || miss != Busy && miss != Unavailable {
		s.tried = append(s.tried, router)
	}
	if miss == Full { // every router would say the same
		s.declined = maxDeclines
	} else if miss >= Busy {
		s.declined++
	}
	s.noteStall(nowS, miss)
}

// Waited records that the latest try was queued at a live router, as work that can wait. However it then
// ended, that used no patience, and routers that missed before it may have come back. Call it before Missed.
func (s *Search) Waited() {
	s.tried, s.declined, s.rounds, s.stalled, s.gaveUp = s.tried[:0], 0, 0, false, false
	s.BlindS, s.blind = 0, false
}

// Told records the reason that a router gave for a miss. A wait for the key table uses no patience, since the routers are
// at work and the answer can be had once the table is back. Call it before Missed.
func (s *Search) Told(nowS float64, reason wire.Reason) {
	if s.blind {
		s.BlindS += nowS - s.toldS
	}
	s.blind, s.toldS = reason == wire.TableSilent, nowS
	if s.MayBeBalanced && s.Routers == 1 && reason == wire.RouterStopping && s.stops < maxStops {
		s.stops, s.declined = s.stops+1, s.declined-1
	}
	if reason == wire.TableSilent || reason == wire.TableUnavailable {
		s.stalled, s.Kept = false, false
	}
}

// LostConnection records that a request was sent on an old connection that then broke. Its router has not been tried yet.
func (s *Search) LostConnection(nowS float64) { s.noteStall(nowS, Broken) }

func (s *Search) noteStall(nowS float64, miss Miss) {
	// Patience is for a broken answer, so a refusal before it began uses none.
	firstBreak := s.Works && !s.InDoubt && (miss == Broken || miss >= Erred)
	// Nor does the time that a router spent working on it. Of those that then give up only the
	// first is taken to have worked, or an answer with no instance left would wait for ever.
	givesUp := s.Kept && miss != Broken && miss != Dropped
	worked := s.Kept && (!givesUp || !s.gaveUp) && s.wasted < maxWasted
	if worked {
		s.wasted++
	}
	if firstBreak || !s.stalled || worked {
		s.stalled, s.stalledS, s.overtime = true, nowS, false
	}
	s.gaveUp, s.unanswered = s.gaveUp || givesUp, miss < Busy
	s.InDoubt, s.Kept = s.InDoubt || firstBreak, false
}

// Next reports whether to try another router, and after what pause. A request that cannot have started gets
// one round. One that may have started gets more, with a growing pause between them. draw is random, from 0 to 1.
func (s *Search) Next(nowS, draw float64) (pauseS float64, goOn bool) {
	switch {
	case nowS-s.stalledS > s.PatienceS:
		// A router may have come back while the last one kept silent.
		goOn, s.overtime = s.InDoubt && s.unanswered && !s.overtime, true
		s.tried, s.declined = s.tried[:0], 0
		return 0, goOn
	case !s.RoundOver():
		return s.NoticeS * float64(s.stops) / (maxStops * maxStops), true
	case !s.InDoubt:
		return 0, false
	}
	pauseS = min(s.NoticeS/2, s.NoticeS/40*float64(int(1)<<min(s.rounds, 5)))
	s.tried, s.declined, s.rounds = s.tried[:0], 0, s.rounds+1
	return pauseS * (1 + draw) / 2, true
}

// Progressed says that the answer has begun, or grown, and starts the search afresh.
func (s *Search) Progressed() {
	s.InDoubt, s.tried, s.declined, s.rounds, s.stalled = true, s.tried[:0], 0, 0, false
	s.gaveUp, s.wasted, s.BlindS, s.blind, s.stops = false, 0, 0, false, 0
}
