package score

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// trip is one of this site's requests at work in another, with no command or fault here to explain it.
type trip struct {
	demand
	id                  uint64
	site                string
	sentS, startS, endS float64
}

// checkPlace requires every run to be at a site that the request's key allows.
func (q *requests) checkPlace(r *record.Request, runs []engineRun) {
	first := slices.IndexFunc(runs, func(run engineRun) bool { return run.Site != "" })
	if first < 0 {
		return
	}
	q.counts.SentAway++
	if at := slices.IndexFunc(runs, func(run engineRun) bool { return !q.mayRunAt(r, run.Site) }); at >= 0 {
		q.counts.OutOfPlace++
		q.found.add(OutOfPlace, "request %d has may_run_in: %s, but ran at %s at %.2f s", r.ID, r.MayRunIn, runs[at].Site, runs[at].startS)
	}
	if first == 0 && q.orders.inForce(r.SentS) == nil && !q.faults.onRouters(r) {
		q.trips = append(q.trips, trip{demandOf(r), r.ID, runs[0].Site, r.SentS, runs[0].startS, r.EndS})
	}
}

func (q *requests) mayRunAt(r *record.Request, site string) bool {
	return r.MayRunIn.Permits(q.run.Here(), q.run.Located(site))
}

// needlessTrips returns those of requests that could have run at this site, within every limit, when they came.
func (q *requests) needlessTrips(slack *slack) []trip {
	return slices.DeleteFunc(q.trips, func(t trip) bool {
		_, could := slack.couldRun(t.demand, t.sentS-1, t.sentS+1)
		return !could
	})
}

// boundToSite reports whether a request had no other site to go to between two times.
func (q *requests) boundToSite(r *record.Request, fromS, toS float64) bool {
	return r.CallersKey || !slices.ContainsFunc(q.run.Sites, func(site larkspur.Location) bool {
		return site.Name != q.run.Site && q.mayRunAt(r, site.Name) && !q.faults.overlap(q.faults.outages[site.Name], fromS-rejoinS, toS)
	})
}

// darkS is how long a request had to wait for its site's power and its instances' return, for its first token and for a later one.
// Both are 0 if it could have left.
func (q *requests) darkS(r *record.Request) (firstS, gapS float64) {
	for _, index := range q.faults.outages[""] {
		span := &q.faults.fired[index]
		fromS, toS := max(span.AtS, r.SentS), float64(span.OverS)
		switch waitS := toS - fromS + rejoinS; {
		case !span.overlaps(r.SentS, r.EndS) || toS > r.EndS || !q.boundToSite(r, toS, toS):
		case r.SentS+r.FirstS > toS:
			firstS = max(firstS, waitS)
		default:
			gapS = max(gapS, waitS)
		}
	}
	return firstS, gapS
}

// checkOutage reports whether a request ended in an error only because its site lost power, and it could go nowhere else.
// One that could go elsewhere must have been taken there.
func (q *requests) checkOutage(r *record.Request) (stranded bool) {
	if r.Outcome != record.Refused && r.Outcome != record.Failed || !q.faults.inOutage("", r) {
		return false
	}
	if q.boundToSite(r, r.SentS, r.EndS) {
		if r.Code == 0 && r.Error == "" {
			q.found.add(Failed, "request %d ended at %.2f s, while its site had no power, with no clear error", r.ID, r.EndS)
		}
		return true
	}
	if r.Outcome == record.Refused && len(r.Sites) == 0 && q.faults.onLastRouter(r) {
		q.found.add(NeedlessRefusal, "request %d got %d at %.2f s, while its site had no power, and was taken to no other", r.ID, r.Code, r.EndS)
		q.counts.RefusedNeedlessly++
	}
	return false
}
