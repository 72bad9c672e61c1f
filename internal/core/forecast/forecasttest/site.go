// Package forecasttest makes estimates by hand, for tests of what reads them.
package forecasttest

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// The pools and the classes.
const (
	Large = 0
	Small = 1
	Fixed = 0
	Flex  = 1
)

// RackSize instances in a row share a rack.
const RackSize = 10

// Site is an idle estimate of two pools, with a class for the large one and a flexible class.
func Site(profileOf func(fleet.Pool) model.Profile, large, small int) *forecast.Estimate {
	e := &forecast.Estimate{
		ElapsedS: plan.PeriodS, Renewed: true, WatchedS: 60, Learned: true, Obeyed: true,
		Site:    forecast.Site{SettledGain: 1, Credit: 1, AddCooling: func(_, _ []float64) {}},
		Classes: [][]int{Fixed: {Large}, Flex: {Large, Small}},
	}
	addPool(e, profileOf(fleet.Large), large)
	addPool(e, profileOf(fleet.Small), small)
	return e
}

func addPool(e *forecast.Estimate, profile model.Profile, count int) {
	paceS := profile.DecodeS(2)
	p := &forecast.Pool{
		ID: len(e.Pools), Typical: profile, Profile: profile, Slowdown: 1, IdleGain: 1, BusyGain: 1, PerTokenS: 3 * paceS, FirstS: 2,
		NowW: float64(count) * profile.IdleW, MeanW: profile.IdleW,
		SpreadPaces: forecast.Paces{MedianS: paceS, LongS: paceS, TailS: paceS},
	}
	hardware := &forecast.Hardware{Profile: profile, AloneW: profile.DecodeW(1), WorkRatio: 1}
	first := Slots(e)
	for at := range count {
		p.Instances = append(p.Instances, &forecast.Instance{
			Slot: plan.Slot(first + at), Rack: uint16(1 + at/RackSize), ChangedAtS: -forecast.HeldForS, Hardware: hardware,
		})
	}
	e.Pools = append(e.Pools, p)
	e.Site.KW += p.NowW / 1000
	e.Site.NowKW = e.Site.KW
}

// Slots counts the site's instances.
func Slots(e *forecast.Estimate) (count int) {
	for _, p := range e.Pools {
		count += len(p.Instances)
	}
	return count
}

// AddFlow adds requests that all have one size.
func AddFlow(e *forecast.Estimate, class fleet.ClassID, tier estimate.Tier, perS float64, prompt, answer uint32) *forecast.Flow {
	var lives lengths.LifeTable
	for range 1000 {
		lives.End(0, answer)
	}
	survival := lives.Survival(nil)
	job := forecast.Sampled{Weight: 1, Job: plan.Job{
		PromptTokens: float32(prompt), PrefillTokens: float32(prompt), Answer: estimate.MeansOf(survival, e.Pools[Large].QuickTokens()),
	}}
	f := &forecast.Flow{
		ID: report.FlowOf(class, tier), Arriving: e.Pools[Large].LoadOf(&job).Times(perS), PromptTokens: perS * float64(prompt),
		Running: survival, Coming: survival, Sample: []forecast.Sampled{job},
	}
	e.Flows = append(e.Flows, make([]*forecast.Flow, max(int(f.ID)+1-len(e.Flows), 0))...)
	e.Flows[f.ID] = f
	for _, id := range e.Classes[class] {
		e.Pools[id].Flows = append(e.Pools[id].Flows, f)
	}
	return f
}

// Start gives each of the large pool's next so many idle instances one of a flow's answers, with so many tokens made.
func Start(e *forecast.Estimate, f *forecast.Flow, count, tokens int) {
	p := e.Pools[Large]
	for _, i := range p.Instances[p.Busy : p.Busy+count] {
		i.Answers, i.KVTokens = []report.Answer{report.AnswerOf(f.ID, tokens)}, uint32(tokens)
	}
	addedW := float64(count) * p.WakeW()
	p.Busy, p.NowW = p.Busy+count, p.NowW+addedW
	e.Site.KW += addedW / 1000
	e.Site.NowKW = e.Site.KW
}
