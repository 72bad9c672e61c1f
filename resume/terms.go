package resume

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// A prompt goes to a fallback only if the home site's last word on its key allows that, and the fallback's does too.
// A home site that has said nothing allows nothing.

// maxCredentials bounds what is remembered of API keys, for each site.
const maxCredentials = 1 << 16

// terms are what a site last said of a credential, in reply to a request that was sent at askedAt.
type terms struct {
	mayRunIn fleet.Residency
	askedAt  time.Time
	// byUser is set if a gateway chose the tenant, so that only the terms of the credential's user count.
	byUser bool
	// callerID is that tenant's. What the site has since said of it to any other user counts too.
	callerID string
	// refusedAt is when a gateway last turned the credential's secret down, which voids what its users had been told.
	refusedAt time.Time
	// inSiteAt and inAreaAt are when any of a caller's users was last held to those. One user's freedom lifts no other's pin.
	inSiteAt, inAreaAt time.Time
}

// permit reports whether they let a request run at another site, in some area.
func (t terms) permit(homeArea, area string) bool {
	return t.mayRunIn.Permits(fleet.Location{Site: "home", Area: homeArea}, fleet.Location{Area: area})
}

func (t terms) widerThan(other terms) bool {
	return t.mayRunIn.Leaves() && t.mayRunIn.Within(other.mayRunIn) != t.mayRunIn
}

// learn reads the terms from a router's response. That to an earlier request, which may have waited for hours, can only narrow them.
func (s *site) learn(of credential, header http.Header, askedAt time.Time, refused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if area := header.Get(chat.HeaderArea); area != "" {
		s.area = area
	}
	said := terms{mayRunIn: fleet.Residency(header.Get(chat.HeaderMayRunIn)), askedAt: askedAt}
	if said.byUser = s.terms[of.key].byUser || of.chosenByGateway(header); said.byUser {
		said.callerID = cmp.Or(header.Get(chat.HeaderCaller), s.terms[of.user].callerID)
		s.keep(of.user, said)
		if said.callerID != "" {
			s.keepCaller(of.caller(said.callerID), said)
		}
	}
	said.refusedAt = s.terms[of.key].refusedAt
	if refused && of.ownID != "" {
		said.refusedAt = time.Now()
	}
	s.keep(of.key, said)
}

func (s *site) keepCaller(key digest, said terms) {
	last, known := s.terms[key]
	if said.inSiteAt, said.inAreaAt = last.inSiteAt, last.inAreaAt; !known {
		said.inSiteAt = s.forgotAt // its pin may have been forgotten then
	}
	if !said.mayRunIn.Leaves() {
		said.inSiteAt = time.Now()
	} else if said.mayRunIn != fleet.Anywhere {
		said.inAreaAt = time.Now()
	}
	s.keep(key, said)
}

// since is the narrowest residency that a caller has had since a time.
func (t terms) since(at time.Time) fleet.Residency {
	switch {
	case at.Before(t.inSiteAt):
		return fleet.InSite
	case at.Before(t.inAreaAt):
		return t.mayRunIn.Within(fleet.InArea)
	}
	return t.mayRunIn
}

func (s *site) keep(key digest, said terms) {
	last, known := s.terms[key]
	if last.askedAt.After(said.askedAt) {
		said.mayRunIn, said.askedAt = said.mayRunIn.Within(last.mayRunIn), last.askedAt
	}
	if !known && len(s.terms) >= maxCredentials { // those that allow nothing go first, so that made-up keys push out no others
		s.forgotAt = time.Now()
		maps.DeleteFunc(s.terms, func(_ digest, t terms) bool { return !t.mayRunIn.Leaves() })
		maps.DeleteFunc(s.terms, func(digest, terms) bool { return len(s.terms) > maxCredentials*3/4 })
	}
	s.terms[key] = said
}

func (s *site) termsOf(of credential) (said terms, area string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if said = s.terms[of.key]; said.byUser {
		refusedAt := said.refusedAt
		if said = s.terms[of.user]; said.askedAt.Before(refusedAt) {
			said.mayRunIn = fleet.InSite
		} else if said.callerID != "" {
			said.mayRunIn = said.mayRunIn.Within(s.terms[of.caller(said.callerID)].since(said.askedAt))
		}
	}
	return said, s.area
}

// learnContexts reads a chat.HeaderContext. A pool whose gates have all left has no context, and keeps its last.
func (s *site) learnContexts(model, said string) {
	byPool, _ := url.ParseQuery(said)
	s.mu.Lock()
	defer s.mu.Unlock()
	for pool := range byPool {
		if tokens, _ := strconv.Atoi(byPool.Get(pool)); tokens > 0 {
			if s.contexts[model] == nil {
				s.contexts[model] = url.Values{}
			}
			s.contexts[model].Set(pool, strconv.Itoa(tokens))
		}
	}
}

