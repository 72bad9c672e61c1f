package forecast

import (
	"fmt"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

var dbgFrom, dbgTo, dbgStep = numeric.Knob("DFROM", 1e9), numeric.Knob("DTO", 0), numeric.Knob("DSTEP", 10)
var dbgLast float64

func (f *Forecaster) Debug(c *Curve, edited Allocation, baseKW float64) {
	if f.NowS < dbgFrom || f.NowS > dbgTo || f.NowS < dbgLast+dbgStep {
		return
	}
	dbgLast = f.NowS - math.Mod(f.NowS-dbgFrom, dbgStep)
	p := f.Pools[0]
	k := 1900 / float64(len(p.Instances))
	h := HorizonAt(10)
	few, late := f.Fewest(edited, h), f.Fewest(edited, HorizonAt(60))
	few.Deepest = true
	dr := &f.drains[0][h]
	all, open := dr.of(dr.count), dr.of(few.Busy[0])
	s := c.withSpare()
	hi := 0.0
	for h := HorizonAt(DeadlineS) + 1; h <= HorizonAt(HeldForS); h++ {
		hi = max(hi, s.Power[h].Mean+math.Hypot(MomentDeviations*s.Power[h].Deviation(), max(HoldDeviations*math.Sqrt(s.Noise[h]), s.pileUpKW)))
	}
	sp := p.Spread()
	var missed float64
	for _, fl := range p.Flows {
		missed += p.Share(fl, nil) * fl.MissedTokens
	}
	fmt.Printf("S %.0f spread busy %.0f kW %.0f recent %.0f read %.0f missed %.0f waited %.0f tokens %.0f gains %.3f %.3f slow %.3f\n", f.NowS, k*sp.Busy, k*sp.W/1000, k*p.RecentW/1000, k*p.Present(nil).PrefillS(&p.Profile), k*p.Profile.PrefillS(missed), k*p.Profile.PrefillS(p.WaitedTokens), k*p.Present(nil).Tokens, p.IdleGain, p.BusyGain, p.Slowdown)
	fmt.Printf("F %.0f base %.0f now %.0f busy %.0f few %.0f/%.0f stuck %.0f kept %.0f tied %.0f | cut10 %.0f sd %.0f (noise %.0f factor %.1f bias %.0f) 15 %.0f 30 %.0f 60 %.0f | by10 %.0f later %.0f held %.0f pile %.0f clump %.0f credit %.3f unconf %.0f offer %.0f\n",
		f.NowS, k*baseKW, k*f.Site.KW, k*float64(p.Busy), k*float64(few.Busy[0]), k*float64(late.Busy[0]), k*all.busy, k*(float64(few.Busy[0])-open.busy), k*(p.tiedWakesW(&all, &open, few, 9.4)-f.sparedW(p, few, h))/p.WakeW(),
		k*(baseKW-s.At(10).Mean), k*s.At(10).Deviation(), k*math.Sqrt(s.Noise[h]), f.Errors.factor(), k*f.Errors.BiasW[0]/1000, k*(baseKW-s.At(15).Mean), k*(baseKW-s.At(30).Mean), k*(baseKW-s.At(60).Mean),
		k*(baseKW-s.At(10).Above(MomentDeviations))/.9, k*(baseKW-hi)/.9, k*(baseKW-s.meanHeld().Above(MomentDeviations)), k*c.pileUpKW, k*c.clumpKW, c.credit, k*c.unconfirmedKW, k*c.FirmKW(baseKW, 10, 0))
}
