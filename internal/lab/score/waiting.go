package score

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const (
	// waitedFromS is how long a request that may wait must go unstarted to count as having waited. Placing one takes far less.
	waitedFromS = 0.25
	// A wait has run out if its refusal comes within expirySlackS of its end, and within expirySlackShare of its length.
	expirySlackS, expirySlackShare = 1, 0.1
)

// wait is the time that a request spent unstarted.
type wait struct {
	demand
	id         uint64
	fromS, toS float64
	// site is set if it waited at another, to which its client had gone.
	site string
}

// waitedS is how long a request that may wait went before its first start or, if it had none, its end.
func waitedS(r *record.Request, runs []engineRun) float64 {
	switch {
	case r.MayWaitS == 0:
		return 0
	case len(runs) > 0:
		return runs[0].startS - r.SentS
	default:
		return r.EndS - r.SentS
	}
}

func expired(r *record.Request) bool {
	return r.Outcome == record.Refused && r.MayWaitS > 0 && r.EndS-r.SentS >= r.MayWaitS-min(expirySlackS, expirySlackShare*r.MayWaitS)
}

// noteWait counts a wait, and keeps it until the run's limits are known.
func (q *requests) noteWait(r *record.Request, runs []engineRun) {
	forS := waitedS(r, runs)
	if forS <= waitedFromS {
		return
	}
	q.counts.Waited++
	q.counts.LongestWaitS, q.counts.LastWaitEndS = max(q.counts.LongestWaitS, forS), max(q.counts.LastWaitEndS, r.SentS+forS)
	if !q.faults.onRouters(r) {
		q.waits = append(q.waits, wait{demandOf(r), r.ID, r.SentS, r.SentS + forS, lastSite(r)})
	}
}

// overdueS is by how much a request that may wait was started, or refused, after its time.
func (q *requests) overdueS(r *record.Request, runs []engineRun) float64 {
	if r.MayWaitS == 0 {
		return 0
	}
	allowedS := max(r.MayWaitS, q.run.Targets[r.Class].FirstTokenS(r.PromptTokens))
	if len(runs) == 0 {
		allowedS += expirySlackS
	}
	return waitedS(r, runs) - allowedS
}

// backlog marks the seconds in which any request waited.
func (q *requests) backlog() seconds {
	marked := make(seconds, int(max(q.run.DurationS, q.counts.LastWaitEndS))+1) // a backlog can outlast the traffic
	untilS := make([]float64, len(marked))                                      // the latest end of the waits that began in each second
	for _, w := range q.waitsAt("") {
		second := min(max(int(w.fromS), 0), len(marked)-1)
		untilS[second] = max(untilS[second], w.toS)
	}
	latestS := math.Inf(-1)
	for second := range marked {
		latestS = max(latestS, untilS[second])
		marked[second] = latestS > float64(second)
	}
	return marked
}

// lastSite is the other site to which a request's client last went, if any.
func lastSite(r *record.Request) string {
	if len(r.Sites) == 0 {
		return ""
	}
	return r.Sites[len(r.Sites)-1]
}

func (q *requests) waitsAt(site string) []wait {
	return slices.DeleteFunc(slices.Clone(q.waits), func(w wait) bool { return w.site != site })
}

// checkWaits requires that no request waited at the site through two seconds in which it could have run there.
func (s *slack) checkWaits(waits []wait, found *findings) {
	for _, w := range waits {
		if second, could := s.couldRun(w.demand, w.fromS+waitedFromS, w.toS); could {
			found.add(NeedlessWait, "%s request %d waited from %.2f to %.2f s, but could have run within every limit at %d s",
				w.class, w.id, w.fromS, w.toS, second)
		}
	}
}