func (s *site) contextsOf(model string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.contexts[model].Encode(), s.contexts[""].Encode()) // those came with the list of models
}

func (c *call) homeTerms() (said terms, area string) { return c.sites[0].termsOf(c.credential()) }

// keyHeaders are all that a fallback gets until it may have the request. The others can name users and their work.
func (c *call) keyHeaders() http.Header {
	header := c.header.Clone()
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		return name != "Authorization" && name != "X-Api-Key" && name != chat.HeaderMayRunIn
	})
	if tenant := c.unnamedTenant(); tenant != "" {
		header.Set(chat.HeaderTenant, tenant)
	}
	c.bind(header)
	return header
}

// bind holds a fallback to the home site's terms, so that it sends the request no further, and ends its answer no sooner.
func (c *call) bind(header http.Header) {
	if atHome, _ := c.homeTerms(); atHome.mayRunIn != fleet.Anywhere {
		header.Add(chat.HeaderMayRunIn, string(atHome.mayRunIn.Within(fleet.InArea)))
	}
	if contexts := c.sites[0].contextsOf(c.model()); contexts != "" {
		header.Set(chat.HeaderContext, contexts)
	}
}

func (c *call) noteTerms(try *attempt) {
	if len(c.sites) > 1 && c.givesTerms(try) {
		c.at.Load().learn(c.credential(), try.response.Header, try.sentAt, turnedDown(try))
		if contexts := try.response.Header.Get(chat.HeaderContext); contexts != "" && c.atHome() {
			c.sites[0].learnContexts(c.model(), contexts)
		}
	}
}

func (c *call) model() string { return gjson.GetBytes(c.body, "model").String() }

// turnedDown reports whether a site does not take the credential, be that a router's word or a gateway's.
func turnedDown(try *attempt) bool {
	return try.response.StatusCode == http.StatusUnauthorized || try.response.StatusCode == http.StatusForbidden
}

// givesTerms reports whether a response is from a router that has judged the key.
// A router names no residency for a key that may not leave, but neither does a proxy that has lost its router.
func (c *call) givesTerms(try *attempt) bool {
	status, header, path := try.response.StatusCode, try.response.Header, apiPath(c.request.URL.Path)
	switch {
	case header.Get(chat.HeaderMayRunIn) != "":
		return true
	case !c.search.Works && path != dialect.CountPath && (!strings.HasPrefix(path, "/v1/models") || header.Get(chat.HeaderBusy) != ""):
		return false
	case status == http.StatusOK, turnedDown(try) && header.Get("X-Should-Retry") == "":
		return true
	}
	code := chat.ParseError(status, try.whole).Code
	return header.Get("X-Should-Retry") != "" && code != "unknown_url" && code != "invalid_tenant" // each of a router's errors has that header
}

// homePermits reports whether the home site's terms let the prompt go to a site, by the area that this has named.
func (c *call) homePermits(to *site) bool {
	if to == c.sites[0] {
		return true
	}
	atHome, homeArea := c.homeTerms()
	_, area := to.termsOf(credential{})
	return atHome.permit(homeArea, area)
}

// mayLeave reports whether any fallback could be sent the prompt.
func (c *call) mayLeave() bool {
	atHome, homeArea := c.homeTerms()
	return !c.hasCallersKey() && atHome.permit(homeArea, homeArea)
}

// mayRunAt reports whether a fallback may be sent the prompt. It is asked with no prompt, unless it has only just said.
// One whose terms are wider than those that it was bound to has not understood them, and could send the prompt on.
func (c *call) mayRunAt(fallback *site) bool {
	if !c.mayLeave() {
		return false
	}
	key := c.credential()
	atHome, homeArea := c.homeTerms()
	if there, _ := fallback.termsOf(key); (time.Since(there.askedAt) > c.notice || there.widerThan(atHome)) && !c.askTerms(fallback) {
		return false
	}
	if there, area := fallback.termsOf(key); !there.permit(homeArea, area) || there.widerThan(atHome) || !c.homePermits(fallback) {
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
	ask := func(of credential, sent http.Header, query string) bool {
		askedAt := time.Now()
		status, header := c.describeModel(ctx, live, sent, query)
		if status == http.StatusOK {
			fallback.learn(of, header, askedAt, false)
		} else if status != 0 && status < http.StatusTooManyRequests {
			c.passed = append(c.passed, fallback)
		}
		return status == http.StatusOK
	}
	if atHome, _ := c.homeTerms(); !atHome.byUser {
		return ask(c.credential(), c.keyHeaders(), "")
	}
	// Its gateway needs what names the user, which it may have once the home site's terms allow the area that it gives.
	if !c.homePermits(fallback) && !ask(credential{}, c.keyHeaders(), "") {
		return false
	}
	if !c.homePermits(fallback) {
		c.passed = append(c.passed, fallback)
		return false
	}
	named := c.header.Clone()
	c.bind(named)
	return ask(c.credential(), named, c.request.URL.RawQuery)
}
