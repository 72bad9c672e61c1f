package resume

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// strandedNotices is how long a new request with nowhere to go waits for a site that is down.
const strandedNotices = 2

// staleNotices is longer than the background probes of a silent router are apart, while requests keep coming.
const staleNotices = 3

var errPinned = errors.New("the home site has narrowed this API key's may_run_in, so the request may no longer be sent to this fallback")

// site is what all requests know of the home site, or of a fallback.
type site struct {
	routers []*router
	// surveys lets one probe of all its routers run at a time. lostAt is when the last one found it lost, or nil.
	surveys prober
	lostAt  atomic.Pointer[time.Time]

	mu sync.Mutex
	// area is empty until the site has named it.
	area  string
	terms map[digest]terms
	// forgotAt is when some terms were last dropped to make room.
	forgotAt time.Time
	// contexts has each pool's last context in tokens that the home site has given, by model.
	contexts map[string]url.Values
}

func newSite(addresses []string) (*site, error) {
	if len(addresses) == 0 {
		return nil, errors.New("name at least one router")
	}
	s := &site{terms: map[digest]terms{}, contexts: map[string]url.Values{}, surveys: prober{turn: make(chan struct{}, 1)}}
	for _, address := range addresses {
		next, err := newRouter(address)
		if err != nil {
			return nil, err
		}
		s.routers = append(s.routers, next)
	}
	return s, nil
}

// isDown reports whether every router of a site has failed its last probe. It then has them probed again in the background.
func (t *Transport) isDown(s *site) bool {
	if slices.ContainsFunc(s.routers, func(r *router) bool { return !r.unready.Load() }) {
		return false
	}
	for _, r := range s.routers {
		r.recheck(t.base, t.notice)
	}
	return true
}

// refresh waits for new probes of the sites that were last found down before a quiet spell, and reports whether one is back.
func (c *call) refresh(sites ...*site) bool {
	var stale []*router
	for _, s := range sites {
		if c.isDown(s) && slices.ContainsFunc(s.routers, func(r *router) bool { return time.Since(*r.judgedAt.Load()) > staleNotices*c.notice }) {
			stale = append(stale, s.routers...)
		}
	}
	if stale == nil {
		return false
	}
	live, _ := c.race(stale)
	return live != nil
}

// nextSite returns the first other site that is up and may take the call, or nil.
func (c *call) nextSite(from *site) *site {
	for range c.sites {
		others := slices.DeleteFunc(slices.Clone(c.sites), func(to *site) bool { return to == from || slices.Contains(c.passed, to) })
		for _, to := range others {
			if !c.isDown(to) && (to == c.sites[0] || c.mayRunAt(to)) {
				return to
			}
		}
		// A request that cannot have started has no later round in which to gain by a probe in the background.
		if c.search.InDoubt || !c.mayLeave() || !c.refresh(others...) {
			break
		}
	}
	return nil
}

// routers are those of the site that the call is at. Any goroutine may ask.
func (c *call) routers() []*router { return c.at.Load().routers }

func (c *call) atHome() bool { return c.at.Load() == c.sites[0] }

// hasCallersKey reports whether the request's idempotency key belongs to the home site. Any other would give it a second answer.
func (c *call) hasCallersKey() bool {
	key := c.header.Get(chat.HeaderIdempotencyKey)
	return key != "" && !strings.HasPrefix(key, chat.PrivateKeyPrefix)
}

// chooseSite moves the call to the first site that is up and may have it, if its own is down or has not served it.
// A home site that is only full keeps its requests, so that overload does not spread.
// It reports whether the call is stranded, and should end.
func (c *call) chooseSite() (stranded bool) {
	if len(c.sites) == 1 || !c.repeats {
		return false
	}
	c.refresh(c.sites[0]) // it may have pinned a key since
	from := c.at.Load()
	if c.search.Stalled() && !c.foundLost(from) {
		c.race(from.routers)
	}
	barred := !c.homePermits(from)
	if !c.isDown(from) && !barred {
		c.downSince = time.Time{}
		// Probes are shared, so the last may be from just before the routers died. The call's own tries are newer.
		keeps := c.atHome() && !c.unavailable && !c.search.EndsUnanswered()
		if !c.noReplacement && (keeps || !c.search.RoundOver()) {
			return false
		}
		c.passed = append(c.passed, from)
	}
	if to := c.nextSite(from); to != nil {
		c.at.Store(to)
		c.search.ChangedSite(len(to.routers))
		c.downSince = time.Time{}
		return false
	}
	if c.search.InDoubt && c.search.RoundOver() { // a site that was full or had no engine may have recovered by the next round
		c.passed = nil
	}
	return !c.search.InDoubt && c.isDown(from) && c.outwaited() // an answer that may have begun keeps its patience
}

// outwaited reports whether the call's site has been down for longer than a moved answer may stall, while another site answers.
// If none does, the fault may be in this client's own network, and the call keeps its patience.
func (c *call) outwaited() bool {
	if c.downSince.IsZero() {
		c.downSince = time.Now()
	}
	return time.Since(c.downSince) > strandedNotices*c.notice && c.reachesOtherSite()
}

func (c *call) reachesOtherSite() bool {
	return slices.ContainsFunc(c.sites, func(other *site) bool {
		if other == c.at.Load() {
			return false
		}
		live, _ := c.race(other.routers)
		return live != nil
	})
}

// explainStay adds why a request has ended at a home site that is down.
func (c *call) explainStay(err error) error {
	switch {
	case len(c.sites) == 1 || !c.atHome() || slices.ContainsFunc(c.routers(), func(r *router) bool { return !r.failed.Load() }):
		return err
	case c.hasCallersKey():
		return fmt.Errorf("the site is down, and a request with its caller's own Idempotency-Key cannot go to another: %w", err)
	}
	if atHome, _ := c.homeTerms(); atHome.askedAt.IsZero() {
		return fmt.Errorf("the site is down, and has not yet told this client whether this API key's may_run_in allows another: %w", err)
	}
	return fmt.Errorf("the site is down, and no fallback that is up has this API key and model, with a may_run_in that allows it: %w", err)
}
