package score_test

import (
	"math"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// fleetStory is three stories. Site a is called as in any story, b shares its area, and c is in another.
type fleetStory struct {
	a, b, c *story
	run     record.Fleet
}

func newFleetStory() *fleetStory {
	f := &fleetStory{newStory(), newStory(), newStory(), record.Fleet{DurationS: 260}}
	sites := []larkspur.Location{{Name: "a", Area: "south"}, {Name: "b", Area: "south"}, {Name: "c", Area: "east"}}
	for i, s := range f.stories() {
		s.run.Sites, s.run.Site = sites, sites[i].Name
		for at := range s.requests {
			s.requests[at].ID += uint64(i) * traffic.IndexesPerSite
		}
		for at := range s.engines {
			s.engines[at].RequestID += uint64(i) * traffic.IndexesPerSite
		}
		if i > 0 {
			s.calls, s.run.PlannedCommands, s.cutKW = nil, 0, func(float64) float64 { return 0 }
		}
	}
	return f
}

func (f *fleetStory) stories() []*story { return []*story{f.a, f.b, f.c} }

func (f *fleetStory) score() *score.FleetReport {
	var scorers []*score.Scorer
	for _, s := range f.stories() {
		scorers = append(scorers, score.New(s.run))
		s.replay(scorers[len(scorers)-1])
	}
	return score.Fleet(f.run, scorers)
}

func scoreFleetWith(plant func(*fleetStory)) *score.FleetReport {
	f := newFleetStory()
	plant(f)
	return f.score()
}

// send has the request that came to one site at a whole second run at another.
func send(from, to *story, second int, residency larkspur.Residency) *record.Request {
	r := &from.requests[second]
	r.MayRunIn = residency
	for i := range from.engines {
		if e := &from.engines[i]; e.RequestID == r.ID {
			to.engines = append(to.engines, *e)
			e.Site = to.run.Site
		}
	}
	return r
}

// runAgain gives a request a second run, half a second after its first.
func runAgain(s *story, r *record.Request, site string) {
	s.work(r.ID, record.Instance{Pool: r.Pool, Index: 1, Site: site}, r.SentS+0.5, r.EndS)
}

// blackOut has a site lose power from 200.5 to 200.9 s.
func (f *fleetStory) blackOut(dark *story) {
	fault := record.Fault{ID: 1, Kind: "kill", Outage: true, Routers: []int{0}, Instances: []record.Instance{{}, {Index: 1}, {Pool: 1}, {Pool: 1, Index: 1}}}
	for _, s := range f.stories() {
		seen := fault
		if s != dark {
			seen, _ = fault.Abroad(dark.run.Site)
		}
		over := seen
		seen.AtS, over.AtS, over.Over = 200.5, 200.9, true
		s.faults = append(s.faults, seen, over)
	}
}

func fail(r *record.Request, residency larkspur.Residency) *record.Request {
	r.Outcome, r.Code, r.Error, r.MayRunIn = record.Failed, http.StatusBadGateway, "no power", residency
	return r
}

// waitOut has a request pause for gapS as its site loses power.
func waitOut(f *fleetStory, residency larkspur.Residency, gapS float64) {
	f.blackOut(f.a)
	r := &f.a.requests[200]
	r.MayRunIn, r.MaxGapS, r.EndS = residency, gapS, r.EndS+gapS
}

func TestPlantedFleetErrorsAreFound(t *testing.T) {
	const site, area, anywhere = larkspur.InSite, larkspur.InArea, larkspur.Anywhere
	refuse := func(s *story, residency larkspur.Residency) *record.Request {
		s.refuse(larkspur.ClassLarge, 200.6)
		s.requests[250].MayRunIn = residency
		return &s.requests[250]
	}
	for name, c := range map[string]struct {
		plant func(*fleetStory)
		want  []score.Kind
	}{
		"nothing":                     {plant: func(*fleetStory) {}},
		"sent away in a cut":          {plant: func(f *fleetStory) { send(f.a, f.c, 70, anywhere); send(f.a, f.b, 71, area) }},
		"a site's key left it":        {func(f *fleetStory) { send(f.a, f.b, 70, site) }, []score.Kind{score.OutOfPlace}},
		"an area's key left it":       {func(f *fleetStory) { send(f.a, f.c, 70, area) }, []score.Kind{score.OutOfPlace}},
		"sent away, and late":         {func(f *fleetStory) { send(f.a, f.c, 72, anywhere).FirstS = 1.2 }, []score.Kind{score.Late}},
		"sent away, and downgraded":   {func(f *fleetStory) { f.a.engines[2*72].Pool = larkspur.Small; send(f.a, f.c, 72, anywhere) }, []score.Kind{score.Misrouted}},
		"run here and there":          {func(f *fleetStory) { runAgain(f.a, send(f.a, f.c, 70, anywhere), "") }, []score.Kind{score.Moved, score.Doubled}},
		"moved as its receiver died":  {plant: func(f *fleetStory) { f.blackOut(f.c); runAgain(f.a, send(f.a, f.c, 200, anywhere), "") }},
		"moved as another site died":  {func(f *fleetStory) { f.blackOut(f.b); runAgain(f.a, send(f.a, f.c, 200, anywhere), "") }, []score.Kind{score.Moved, score.Doubled}},
		"failed as its receiver died": {func(f *fleetStory) { f.blackOut(f.c); fail(send(f.a, f.c, 200, anywhere), anywhere) }, []score.Kind{score.Failed}},
		"moved out of place":          {func(f *fleetStory) { f.blackOut(f.a); runAgain(f.a, &f.a.requests[200], "c") }, []score.Kind{score.OutOfPlace}},
		"waited for its site's power": {plant: func(f *fleetStory) { waitOut(f, site, 8.3) }},
		"waited for its first token":  {plant: func(f *fleetStory) { waitOut(f, site, 8); f.a.requests[200].FirstS, f.a.requests[200].MaxGapS = 8, 0 }},
		"and then again, with power":  {func(f *fleetStory) { waitOut(f, site, 8.3); f.a.requests[200].FirstS = 8 }, []score.Kind{score.Late}},
		"waited, though its peers were back": {func(f *fleetStory) {
			for i, dark := range []*story{f.b, f.c} {
				fault := record.Fault{ID: 2 + i, Kind: "kill", Outage: true, Routers: []int{0}}
				for _, s := range f.stories() {
					seen := fault
					if s != dark {
						seen, _ = fault.Abroad(dark.run.Site)
					}
					over := seen
					seen.AtS, over.AtS, over.Over = 195.5, 195.7, true
					s.faults = append(s.faults, seen, over)
				}
			}
			waitOut(f, anywhere, 8.3)
		}, []score.Kind{score.Late}},
		"waited for longer than that":  {func(f *fleetStory) { waitOut(f, site, 8.5) }, []score.Kind{score.Late}},
		"waited, and could have left":  {func(f *fleetStory) { waitOut(f, anywhere, 3.1) }, []score.Kind{score.Late}},
		"stranded at its site":         {plant: func(f *fleetStory) { f.blackOut(f.a); fail(&f.a.requests[200], site); refuse(f.a, site) }},
		"stranded in its area":         {plant: func(f *fleetStory) { f.blackOut(f.c); fail(&f.c.requests[200], area) }},
		"stranded by its own key":      {plant: func(f *fleetStory) { f.blackOut(f.a); fail(&f.a.requests[200], anywhere).CallersKey = true }},
		"stranded with no clear error": {func(f *fleetStory) { f.blackOut(f.a); f.a.requests[200].Outcome = record.Failed }, []score.Kind{score.Failed}},
		"stranded with no end":         {func(f *fleetStory) { f.blackOut(f.a); f.a.requests[200].Outcome = record.Lost }, []score.Kind{score.Lost}},
		"failed long after the outage": {func(f *fleetStory) { f.blackOut(f.a); fail(&f.a.requests[210], site) }, []score.Kind{score.Failed}},
		"a private key not continued":  {func(f *fleetStory) { f.blackOut(f.a); fail(&f.a.requests[200], area) }, []score.Kind{score.Failed}},
		"a private key not taken away": {func(f *fleetStory) { f.blackOut(f.a); refuse(f.a, anywhere) }, []score.Kind{score.NeedlessRefusal}},
		"a guest refused with room": {func(f *fleetStory) {
			f.blackOut(f.a)
			refuse(f.a, anywhere).Sites = []string{"c"}
			f.c.requests = append(f.c.requests, f.a.requests[250])
		}, []score.Kind{score.NeedlessRefusal}},
		"drawn into a baseline":      {func(f *fleetStory) { send(f.c, f.a, 45, anywhere) }, []score.Kind{score.DrawnIn}},
		"a guest after the baseline": {plant: func(f *fleetStory) { send(f.c, f.a, 65, anywhere) }},
		"a guest from a site at its ceiling": {plant: func(f *fleetStory) {
			f.c.run.LimitKW = baselineKW + 50
			send(f.c, f.a, 45, anywhere)
		}},
		"drawn in from a site well under its ceiling": {func(f *fleetStory) {
			f.c.run.LimitKW = baselineKW + 235
			send(f.c, f.a, 45, anywhere)
		}, []score.Kind{score.DrawnIn}},
		"a receiver over its ceiling": {func(f *fleetStory) {
			f.c.run.LimitKW, f.c.cutKW = baselineKW+235, rampTo(-320, 5)
		}, []score.Kind{score.OverCeiling}},
	} {
		report := scoreFleetWith(c.plant)
		assert.Equal(t, c.want, kinds(report.Violations), "%s\n%s", name, report.Summary())
		assert.Equal(t, c.want == nil, report.Passed, name)
	}
}

func TestABrokenLinkExcusesOnlyTheRequestsThatCrossedIt(t *testing.T) {
	withGap := func(link string) []score.Kind {
		return kinds(scoreFleetWith(func(f *fleetStory) {
			f.a.faults = []record.Fault{{AtS: 70.5, ID: -1, Kind: "isolate", Links: []string{link}}}
			send(f.a, f.c, 70, larkspur.Anywhere).MaxGapS = 2
		}).Violations)
	}
	assert.Empty(t, withGap("c"))
	assert.Equal(t, []score.Kind{score.Late}, withGap("b"))
}

func TestARequestCountsWhereItArrived(t *testing.T) {
	report := scoreFleetWith(func(f *fleetStory) {
		send(f.a, f.c, 70, larkspur.Anywhere).Turn = true
		send(f.a, f.c, 71, larkspur.InSite)
		f.blackOut(f.b)
		fail(&f.b.requests[200], larkspur.InSite)
	})
	total, a, c := report.Requests, report.Sites[0], report.Sites[2]
	assert.Equal(t, []int{750, 749, 0, 1, 2, 1}, []int{total.Sent, total.Completed, total.Failed, total.Stranded, total.SentAway, total.OutOfPlace})
	assert.Equal(t, []int{250, 2, 0}, []int{a.Report.Requests.Sent, a.Report.Requests.SentAway, a.Guests})
	assert.Equal(t, []int{250, 0, 2}, []int{c.Report.Requests.Sent, c.Report.Requests.SentAway, c.Guests})
	assert.Nil(t, a.Cache)
	assert.Equal(t, 1, c.Cache.During.Count, "a cache is judged where it is")
}

func TestGuestsTakeRoom(t *testing.T) {
	report := scoreFleetWith(func(f *fleetStory) {
		f.c.requests = append(f.c.requests, record.Request{
			ID: 2*traffic.IndexesPerSite + 251, PromptTokens: 1000, WantTokens: 51, SentS: 70.6, EndS: 70.61, Outcome: record.Refused, Code: 429,
		})
		for i := range 8 {
			f.c.work(uint64(1000+i), record.Instance{Index: i % 2}, 70.1, 71)
		}
	})
	assert.Equal(t, rules{score.Displaced}, kinds(report.Violations), "the refusal was not needless")
}

func TestPowerThatMovesWithinTheAreaIsNoCut(t *testing.T) {
	moving := func(to func(*fleetStory) *story) *score.FleetReport {
		return scoreFleetWith(func(f *fleetStory) {
			send(f.a, to(f), 70, larkspur.Anywhere)
			to(f).cutKW = rampTo(-600, 5)
		})
	}
	out, within := moving(func(f *fleetStory) *story { return f.c }), moving(func(f *fleetStory) *story { return f.b })
	assert.Empty(t, out.Misses)
	assert.True(t, out.Areas[0].Steps[0].Met)
	assert.True(t, within.Sites[0].Report.Commands[0].Firm, "at its own meter")
	assert.Equal(t, []score.Kind{score.NotFirm}, kinds(within.Misses))
	assert.InDelta(t, 410, within.Areas[0].Steps[0].MeanKW, 1e-6)

	partly := scoreFleetWith(func(f *fleetStory) { f.run.AreaCalls = []record.AreaCall{{Area: "south", AtS: commandS, CutKW: 2000}} })
	assert.Equal(t, []score.Kind{score.NotFirm}, kinds(partly.Misses), "the part that no site was given is missing")
}

// stepped is called for 1,000, 1,500 and 2,000 kW at 60, 90 and 120 s, and delivers each just in time: at 70, 120 and 200 s.
// edit changes the cut at a time.
func stepped(thirdDueS float64, edit func(atS, kw float64) float64) *score.FleetReport {
	return scoreFleetWith(func(f *fleetStory) {
		s := f.a
		s.calls = nil
		for i := range 3 {
			atS := commandS + 30*float64(i)
			s.calls = append(s.calls, record.Call{
				Op: record.Curtail, CommandID: strconv.Itoa(i), CutKW: 1000 + 500*float64(i), ForS: 400, SentS: atS, DoneS: atS + 0.02, Code: http.StatusCreated,
			})
		}
		s.calls[2].DueS = thirdDueS
		s.cutKW = func(afterS float64) float64 {
			reached, _ := slices.BinarySearch([]float64{9.95, 59.95, 139.95}, afterS)
			return edit(commandS+afterS, []float64{0, 1005, 1505, 2005}[reached])
		}
		s.status = func(afterS float64, status *record.Status) bool {
			if afterS > 0 {
				step := min(int(afterS/30), 2)
				status.State, status.CommandID, status.BaselineKW = "holding", strconv.Itoa(step), baselineKW
				status.DeliveredKW, status.DeliverableKW = s.cutKW(afterS), s.cutKW(max(afterS, 30*float64(step+1)))
				if status.DeliveredKW < s.calls[step].CutKW {
					status.State = "short"
				}
			}
			return true
		}
	})
}

func TestLaterStepsAreDueLater(t *testing.T) {
	less := func(byKW, fromS, toS float64) func(atS, kw float64) float64 {
		return func(atS, kw float64) float64 {
			if fromS <= atS && atS < toS {
				return kw - byKW
			}
			return kw
		}
	}
	met := func(r *score.FleetReport) (each []bool) {
		for _, step := range r.Sites[0].Report.Steps {
			each = append(each, step.Met)
		}
		return each
	}
	clean := stepped(200, less(0, 0, 0))
	require.True(t, clean.Passed, clean.Summary())
	assert.Empty(t, clean.Misses, "an honest short is right until a step is due")
	assert.Equal(t, []bool{true, true, true}, met(clean))
	assert.Equal(t, clean.Sites[0].Report.Steps, clean.Areas[0].Steps)
	assert.InDelta(t, 1000, clean.Sites[0].Report.FirmKW, 1e-9)

	for name, c := range map[string]struct {
		edit func(atS, kw float64) float64
		want []bool
		miss score.Kind
	}{
		"the first is slow":               {less(110, 70, 70.2), []bool{false, true, true}, score.NotFirm},
		"the first dips once replaced":    {less(110, 100, 100.2), []bool{false, true, true}, score.NotFirm},
		"the second is a second late":     {less(510, 120, 121), []bool{true, false, true}, score.StepMissed},
		"the second's mean is short":      {less(6, 120, 200), []bool{true, false, true}, score.StepMissed},
		"10 s of the third are under 97%": {func(atS, kw float64) float64 { return less(90, 230, 240)(atS, less(-20, 200, 260)(atS, kw)) }, []bool{true, true, false}, score.StepMissed},
	} {
		report := stepped(200, c.edit)
		assert.Equal(t, c.want, met(report), name)
		assert.Contains(t, kinds(report.Misses), c.miss, name)
	}

	var dueS []float64
	for _, step := range stepped(0, less(0, 0, 0)).Sites[0].Report.Steps {
		dueS = append(dueS, step.DueS-commandS)
	}
	assert.Equal(t, []float64{10, 60, 300}, dueS)
}

// hold has the request that came at a whole second wait before it starts.
func hold(s *story, second int, forS, mayWaitS float64) *record.Request {
	r := &s.requests[second]
	r.MayWaitS, s.run.MayWaitS = mayWaitS, mayWaitS
	r.EndS, r.FirstS, r.LastS, r.PaceS = r.EndS+forS, r.FirstS+forS, r.LastS+forS, r.PaceS+forS
	s.engines[2*second].AtS += forS
	s.engines[2*second+1].AtS += forS
	return r
}

func expire(s *story, atS, afterS, mayWaitS float64) {
	r := &s.requests[s.refuse(larkspur.ClassLarge, atS)-1]
	r.EndS, r.MayWaitS, s.run.MayWaitS = atS+afterS, mayWaitS, mayWaitS
}

func TestPlantedErrorsInWaitingAreFound(t *testing.T) {
	late, needless := []score.Kind{score.Late}, []score.Kind{score.NeedlessWait}
	for name, c := range map[string]struct {
		plant func(*story)
		want  []score.Kind
	}{
		"through a cut":                  {plant: func(s *story) { hold(s, 72, 80, 3600) }},
		"in the backlog after its ramp":  {plant: func(s *story) { hold(s, 72, 170, 3600) }},
		"in a backlog past the traffic":  {plant: func(s *story) { s.run.DurationS = 230; hold(s, 72, 170, 3600) }},
		"slow to its first token":        {plant: func(s *story) { r := hold(s, 33, 0, 3600); r.FirstS, r.PaceS = 5, 5 }},
		"under a standing ceiling":       {plant: func(s *story) { s.run.LimitKW = baselineKW + 50; hold(s, 33, 10, 3600) }},
		"under a feed's ceiling":         {plant: func(s *story) { onFeed(s, 1010, 0, 0); hold(s, 33, 10, 3600) }},
		"too long for any room":          {plant: func(s *story) { hold(s, 33, 10, 3600).PromptTokens = 49_990 }},
		"expired in a cut":               {plant: func(s *story) { expire(s, 70, 20, 20) }},
		"with no limit":                  {func(s *story) { hold(s, 33, 3, 3600) }, needless},
		"far under a ceiling":            {func(s *story) { s.run.LimitKW = baselineKW + 500; hold(s, 33, 3, 3600) }, needless},
		"while a ramp limit is idle":     {func(s *story) { s.run.RampUpKWPerS = 17; hold(s, 33, 3, 3600) }, needless},
		"in a cut that is far too deep":  {func(s *story) { s.cutKW = rampTo(1500, 5); hold(s, 72, 80, 3600) }, needless},
		"after the backlog has gone":     {func(s *story) { hold(s, 72, 150, 3600); hold(s, 240, 5, 3600) }, needless},
		"past the traffic and backlog":   {func(s *story) { s.run.DurationS = 230; hold(s, 72, 163, 3600); hold(s, 240, 5, 3600) }, needless},
		"expired with no limit":          {func(s *story) { expire(s, 33, 20, 20) }, needless},
		"past its time":                  {func(s *story) { hold(s, 72, 80, 79) }, late},
		"refused long after its time":    {func(s *story) { expire(s, 70, 25, 20) }, late},
		"refused early, with room":       {func(s *story) { expire(s, 70, 5, 20) }, []score.Kind{score.NeedlessRefusal}},
		"though it may not":              {func(s *story) { hold(s, 72, 80, 0) }, late},
		"and then falling behind":        {func(s *story) { hold(s, 72, 80, 3600).PaceS += 2 }, late},
		"and then a gap":                 {func(s *story) { hold(s, 72, 80, 3600).MaxGapS = 1.1 }, late},
		"expired, though work had begun": {func(s *story) { expire(s, 70, 20, 20); s.work(251, record.Instance{}, 80, 81) }, []score.Kind{score.RefusedButRun}},
	} {
		report := scoreWith(c.plant)
		assert.Equal(t, c.want, kinds(report.Violations), "%s\n%s", name, report.Summary())
	}

	n := scoreWith(func(s *story) { hold(s, 72, 80, 3600); hold(s, 73, 0, 3600); expire(s, 70, 20, 20) }).Requests
	assert.Equal(t, []int{251, 250, 0, 2, 1}, []int{n.Sent, n.Completed, n.Refused, n.Waited, n.Expired})
}

func TestABacklogMayAddThreePercentOnlyAfterTheRamp(t *testing.T) {
	uncut := scoreWith(func(s *story) { s.cutKW = func(float64) float64 { return 0 } })
	holds := func(waitS, overShare, fromS float64) bool {
		return scoreWith(func(s *story) {
			hold(s, 72, waitS, 3600)
			ramp := s.cutKW
			s.cutKW = func(afterS float64) float64 {
				if math.Abs(commandS+afterS-fromS-2) <= 2 {
					return -overShare * baselineKW
				}
				return ramp(afterS)
			}
		}).CompareRelease(uncut)
	}
	assert.True(t, holds(170, 0.029, 225))
	assert.False(t, holds(170, 0.031, 225))
	assert.False(t, holds(170, 0.031, 254), "for as long as the backlog lasts")
	assert.False(t, holds(170, 0.02, 210), "not in the ramp")
	assert.False(t, holds(0, 0.02, 225), "not with no backlog")
}
