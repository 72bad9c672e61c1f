package virtual

import (
	"cmp"
	"math"
	"net/http"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/failover"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// When a site loses power, its clients find that out by their probes, and then take their requests to the nearest site
// that their keys allow. An answer that had begun continues there from the text that they hold. A caller's own key binds its client to its site.

// visit is what a client that is at another site than its own must put back in its record.
type visit struct {
	sentS   float64
	router  int
	retries []int
}

func (m *member) scheduleOutages() {
	for _, e := range m.scenario.Events {
		if !e.Outage {
			continue
		}
		m.at(e.AtS, func() {
			if m.outages++; m.outages == 1 {
				m.lostS = m.nowS
			}
		})
		if e.BackAfterS > 0 {
			m.at(e.AtS+e.BackAfterS+routerProbeS, func() { m.outages-- })
		}
	}
}

// diverts reports whether the site is out, and so takes over a client that is about to try one of its routers.
func (m *member) diverts(r *request) bool {
	if m == nil || m.outages == 0 {
		return false
	}
	m.at(m.lostS+m.leavingS(r), func() {
		switch {
		case m.outages == 0:
			r.connect()
		case r.search.InDoubt:
			r.Code, r.Error = http.StatusBadGateway, "the site stopped answering before the answer ended"
			r.end(record.Failed)
		default:
			r.Code, r.Error = http.StatusServiceUnavailable, "the site does not answer"
			r.end(record.Refused)
		}
	})
	return true
}

// leavingS is how long after a loss of power a client gives up on the site. Package resume has a test that a stream is no slower.
// Any other request may come from a client that has yet to notice the silence, so it gets no credit for the quick verdict.
func (m *member) leavingS(r *request) float64 {
	home := record.HomeOf(r.ID)
	next, found := m.nearest(r, home)
	if !found || len(m.routers) == 1 || !r.Streams() || r.Tokens == 0 {
		return clientSilenceS
	}
	return failover.LostSiteNotices(true)*failover.NoticeS + failover.FallbackTrips*2*m.network.OneWayS(home, next)
}

// ended takes a client that has no more to do at this site. Unless it has its answer, or its own site has
// had the last word, it goes on to the next that it may use.
func (m *member) ended(r *request) {
	home, seen := record.HomeOf(r.ID), r.Request
	if v := r.visit; v != nil {
		if r.Outcome == record.Refused {
			m.recorder.Request(r.Request) // whether there was room is judged here
		}
		seen.SentS, seen.Router, seen.Retries = v.sentS, v.router, v.retries
		seen.EndS += m.network.OneWayS(m.index, home)
	}
	if unserved := r.Outcome == record.Refused || r.Outcome == record.Failed; unserved && (r.visit != nil || m.outages > 0) {
		if next, found := m.nearest(r, home); found {
			m.travel(r, seen, next)
			return
		}
	}
	if r.visit == nil {
		m.clientDone(m.recorder, seen)
	} else {
		m.reportHome(seen)
	}
}

// reportHome is a function of its own so that only a guest's record is put on the heap.
func (m *member) reportHome(seen record.Request) {
	home := m.members[record.HomeOf(seen.ID)]
	m.pass(home.index, func(sink record.Sink) { home.clientDone(sink, seen) })
}

// nearest picks among the sites that the client may use and has not tried. Those equally near share the clients, a conversation at a time.
func (m *member) nearest(r *request, home int) (site int, found bool) {
	if r.CallersKey {
		return 0, false
	}
	var candidates []int
	leastS := math.Inf(1)
	for i, other := range m.plan.Sites {
		if i == home || !r.MayRunIn.Permits(m.plan.Sites[home].Location, other.Location) || slices.Contains(r.Sites, other.Name) {
			continue
		}
		switch oneWayS := m.network.OneWayS(home, i); cmp.Compare(oneWayS, leastS) {
		case -1:
			leastS, candidates = oneWayS, append(candidates[:0], i)
		case 0:
			candidates = append(candidates, i)
		}
	}
	if len(candidates) == 0 {
		return 0, false
	}
	draw := r.ID
	if r.arrival.Session != "" {
		draw = xxhash.Sum64String(r.arrival.Session)
	}
	return candidates[draw%uint64(len(candidates))], true
}

// travel sends a client, with all that it has seen so far, to another site's routers.
func (m *member) travel(r *request, seen record.Request, to int) {
	there, oneWayS := m.members[to], m.network.OneWayS(record.HomeOf(r.ID), to)
	arrival, model, inDoubt := r.arrival, r.model, r.search.InDoubt
	seen.Sites = append(slices.Clone(seen.Sites), m.plan.Sites[to].Name)
	m.port.Post(m.nowS, seen.EndS+oneWayS, to, func() {
		arrival.Router %= len(there.routers)
		guest := there.newRequest(arrival)
		guest.Request, guest.model, guest.search.InDoubt = seen, model, inDoubt
		guest.visit = &visit{sentS: seen.SentS, router: seen.Router, retries: seen.Retries}
		guest.Outcome, guest.Code, guest.Error, guest.Retries = "", 0, "", nil
		guest.SentS -= oneWayS // its times count from this, and so each includes the way back
		guest.connect()
	})
}
