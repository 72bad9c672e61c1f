package area_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

const baselineKW = 1000

// member is a site that delivers at once as much of its part as it can.
type member struct {
	command.State
	known                   area.Site
	canKW, offerKW, aloneKW float64
	silent                  bool
	cover                   area.Cover
}

// calledArea is three sites, of which the first has taken a call.
type calledArea struct {
	t     *testing.T
	now   time.Time
	sites []*member
	watch area.Watch
}

func callArea(t *testing.T, request command.Request, silentAtCall bool) *calledArea {
	a := &calledArea{t: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	for i := range 3 {
		a.sites = append(a.sites, &member{known: area.Site{Name: fmt.Sprint(i)}, canKW: 200, offerKW: 200, aloneKW: 40})
	}
	a.ask()
	a.sites[2].silent, request.Area, request.ForS = silentAtCall, "south", 7200
	a.apply(0, command.Entry{Submit: &request, Parts: area.Divide(request, a.ask(), nil)})
	return a
}

func (a *calledArea) apply(site int, e command.Entry) {
	e.At, e.ClockScale, e.Baseline = a.now, 1, command.Baseline{KW: baselineKW, Measured: true}
	_, err := a.sites[site].Apply(e)
	require.NoError(a.t, err)
}

func (a *calledArea) ask() (sites []area.Site) {
	for _, m := range a.sites {
		if m.known.Trouble = "it does not answer"; !m.silent {
			status := planner.Status{BaselineKW: baselineKW, AvailableKW: m.offerKW}
			status.AvailableAloneKW = m.aloneKW
			if c, found := m.Current(a.now); found {
				status.CommandID, status.TargetKW, status.DeliveredKW = c.ID, c.TargetKW(), min(c.TargetKW(), m.canKW)
				if status.ShortfallKW = c.TargetKW() - m.canKW; status.ShortfallKW > 0 {
					status.State = planner.Short
				}
			}
			m.known.Summary, m.known.Trouble = new(area.Summarize(&status, &m.State, a.now)), ""
		}
		sites = append(sites, m.known)
	}
	return sites
}

func (a *calledArea) call() command.Command { return a.sites[0].AreaCommands[0] }

// review has each site that is not silent ask the others, one after another.
func (a *calledArea) review() {
	for at, m := range a.sites {
		if m.silent {
			continue
		}
		for _, entry := range m.cover.Review(m.known.Name, area.Covered(&m.State, m.known.Name), a.ask(), a.now) {
			a.apply(at, entry)
		}
	}
	if a.sites[0].silent {
		return
	}
	for _, change := range a.watch.Review("0", a.sites[0].AreaCommands, a.ask(), a.now) {
		a.apply(0, command.Entry{Redivide: &change})
		a.apply(0, command.Entry{Redivide: &change}) // as from a leader that did not hear of the first
	}
}

// pass lets time go by, and returns the cut that each site then has in force.
func (a *calledArea) pass(seconds int) (cutsKW []float64) {
	for range seconds / area.WatchS {
		for _, d := range a.sites[0].Owed(a.now) {
			if to := int(d.Site[0] - '0'); !a.sites[to].silent && !a.sites[0].silent {
				entry, err := d.Entry("0", "south")
				require.NoError(a.t, err)
				if entry.At, entry.ClockScale = a.now, 1; errors.Is(a.sites[to].CheckPart(entry), command.ErrConflict) {
					continue // The site has covered with that revision. The next review gives a higher one.
				}
				a.apply(to, entry)
				a.apply(0, command.Entry{Ack: new(d.Ack())})
			}
		}
		a.now = a.now.Add(area.WatchS * time.Second)
		a.review()
	}
	for _, m := range a.sites {
		cutKW := 0.0
		if held, _ := m.HeldPart("0", "call"); held.Open() {
			cutKW = held.TargetKW()
		}
		cutsKW = append(cutsKW, cutKW)
	}
	return cutsKW
}

func TestAShortfallIsTakenUpOnceAndGivenBackInSteps(t *testing.T) {
	for _, request := range []command.Request{cut(300), ceiling(2700)} {
		a := callArea(t, request, false)
		a.pass(30)
		a.sites[2].canKW = 40
		a.pass(2)
		a.sites[2].canKW = 200
		assert.InDeltaSlice(t, []float64{100, 100, 100}, a.pass(20), 0.01, "a passing shortfall moves nothing")
		a.sites[2].canKW, a.sites[2].offerKW = 40, 40
		assert.InDeltaSlice(t, []float64{131.5, 131.5, 37}, a.pass(10), 0.01)
		a.pass(600)
		assert.Equal(t, 1, a.call().Redivisions)
		a.sites[2].canKW, a.sites[2].offerKW = 200, 200
		if request.CutKW != nil {
			assert.InDeltaSlice(t, []float64{124, 124, 52}, a.pass(10), 0.01)
			assert.InDeltaSlice(t, []float64{109, 109, 82}, a.pass(600), 0.01)
		}
	}
}

func TestNoSiteIsGivenMoreThanItOffers(t *testing.T) {
	a := callArea(t, cut(540), false)
	a.sites[2].canKW, a.sites[2].offerKW = 40, 40
	assert.InDeltaSlice(t, []float64{194, 194, 152}, a.pass(600), 0.01)
	assert.Equal(t, 1, a.call().Redivisions)
	assert.InDelta(t, 112, area.Judge(a.call(), "0", a.ask(), nil).ShortfallKW, 0.01)
}

func TestASilentSiteKeepsMostOfWhatItCanCutAloneAndAllOfItsCeiling(t *testing.T) {
	for wantKW, request := range map[float64]command.Request{134: cut(300), 100: ceiling(2700)} {
		a := callArea(t, request, false)
		a.pass(30)
		a.sites[2].silent = true
		assert.InDeltaSlice(t, []float64{wantKW, wantKW, 100}, a.pass(600), 0.01)
		assert.InDelta(t, 300-2*wantKW, area.Judge(a.call(), "0", a.ask(), nil).ShortfallKW, 0.01)
	}
}

func TestASiteThatMissedTheCallTakesItsShareLater(t *testing.T) {
	a := callArea(t, cut(300), true)
	assert.InDeltaSlice(t, []float64{150, 150, 0}, a.pass(20), 0.01)
	a.sites[2].silent = false
	assert.InDelta(t, 85, a.pass(200)[2], 10)
}

func TestAPartThatItsOwnOperatorReleasesGoesToTheOthers(t *testing.T) {
	a := callArea(t, cut(300), false)
	a.pass(30)
	a.apply(2, command.Entry{By: "operator", Release: new("area:0:call")})
	assert.InDeltaSlice(t, []float64{150, 150, 0}, a.pass(600), 0.01)
}

func TestAnOldCopyAtEitherEndIsPutRight(t *testing.T) {
	a := callArea(t, cut(300), false)
	a.pass(30)
	a.sites[2].State = command.State{}
	assert.InDeltaSlice(t, []float64{100, 100, 100}, a.pass(4), 0.01)

	old := a.call()
	a.sites[2].canKW = 40
	require.InDelta(t, 37, a.pass(30)[2], 0.01)
	a.sites[0].AreaCommands[0], a.sites[2].canKW = old, 200
	assert.InDeltaSlice(t, []float64{100, 100, 100}, a.pass(4), 0.01)
}

func TestThePartsInForceNeverAddUpToLessThanTheCall(t *testing.T) {
	redivisions := 0
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 0))
		request := []command.Request{cut(300), ceiling(2700)}[seed%2]
		a := callArea(t, request, false)
		a.pass(2)
		for range 200 {
			switch m := a.sites[dice.IntN(3)]; dice.IntN(10) {
			case 0:
				m.silent = !m.silent
			case 1:
				m.canKW = 250 * dice.Float64()
				m.offerKW = m.canKW * (0.8 + 0.4*dice.Float64())
			case 2:
				a.watch = area.Watch{} // a new leader
			}
			cutsKW, parts := a.pass(2), a.call().Parts
			require.GreaterOrEqual(t, cutsKW[0]+cutsKW[1]+cutsKW[2], 299.99, "seed %d", seed)
			require.InDelta(t, request.SizeKW(), parts[0].KW+parts[1].KW+parts[2].KW, 0.01)
		}
		redivisions += a.call().Redivisions
	}
	assert.Greater(t, redivisions, 200)
}

