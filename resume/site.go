package resume

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const (
	// maxCredentials bounds what is remembered of API keys, for each site.
	maxCredentials = 1 << 16
	// strandedNotices is how long a request with nowhere to go waits for a site that is down.
	strandedNotices = 2
)

// site is what all requests know of the home site, or of a fallback.
type site struct {
	routers []*router
	// surveys lets one probe of all its routers run at a time. lostAt is when the last one found it lost, or nil.
	surveys prober
	lostAt  atomic.Pointer[time.Time]

	mu sync.Mutex
	// area is empty until the site has named it.
	area  string
	terms map[credential]terms
}

// credential is a hash of the headers that may hold an API key, or name a gateway's tenant.
type credential [sha256.Size]byte

// terms are what a site last said of an API key.
type terms struct {
	mayRunIn fleet.Residency
	heardAt  time.Time
}

// permit reports whether they let a request run at another site, in some area.
func (t terms) permit(homeArea, area string) bool {
	return t.mayRunIn.Permits(fleet.Location{Site: "home", Area: homeArea}, fleet.Location{Area: area})
}

func newSite(addresses []string) (*site, error) {
	if len(addresses) == 0 {
		return nil, errors.New("name at least one router")
	}
	s := &site{terms: map[credential]terms{}, surveys: prober{turn: make(chan struct{}, 1)}}
	for _, address := range addresses {
		next, err := newRouter(address)
		if err != nil {
			return nil, err
		}
		s.routers = append(s.routers, next)
	}
	return s, nil
}

// learn reads the terms from a response that has accepted the API key.
func (s *site) learn(key credential, header http.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if area := header.Get(chat.HeaderArea); area != "" {
		s.area = area
	}
	if len(s.terms) >= maxCredentials {
		clear(s.terms)
	}
	s.terms[key] = terms{fleet.Residency(header.Get(chat.HeaderMayRunIn)), time.Now()}
}

func (s *site) termsOf(key credential) (said terms, area string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.terms[key], s.area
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

// routers are those of the site that the call is at. Any goroutine may ask.
func (c *call) routers() []*router { return c.at.Load().routers }

func (c *call) atHome() bool { return c.at.Load() == c.sites[0] }

func (c *call) credential() credential {
	return sha256.Sum256([]byte(c.header.Get("Authorization") + "\n" + c.header.Get("X-Api-Key") + "\n" + c.header.Get(chat.HeaderTenant)))
}

// keyHeaders are all that a fallback gets until it may have the request. The others can name users and their work.
func (c *call) keyHeaders() http.Header {
	header := c.header.Clone()
	maps.DeleteFunc(header, func(name string, _ []string) bool { return name != "Authorization" && name != "X-Api-Key" })
	if tenant := c.header.Get(chat.HeaderTenant); tenant != "" { // its settings decide where it may run, and its name does not
		name, _, _ := strings.Cut(tenant, ";")
		header.Set(chat.HeaderTenant, "unnamed"+tenant[len(name):])
	}
	return header
}

// hasCallersKey reports whether the request's idempotency key belongs to the home site. Any other would give it a second answer.
func (c *call) hasCallersKey() bool {
	key := c.header.Get(chat.HeaderIdempotencyKey)
	return key != "" && !strings.HasPrefix(key, chat.PrivateKeyPrefix)
}

func (c *call) noteTerms(response *http.Response) {
	if len(c.sites) > 1 && c.search.Works && response.StatusCode == http.StatusOK {
		c.at.Load().learn(c.credential(), response.Header)
	}
}

// chooseSite moves the call to the first site that is up and may have it, if its own is down or has not served it.
// A home site that is only full keeps its requests, so that overload does not spread.
// It reports whether the call is stranded, and should end.
func (c *call) chooseSite() (stranded bool) {
	if len(c.sites) == 1 || !c.repeats {
		return false
	}
	from := c.at.Load()
	if c.search.Stalled() && !c.foundLost(from) {
		c.race(from.routers)
	}
	if !c.isDown(from) {
		c.downSince = time.Time{}
		if c.atHome() && !c.unavailable || !c.search.RoundOver() {
			return false
		}
		c.passed = append(c.passed, from)
	}
	for _, to := range c.sites {
		if to != from && !slices.Contains(c.passed, to) && !c.isDown(to) && (to == c.sites[0] || c.mayRunAt(to)) {
			c.at.Store(to)
			c.search.ChangedSite(len(to.routers))
			c.downSince = time.Time{}
			return false
		}
	}
	return c.isDown(from) && c.outwaited()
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

// mayRunAt reports whether a fallback may be sent the prompt. Its own settings for the API key must allow that, and so must the
// home site's, if that has ever told this client. The fallback is asked with no prompt, unless it has only just said.
func (c *call) mayRunAt(fallback *site) bool {
	key := c.credential()
	atHome, homeArea := c.sites[0].termsOf(key)
	homePermits := func(area string) bool { return atHome.heardAt.IsZero() || atHome.permit(homeArea, area) }
	if c.hasCallersKey() || !homePermits(homeArea) {
		return false
	}
	if there, _ := fallback.termsOf(key); time.Since(there.heardAt) > c.notice && !c.askTerms(fallback) {
		return false
	}
	if there, area := fallback.termsOf(key); !there.permit(homeArea, area) || !homePermits(area) {
		c.passed = append(c.passed, fallback)
		return false
	}
	return true
}

// askTerms reports whether a fallback has given them. One that lacks the API key or the model is not asked again.
func (c *call) askTerms(fallback *site) bool {
	live, _ := c.race(fallback.routers)
	if live == nil || c.isDown(fallback) {
		return false
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.notice)
	defer cancel()
	status, header := c.describeModel(ctx, live, c.keyHeaders())
	if status == http.StatusOK {
		fallback.learn(c.credential(), header)
	} else if status != 0 && status < http.StatusTooManyRequests {
		c.passed = append(c.passed, fallback)
	}
	return status == http.StatusOK
}

// explainStay adds why a request has ended at a home site that is down.
func (c *call) explainStay(err error) error {
	switch {
	case len(c.sites) == 1 || !c.atHome() || slices.ContainsFunc(c.routers(), func(r *router) bool { return !r.failed.Load() }):
		return err
	case c.hasCallersKey():
		return fmt.Errorf("the site is down, and a request with its caller's own Idempotency-Key cannot go to another: %w", err)
	}
	return fmt.Errorf("the site is down, and no fallback that is up has this API key and model, with a may_run_in that allows it: %w", err)
}
