package resume

import (
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/failover"
)

// A client that found its router silent, and only then tried the others, would use up most of the recovery gap at a site that has lost
// its power. So a call that could go to a fallback has all of them probed at once, as soon as its own router's probe is overdue.

func (t *Transport) notices(count float64) time.Duration {
	return max(time.Duration(count*float64(t.notice)), time.Millisecond)
}

// leavableSite is the call's site, if it has several routers to bear each other out and the call may run at another. Otherwise it is nil.
func (c *call) leavableSite() *site {
	at := c.at.Load()
	if len(c.sites) == 1 || len(at.routers) == 1 || !c.repeats || c.hasCallersKey() {
		return nil
	}
	if atHome, area := c.homeTerms(); !atHome.askedAt.IsZero() && !atHome.permit(area, area) {
		return nil
	}
	return at
}

// period is the time between a watch's looks, given what its router alone would need.
func (a *attempt) period(c *call, usual time.Duration) time.Duration {
	if a.site == nil {
		return usual
	}
	return min(usual, c.notices(failover.SiteLookNotices))
}

// suspectSite goes with a probe of the try's router, after which cancel must be called. It abandons the try if its site proves lost,
// and its count of reads is still seen. A client that has met a slow network, or is short of CPU, is left to its more patient probes.
func (a *attempt) suspectSite(c *call, seen uint64) (cancel func()) {
	if a.site == nil || c.doublings() > 0 {
		return func() {}
	}
	var trip time.Duration
	if !a.router.unready.Load() { // otherwise its last probe took a whole timeout
		trip = time.Duration(a.router.took.Load())
	}
	timer := time.AfterFunc(c.notices(failover.OverdueNotices)+trip, func() {
		timeout := c.notices(failover.SurveyNotices(a.open.Load())) + hurriedTrips*trip
		if a.reads.Load() == seen && !c.stalls.starved(time.Now()) && c.survey(a.site, timeout) && a.reads.Load() == seen {
			a.abandon(true, false)
		}
	})
	return func() { timer.Stop() }
}

// survey reports whether a site is lost: none of its routers answers a probe or sends any request a byte, while another site answers.
// Calls share a recent verdict.
func (c *call) survey(s *site, timeout time.Duration) bool {
	s.surveys.turn <- struct{}{}
	defer s.surveys.done()
	if time.Since(s.surveys.probedAt) < c.look() {
		return c.justLost(s)
	}
	var otherAnswers atomic.Bool
	verdicts := make(chan verdict, len(s.routers))
	for _, r := range s.routers {
		go func() {
			var own prober
			r.probe(&own, c.base, timeout)
			verdicts <- own.verdict
		}()
	}
	for _, other := range c.sites {
		if other != s {
			c.probeAny(other, &otherAnswers)
		}
	}
	allSilent := true
	for range s.routers {
		allSilent = allSilent && <-verdicts == silent // the first answer ends the wait
	}
	s.surveys.probedAt = time.Now()
	if allSilent && otherAnswers.Load() {
		s.lostAt.Store(new(time.Now()))
	}
	return c.justLost(s)
}

// probeAny sets answers, in the background, if one of a site's first routers does.
func (t *Transport) probeAny(s *site, answers *atomic.Bool) {
	for _, r := range s.routers[:min(len(s.routers), raceWidth)] {
		go func() {
			if found, _ := r.check(t.base, 0, t.look()/2, probeLooks*t.look()); found != silent {
				answers.Store(true)
			}
		}()
	}
}

// foundLost is justLost, once any survey that is under way has ended.
func (t *Transport) foundLost(s *site) bool {
	s.surveys.turn <- struct{}{}
	defer s.surveys.done()
	return t.justLost(s)
}

// justLost reports whether a survey has found a site lost within the last look.
func (t *Transport) justLost(s *site) bool {
	at := s.lostAt.Load()
	return at != nil && time.Since(*at) < t.look()
}
