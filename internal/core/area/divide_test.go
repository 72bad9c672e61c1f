package area_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

func site(name string, baselineKW, offerKW float64) area.Site {
	return area.Site{Name: name, Summary: &area.Summary{BaselineKW: baselineKW, AvailableKW: offerKW}}
}

func silent(s area.Site) area.Site {
	s.Trouble = "it does not answer"
	return s
}

func cut(kw float64) command.Request     { return command.Request{ID: "call", CutKW: &kw} }
func ceiling(kw float64) command.Request { return command.Request{ID: "call", LimitKW: &kw} }

func sizesKW(parts []command.Part) (sizes []float64) {
	for _, part := range parts {
		sizes = append(sizes, part.KW)
	}
	return sizes
}

func TestDivision(t *testing.T) {
	a, b, never := site("a", 1000, 300), site("b", 3000, 100), silent(area.Site{Name: "c"})
	deep := site("a", 1000, 300)
	deep.Summary.AvailableWithNoticeKW = 600
	for name, test := range map[string]struct {
		request command.Request
		sites   []area.Site
		wantKW  []float64
	}{
		"a cut goes by offers, not sizes":            {cut(200), []area.Site{a, b}, []float64{150, 50}},
		"deeper it goes by how deep each can go":     {cut(600), []area.Site{deep, b}, []float64{500, 100}},
		"past that it goes by what is left":          {cut(760), []area.Site{a, b}, []float64{370, 390}},
		"a silent site is not relied on":             {cut(200), []area.Site{a, silent(b)}, []float64{200, 0}},
		"unless the others' offers fall short":       {cut(350), []area.Site{a, silent(b)}, []float64{300, 50}},
		"a ceiling takes its cut by offers":          {ceiling(3800), []area.Site{a, b}, []float64{850, 2950}},
		"room under a ceiling goes by size":          {ceiling(4400), []area.Site{a, b}, []float64{1100, 3300}},
		"a silent site keeps its room":               {ceiling(3800), []area.Site{a, silent(b)}, []float64{800, 3000}},
		"one never heard is taken to be like others": {ceiling(5800), []area.Site{a, b, never}, []float64{850, 2950, 2000}},
		"with no figures a cut is equal":             {cut(500), []area.Site{never, silent(area.Site{Name: "d"})}, []float64{250, 250}},
		"and so is a ceiling":                        {ceiling(500), []area.Site{never, silent(area.Site{Name: "d"})}, []float64{250, 250}},
	} {
		assert.InDeltaSlice(t, test.wantKW, sizesKW(area.Divide(test.request, test.sites, nil)), 0.01, name)
	}
}

func TestPartsAddUpAndMoveOneWay(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	draw := func(count int) (sites []area.Site) {
		for i := range count {
			s := site(fmt.Sprint("s", i), 1+9000*dice.Float64(), 3000*dice.Float64())
			switch dice.IntN(5) {
			case 0:
				s = silent(s)
			case 1:
				s = silent(area.Site{Name: s.Name})
			}
			sites = append(sites, s)
		}
		return sites
	}
	for range 5000 {
		count, kind := 1+dice.IntN(5), []func(float64) command.Request{cut, ceiling}[dice.IntN(2)]
		firstKW, secondKW := 1+30000*dice.Float64(), 1+30000*dice.Float64()
		first := area.Divide(kind(firstKW), draw(count), nil)
		second := area.Divide(kind(secondKW), draw(count), first)
		sumKW, shares := 0.0, 0.0
		for i, part := range second {
			sumKW, shares = sumKW+part.KW, shares+part.RampShare
			require.GreaterOrEqual(t, math.Copysign(1, secondKW-firstKW)*(part.KW-first[i].KW), -0.01, "%v\n%v", first, second)
		}
		require.InDelta(t, secondKW, sumKW, 0.01, "%v\n%v", first, second)
		require.InDelta(t, 1, shares, 1e-9)
	}
}

func TestOnlyWhatASiteConfirmsIsDelivered(t *testing.T) {
	sites := []area.Site{site("a", 1000, 100), site("b", 1000, 100), site("c", 1000, 100), site("d", 1000, 100)}
	call := command.Command{Request: cut(400), Outcome: command.Active, Parts: area.Divide(cut(400), sites, nil)}
	holding := map[string]area.Progress{"area:a:call": {Outcome: command.Active, HeldKW: 100, TargetKW: 100, DeliveredKW: 103}}
	sites[0].Summary.Parts, sites[1].Summary.Parts = holding, holding
	sites[1] = silent(sites[1])
	sites[2].Summary.Parts = map[string]area.Progress{"area:a:call": {Outcome: command.Released, DeliveredKW: 60}}

	standing := area.Judge(call, "a", sites, map[string]string{"d": "it refuses"})
	assert.InDelta(t, 103, standing.DeliveredKW, 0.01)
	assert.InDelta(t, 300, standing.ShortfallKW, 0.01)
	for i, reason := range []string{"", "it does not answer", "its part is released there", "it refuses"} {
		assert.Equal(t, reason, standing.Parts[i].Reason)
	}
	call.Outcome = command.Scheduled
	assert.Zero(t, area.Judge(call, "a", sites, nil).ShortfallKW)
	assert.Error(t, (&area.Summary{PowerKW: math.NaN()}).Validate())
}

func TestACallIsWithinReachIfMachinesMayRestForIt(t *testing.T) {
	for mode, inReach := range map[rest.Mode]bool{rest.Never: false, rest.InCuts: true} {
		status := planner.Status{AvailableKW: 200, AvailableWithNoticeKW: 300, Rest: &rest.Status{Mode: mode}}
		status.BaselineKW, status.AvailableByTime = 1000, []planner.Depth{{AfterS: 300, KW: 550}, {AfterS: 900, KW: 700}}
		sites := []area.Site{{Name: "a", Summary: new(area.Summarize(&status, &command.State{}, time.Time{}))}, site("b", 1000, 100)}
		assert.Equal(t, inReach, area.OutOfReach(cut(650), sites) == "", mode)
		assert.Contains(t, area.OutOfReach(cut(700), sites), "out of reach", mode)
	}
}
