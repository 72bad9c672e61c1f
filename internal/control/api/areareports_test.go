package api_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/control/settlement"
)

// timedHistory has true clocks, and so knows when each call ended.
type timedHistory struct {
	*history
	endedAt map[string]time.Time
	// ran has, by site and full name, the parts that were seen in force.
	ran map[[2]string]bool
}

// Each episode gives a call, and ends it or leaves it in a way of its own. The seed picks their order, sites and times.
func TestEachSiteSettlesWhatWasAcknowledged(t *testing.T) {
	for seed := range (*fleetSeeds + 2) / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := timedHistory{newHistory(t, seed), map[string]time.Time{}, map[[2]string]bool{}}
				episodes := []func(name string){h.releaseInAPartition, h.declineAndRelease, h.loseAPart, h.loseAReplacement, h.cancelAReplacement, h.upgrade}
				for i, episode := range h.dice.Perm(len(episodes)) {
					episodes[episode](h.give(h.sites[h.dice.IntN(3)], fmt.Sprint("call-", i), "", 3600))
					h.pass(0)
					h.endFaults()
					h.pass(3)
				}
				time.Sleep(30 * time.Second)
				h.checkHoldings()
				if before := h.checkReports(); seed%10 == 0 {
					h.sites[1+h.dice.IntN(2)].RetireCommands()
					assert.Equal(t, before, h.checkReports())
				}
			})
		})
	}
}

func TestAReportMissesASiteThatLostItsPartByGoingBackTo060(t *testing.T) {
	for name, c := range map[string]struct {
		cutOff, declines, runs060, recovered bool
		missing                              []string
	}{
		"it lost its part":           {runs060: true, recovered: true, missing: []string{"south-3"}},
		"it kept its part":           {runs060: true},
		"it never took its part":     {runs060: true, cutOff: true},
		"it shows that it never ran": {declines: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := timedHistory{history: newHistory(t, 0)}
				giver, other := h.sites[1], h.backedUp
				time.Sleep(10 * time.Second)
				other.CutOff.Store(c.cutOff)
				call := h.give(giver, "peak", "", 5)
				if time.Sleep(3 * time.Second); c.declines {
					_, err := other.Operator().Release(t.Context(), held(other)[call][0].ID)
					require.NoError(t, err)
				}
				time.Sleep(30 * time.Second)
				if other.NotUpgraded.Store(c.runs060); c.recovered {
					h.recoverSite()
				}
				h.endFaults()
				time.Sleep(30 * time.Second)

				document, err := giver.Operator().Report(t.Context(), call, settlement.Input{})
				require.NoError(t, err)
				report := document.(*settlement.AreaReport)
				require.Len(t, report.Sites, 3)
				assert.ElementsMatch(t, c.missing, report.Missing)
				assert.Equal(t, c.missing == nil, report.Final)
			})
		})
	}
}

// give schedules a call for 8 s from now, and returns its full name.
func (h timedHistory) give(at *apitest.Site, id, replaces string, forS float64) string {
	request := cut(id, float64(300+h.dice.IntN(1000)), forS)
	request.Area, request.Alongside, request.ReleaseS = "south", true, new(1.0)
	request.Replaces, request.StartAt = replaces, time.Now().Add(8*time.Second)
	result, err := at.Operator().Curtail(h.t.Context(), request)
	require.NoError(h.t, err)
	h.calls[id+"@"+at.Site] = givenCall{result.Command, at}
	return id + "@" + at.Site
}

// pass lets a few seconds more than leastS go by, and notes what is then in force.
func (h timedHistory) pass(leastS int) {
	time.Sleep(time.Duration(1000*leastS+1000+h.dice.IntN(8000)) * time.Millisecond)
	for _, s := range h.sites {
		for name, parts := range held(s) {
			if parts[0].Started() {
				h.ran[[2]string{s.Site, name}] = true
			}
		}
	}
}

// inArea picks a site of the area that keeps its record.
func (h timedHistory) inArea() *apitest.Site { return h.sites[1+h.dice.IntN(2)] }

func (h timedHistory) end(name string) {
	h.endedAt[name] = time.Now()
	h.release([]*apitest.Site{h.inArea(), h.calls[name].giver}[h.dice.IntN(2)], name)
}

func (h timedHistory) releaseInAPartition(name string) {
	h.pass(8)
	h.sites[h.dice.IntN(4)].CutOff.Store(true)
	h.pass(0)
	h.end(name)
}

func (h timedHistory) declineAndRelease(name string) {
	h.pass(8)
	s := h.inArea()
	_, err := s.Operator().Release(h.t.Context(), held(s)[name][0].ID)
	require.NoError(h.t, err)
	h.declined[[2]string{s.Site, name}] = true
	if h.pass(5); h.dice.IntN(4) > 0 {
		h.end(name)
	}
}

func (h timedHistory) loseAPart(name string) {
	recoverSite := h.backedUp.BackUp()
	h.pass(10)
	h.end(name)
	h.pass(0)
	recoverSite()
}

func (h timedHistory) loseAReplacement(name string) {
	h.pass(8)
	call := h.calls[name]
	recoverGiver := call.giver.BackUp()
	next := h.give(call.giver, "after-"+call.ID, call.ID, 5)
	h.ended[name], h.endedAt[name] = true, h.calls[next].Start
	delete(h.calls, next)
	call.giver.CutOff.Store(h.dice.IntN(2) == 0)
	h.pass(13)
	recoverGiver()
}

func (h timedHistory) cancelAReplacement(name string) {
	h.pass(8)
	call, at := h.calls[name], h.inArea()
	next := h.give(call.giver, "after-"+call.ID, call.ID, []float64{3, 3600}[h.dice.IntN(2)])
	[]*apitest.Site{at, call.giver}[h.dice.IntN(2)].CutOff.Store(true)
	h.release(at, next)
	h.pass(8)
}

func (h timedHistory) upgrade(name string) {
	h.pass(8)
	call := h.calls[name]
	call.giver.NotUpgraded.Store(true)
	next := h.give(call.giver, "after-"+call.ID, call.ID, 3600)
	call.giver.NotUpgraded.Store(false)
	time.Sleep(5 * time.Second)
	call.giver.CutOff.Store(true)
	h.pass(3)
	h.endedAt[name] = h.calls[next].Start
	for _, s := range h.sites {
		assert.NotContains(h.t, held(s), name, "%s needs the giver of %s", s.Site, next)
	}
}

// checkReports returns how many revisions each site's report of each ended call has.
func (h timedHistory) checkReports() map[[2]string]int {
	revisions := map[[2]string]int{}
	for name, end := range h.endedAt {
		for _, at := range []*apitest.Site{h.calls[name].giver, h.sites[1], h.sites[2]} {
			document, err := at.Operator().Report(h.t.Context(), name, settlement.Input{})
			if !assert.NoError(h.t, err, "%s at %s", name, at.Site) {
				continue
			}
			report := document.(*settlement.AreaReport)
			assert.InDelta(h.t, end.Sub(h.calls[name].Start).Seconds(), report.HeldS, 1, "the hold of %s at %s", name, at.Site)
			for _, site := range report.Sites {
				revisions[[2]string{at.Site, name}] += len(site.Parts)
				if report.Final && h.ran[[2]string{site.Site, name}] {
					assert.NotNil(h.t, site.DeliveredKWh, "%s is final at %s without %s", name, at.Site, site.Site)
				}
			}
		}
	}
	return revisions
}
