package score

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// A lease is checked by setting what a site's status says that it granted against what its engines logged.

const (
	// Leases are charged with expected sizes, so true ones may come at leaseRateSlack times the granted rate.
	leaseRateSlack = 1.25
	// New requests may be newBurstS of that rate ahead of it, and all of them, with moved answers, wholeBurstS and the reserve.
	newBurstS, wholeBurstS = 8.0, 10.0
	// A granter lets moved answers take reserveSlack times their reserve, which refills in refillS.
	reserveSlack, refillS = 1.5, 200.0
	// refillShare of the granted rate is the part of leaseRateSlack that already allows for that refill.
	refillShare = 0.1
	// leastExcess requests are too few to tell from noise.
	leastExcess = 30
	// leaseTermS is how long a grant may still be in use after status last showed it.
	leaseTermS = 4
)

// volume counts requests, their prompt tokens that no cache held, and their answers' tokens.
type volume [3]float64

// volumes has one for each second of a run.
type volumes []volume

func (v *volumes) at(atS float64) *volume {
	second := max(int(atS), 0)
	*v = append(*v, make(volumes, max(second+1-len(*v), 0))...)
	return &(*v)[second]
}

// leaseName names the room that one site holds in a pool of another.
type leaseName struct {
	holder, granter string
	pool            larkspur.Pool
}

// leaseLog is what one site's history shows of a lease.
type leaseLog struct{ granted, reserve, newWork, allWork volumes }

type leaseLogs map[leaseName]*leaseLog

func (l leaseLogs) of(name leaseName) *leaseLog {
	if l[name] == nil {
		l[name] = &leaseLog{}
	}
	return l[name]
}

// noteGrants takes a status. Its grants are also taken to have stood since the last one, at sinceS.
func (l leaseLogs) noteGrants(granter string, status *record.Status, sinceS float64) {
	for _, peer := range status.Peers {
		for pool, grant := range peer.Granted {
			log := l.of(leaseName{peer.Site, granter, larkspur.PoolNamed(pool)})
			for atS := sinceS; atS <= status.AtS+leaseTermS; atS++ {
				log.granted.at(atS).raise(volume{grant.RequestsPerS, grant.PromptTokensPerS, grant.AnswerTokensPerS})
				log.reserve.at(atS).raise(volume{grant.ReserveRequests, grant.ReservePromptTokens, grant.ReserveAnswerTokens})
			}
		}
	}
}

// noteRuns takes a request's runs at sites that its client did not go to. The last site that it did go to has sent them.
func (l leaseLogs) noteRuns(home string, r *record.Request, runs []engineRun, faults *faults) {
	holder := cmp.Or(lastSite(r), home)
	for at, run := range runs {
		if run.Site == "" || slices.Contains(r.Sites, run.Site) {
			continue
		}
		name := leaseName{holder, run.Site, run.Pool}
		if !faults.overlap(faults.outages[""], r.SentS-rejoinS, run.startS-noticeSilenceS) { // its client had yet to leave
			name.holder = home
		}
		size := volume{1, float64(run.promptTokens - run.cachedTokens), float64(run.kvTokens - run.promptTokens)}
		l.of(name).allWork.at(run.startS).add(size)
		if at == 0 && len(r.Retries) == 0 {
			l.of(name).newWork.at(run.startS).add(size)
		}
	}
}

func (v *volume) add(other volume) {
	for at := range v {
		v[at] += other[at]
	}
}

func (v *volume) raise(least volume) {
	for at := range v {
		v[at] = max(v[at], least[at])
	}
}

func (v *volumes) add(others volumes) {
	for second, other := range others {
		v.at(float64(second)).add(other)
	}
}

// overrun returns the first second at whose end the work was over burstS ahead of the grant and its reserve, by all three measures.
// One alone would not show it, since short requests leave first.
func (v volumes) overrun(granted, reserve volumes, burstS float64) (second int, excess float64, found bool) {
	var ahead, most, mostKept volume
	for second, started := range v {
		over := true
		for at, perS := range granted.at(float64(second)) {
			kept := reserve.at(float64(second))[at]
			ahead[at] = max(ahead[at]+started[at]-leaseRateSlack*perS-max(kept/refillS-refillShare*perS, 0), 0)
			most[at], mostKept[at] = max(most[at], perS), max(mostKept[at], kept)
			if ahead[at] == 0 { // a burst is judged by the largest grant since it began
				most[at], mostKept[at] = 0, 0
			}
			over = over && ahead[at] > burstS*most[at]+reserveSlack*mostKept[at]
		}
		if over && ahead[0] > leastExcess {
			return second, ahead[0], true
		}
	}
	return 0, 0, false
}

// checkLeases requires that no site ran more of another's work than it had granted.
func (f *FleetReport) checkLeases(sites []*Scorer) {
	whole := leaseLogs{}
	for _, site := range sites {
		for name, log := range site.requests.leases {
			sum := whole.of(name)
			sum.granted.add(log.granted)
			sum.reserve.add(log.reserve)
			sum.newWork.add(log.newWork)
			sum.allWork.add(log.allWork)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(whole), func(a, b leaseName) int {
		return cmp.Or(cmp.Compare(a.granter, b.granter), cmp.Compare(a.holder, b.holder), cmp.Compare(a.pool, b.pool))
	}) {
		log := whole[name]
		second, excess, found := log.newWork.overrun(log.granted, nil, newBurstS)
		if !found {
			second, excess, found = log.allWork.overrun(log.granted, log.reserve, wholeBurstS)
		}
		if found {
			(*findings)(&f.Violations).add(OverLease, "by %d s, %s had run %.0f more %s requests of %s than its grant of %.1f a second covers",
				second+1, name.granter, excess, name.pool, name.holder, log.granted.at(float64(second))[0])
		}
	}
}
