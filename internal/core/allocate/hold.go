package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// nearShare of a ceiling is where a leader with no memory takes a site to be held there.
const nearShare = 0.9

// Hold is whether commands keep the site under what it would draw. A cut always does. A ceiling does from when it binds
// until it has held nothing back for a baseline's window; otherwise the site runs as with no command.
// The zero value knows nothing, and so takes a command to hold the site back.
type Hold struct {
	Free bool
	// FreeAtS is when the site was last seen to run free, and UntilS when it will again if nothing binds.
	FreeAtS, UntilS float64
}

// shifted is a copy on a clock that is byS ahead.
func (h Hold) shifted(byS float64) Hold {
	if h == (Hold{}) {
		return h
	}
	return Hold{Free: h.Free, FreeAtS: h.FreeAtS + byS, UntilS: h.UntilS + byS}
}

// Cutting returns an order if it holds the site back, and otherwise nil.
func (h Hold) Cutting(order *plan.Order) *plan.Order {
	if order == nil || h.Free && order.OnlyCeilings() {
		return nil
	}
	return order
}

func (a *Allocator) followHold(order *plan.Order) {
	h, nowS := &a.Hold, a.f.NowS
	if *h == (Hold{}) {
		h.FreeAtS, h.UntilS = nowS, nowS
		for _, each := range order.All() {
			h.FreeAtS = min(h.FreeAtS, each.StartS)
		}
	}
	switch {
	case slices.ContainsFunc(order.All(), func(each *plan.Order) bool { return each.Ceiling && a.binds(each) }):
		h.Free, h.UntilS = false, nowS+plan.DefaultBaselineS
	case order != nil && !order.OnlyCeilings():
		h.Free = false
	case order == nil || nowS >= h.UntilS:
		*h = Hold{Free: true, FreeAtS: nowS, UntilS: nowS}
	}
}

// binds reports whether the site would pass a ceiling if nothing were held back.
func (a *Allocator) binds(ceiling *plan.Order) bool {
	f := a.f
	if f.NowS >= ceiling.EndS {
		return !a.Hold.Free // its release gives back what was held
	}
	limit := a.commandLimit(ceiling)
	targetKW := limit.aimKW(f.NowS+f.SoonS, a.steering(commandTier).Noise)
	if f.WatchedS < warmS {
		return f.Site.KW > nearShare*targetKW
	}
	kw := max(f.Power(a.normal.Allocation, forecast.Soon).Mean, f.Site.NowKW)
	return max(kw, min(kw+f.Site.RestedKW, a.StandingKW())) > targetKW
}