func TestSitesCoverForASilentGiverUntilItCutsItsOwnPartAgain(t *testing.T) {
	a := callArea(t, cut(300), false)
	a.pass(30)
	giver := a.sites[0]
	giver.silent = true
	assert.InDeltaSlice(t, []float64{100, 100, 100}, a.pass(2), 0.01, "an election moves nothing")
	cutsKW := a.pass(6)
	assert.InDelta(t, 268, cutsKW[1]+cutsKW[2], 5)
	cutsKW = a.pass(600)
	assert.InDelta(t, 268, cutsKW[1]+cutsKW[2], 4, "nothing is covered twice")

	giver.silent, giver.canKW = false, giver.aloneKW
	assert.Equal(t, cutsKW, a.pass(20))
	giver.canKW = 200
	assert.InDeltaSlice(t, []float64{100, 100, 100}, a.pass(4), 0.01)
}

func TestNoSiteCoversForAGiverThatItCouldNeverAsk(t *testing.T) {
	a := callArea(t, cut(300), false)
	a.pass(30)
	a.sites[0].silent, a.sites[0].known.Summary = true, nil
	assert.InDeltaSlice(t, []float64{100, 100, 100}, a.pass(30), 0.01)
}

func TestNoSiteCoversUnderACeiling(t *testing.T) {
	a := callArea(t, ceiling(2700), false)
	a.pass(30)
	a.sites[0].silent = true
	assert.InDeltaSlice(t, []float64{100, 100, 100}, a.pass(30), 0.01)
}
