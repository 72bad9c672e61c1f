package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Other sites' offers rest on this site's grants, and a call sends all of that work at once. So a grant has only the power that
// the site could give up at once and go on giving. It grows as guests arrive. See journal/pricing-a-grant.md.

const (
	// guestPowerShare of the power that is to spare is granted in the end, so that the site is not for ever on the edge of turning guests away.
	guestPowerShare = 0.9
	// Arriving guests' contexts cause a step in power, since other guests share instances that are awake. So a grant is held to
	// what the site can take at once in proportion to their reading, and in full from fullRereading. That figure is fitted to drills.
	fullRereading = 1.5
	// While contexts are read again their answers have yet to build up, and draw only arrivingShare of what they will.
	arrivingShare = 0.5
	// No mean over limitWindowS may pass a limit.
	limitWindowS = 10
	// Packing begins packLagS after guests arrive, once reports have shown their power.
	packLagS = 1.0
	// openingS is about how long guests take to settle: their contexts are read, and the estimates of traffic count them.
	openingS = 20.0
)

// opening is the recent mean of the power that guests had or could have been given at once.
//
// Arriving guests use up that room some seconds before they count as present. A grant that followed the dip would be
// taken back just as it is first used, so it stays at this mean. It never passes what the site can spare in the end.
type opening struct{ meanKW, atS float64 }

func (o *opening) follow(nowS, kw float64) float64 {
	if o.meanKW == 0 {
		o.meanKW = kw
	}
	numeric.Approach(&o.meanKW, kw, nowS-o.atS, openingS)
	o.atS = nowS
	return max(kw, o.meanKW)
}

// guestPower is what guests add to the accelerators' power when they are packed. A guest's context is read once, and then hits.
// So those who are here cost what the site's own turns do, and only those who are yet to come cost a miss as well.
type guestPower struct {
	presentKW, askedKW float64
	// rereadKW is for reading the contexts of the asked work, which only its sender has cached.
	rereadKW float64
}

func (g *guestPower) add(p *forecast.Pool, present, asked forecast.Load) {
	presentW, _ := packedW(p, present)
	askedW, _ := packedW(p, asked)
	loose := p.LooseFactor()
	g.presentKW += loose * presentW / 1000
	g.askedKW += loose * askedW / 1000
	g.rereadKW += plan.ReadJ(&p.Profile, asked.CachedTokens) / 1000
}

// afterStepKW is the power of all guests, once so many more have come as add stepKW while they arrive.
func (g *guestPower) afterStepKW(stepKW float64) float64 {
	return g.presentKW + stepKW*numeric.Ratio(g.askedKW, max(g.rereadKW+arrivingShare*g.askedKW, g.askedKW))
}

// grantKW is the power that all guests together may draw.
func (a *Allocator) grantKW(g *guestPower) float64 {
	kw := a.grantUnderCeilingsKW(g)
	if ramp, limited := a.Limits[RampLimit]; limited {
		return min(kw, g.afterStepKW(a.suddenKW(ramp.LevelKW)/a.f.Site.SettledGain))
	}
	return kw
}

func (a *Allocator) grantUnderCeilingsKW(g *guestPower) float64 {
	spareKW := a.spareKW()
	if math.IsInf(spareKW, 1) {
		return spareKW
	}
	lastingKW := guestPowerShare * max(g.presentKW+spareKW/a.f.Site.SettledGain, 0)
	atOnceKW := min(g.afterStepKW(guestPowerShare*a.suddenKW(a.lowestLevelKW())), lastingKW)
	atOnceKW = min(a.opening.follow(a.f.NowS, atOnceKW), lastingKW)
	return numeric.Between(lastingKW, atOnceKW, min(numeric.Ratio(g.rereadKW, g.askedKW)/fullRereading, 1))
}

// lowestLevelKW is the lowest of the site's ceiling and its commands in force.
func (a *Allocator) lowestLevelKW() float64 {
	limitKW := math.Inf(1)
	if a.LimitKW > 0 {
		limitKW = a.LimitKW
	}
	for _, each := range a.order.All() {
		if a.f.NowS < each.EndS {
			limitKW = min(limitKW, each.BaselineKW-each.CutKW)
		}
	}
	return limitKW
}

// suddenKW is the largest step in load that keeps a limit on the site, while packing makes room for it.
// A ready site draws nearly its limit, and its instances take seconds to empty.
func (a *Allocator) suddenKW(limitKW float64) float64 {
	fromKW := min(a.f.Site.KW, a.lowestTargetKW())
	// roomKJ is the energy that the step may add to the window which ends afterS after it.
	roomKJ, mostKW := limitWindowS*max(limitKW-fromKW, 0), math.Inf(1)
	for afterS := 1.0; afterS <= limitWindowS; afterS++ {
		roomKJ += max(fromKW-a.ladder.packingAlone().At(afterS-0.5-packLagS).Mean, 0)
		mostKW = min(mostKW, roomKJ/(afterS+lease.BurstS)) // a lease may run that far ahead of its rate
	}
	return mostKW
}
