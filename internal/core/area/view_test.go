package area_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestASiteWithNoPartCountsAgainstACeilingByItsPower(t *testing.T) {
	sites := []area.Site{site("a", 1000, 100), silent(site("b", 1000, 100))}
	call := command.Command{Request: ceiling(2100), Outcome: command.Active, Parts: area.Divide(ceiling(2100), sites, nil)}
	sites[0].Summary.Parts = map[string]area.Progress{"area:a:call": {Outcome: command.Released}}
	sites[0].Summary.PowerKW, sites[1].Summary.PowerKW = 1300, 1100
	standing := area.Judge(call, "a", sites, nil)
	assert.InDelta(t, 300, standing.ShortfallKW, 0.01)
	assert.InDelta(t, 300, standing.TargetKW-standing.DeliveredKW, 0.01)
}

func TestAPartThatShedsAheadOfAStartedCallIsShort(t *testing.T) {
	sites := []area.Site{site("a", 1000, 100)}
	call := command.Command{Request: cut(100), Outcome: command.Active, Parts: area.Divide(cut(100), sites, nil)}
	sites[0].Summary.Parts = map[string]area.Progress{"area:a:call": {Outcome: command.Active, AgeS: -40, HeldKW: 100, TargetKW: 100, DeliveredKW: 30}}
	assert.InDelta(t, 70, area.Judge(call, "a", sites, nil).ShortfallKW, 0.01)
}

func TestAPartBesideADeeperCutDeliversOnlyWhatIsProven(t *testing.T) {
	a := callArea(t, cut(300), false)
	a.pass(2)
	status := planner.Status{CommandID: "own", PowerKW: baselineKW - 400}
	deliveredKW := func() float64 {
		return area.Summarize(&status, &a.sites[1].State, a.now).Parts["area:0:call"].DeliveredKW
	}
	assert.Zero(t, deliveredKW())
	status.DeliveredKWByCommand = map[string]float64{"area:0:call": 7}
	assert.InDelta(t, 7, deliveredKW(), 0)
}
