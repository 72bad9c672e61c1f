package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// feedLeadS is how long before its start a scheduled ceiling is steered to, so that it is in place by then.
	feedLeadS = forecast.HeldFromS
	// A feed that has capped instances is taken to be held back from nearShare of its aim. Under that, it has capped only idle ones.
	nearShare = 0.96
	// A feed that a limit holds back draws over reachedShare of it, once its margins are left.
	reachedShare = 0.8
	// A ceiling is passed once power is passedShare over it.
	passedShare = 0.01
)

// Limits is the part of Status that says which limits are in force, and how each stands.
type Limits struct {
	// LimitKW is the site's standing limit, or 0.
	LimitKW float64 `json:"limit_kw"`
	// IdleKW is what the site would draw with no work at all. No limit under that can be kept.
	IdleKW float64 `json:"idle_kw"`
	// InForce lists the site's limits and then the feeds'.
	InForce []Limit `json:"limits"`
	// Ramp is nil at a site with no limit on how fast its power may rise.
	Ramp *Ramp `json:"ramp,omitempty"`
	// Binding names the limit that lacks most or, if none is short, the first that holds anything back.
	Binding string       `json:"binding_limit"`
	Feeds   []FeedStatus `json:"feeds"`
	// LimitWarnings join the site's other warnings.
	LimitWarnings []string `json:"-"`
}

// Limit is a set of machines, and the most that they may draw.
type Limit struct {
	Name string `json:"name"`
	// Feed is empty for the whole site, and CommandID for a standing limit.
	Feed      string  `json:"feed,omitempty"`
	CommandID string  `json:"command_id,omitempty"`
	LimitKW   float64 `json:"limit_kw"`
	PowerKW   float64 `json:"power_kw"`
	// Binds is set while it is what holds those machines back.
	Binds bool `json:"binds"`
	// ShortfallKW is how far they are over it, once it is due.
	ShortfallKW float64 `json:"shortfall_kw"`
	Reason      string  `json:"reason,omitempty"`
}

// warning tells of a shortfall. That of a command on the site may only be forecast, and status gives its reason already.
func (l *Limit) warning() string {
	if l.Feed == "" && l.CommandID != "" {
		return fmt.Sprintf("%s is %.1f kW short", l.Name, l.ShortfallKW)
	}
	return fmt.Sprintf("%s of %.1f kW is passed by %.1f kW: %s", l.Name, l.LimitKW, l.ShortfallKW, l.Reason)
}

// SetFeedOrders gives the commands on feeds, for the next Step.
func (p *Planner) SetFeedOrders(orders []plan.FeedOrder) { p.feedOrders = orders }

// feedLimits lists the limits on feeds that are steered to now.
func (p *Planner) feedLimits(nowS float64) (limits []allocate.Limit) {
	for id, f := range p.feeds {
		if f.LimitKW > 0 {
			limits = append(limits, allocate.FeedLimit(id, f.LimitKW))
		}
	}
	for _, order := range p.feedOrders {
		if id := p.feedID(order.Feed); id >= 0 && order.StartS-feedLeadS <= nowS && nowS < order.EndS+order.ReleaseS {
			limits = append(limits, allocate.FeedOrderLimit(id, &order, nowS))
		}
	}
	return limits
}

// limits follows the rest of a status.
func (p *Planner) limits(nowS float64, status *Status, feedLimits []allocate.Limit) Limits {
	all := Limits{LimitKW: p.allocator.LimitKW, IdleKW: p.power.IdleKW(), InForce: p.siteLimits(nowS, status), Feeds: []FeedStatus{}}
	steered := make([][]allocate.Limit, len(p.feeds))
	for _, limit := range feedLimits {
		steered[limit.Feed] = append(steered[limit.Feed], limit)
	}
	for id, f := range p.feeds {
		feed := f.status()
		all.Feeds = append(all.Feeds, feed)
		all.InForce = append(all.InForce, p.limitsOnFeed(nowS, f, feed, steered[id])...)
		if feed.Machines == 0 {
			all.LimitWarnings = append(all.LimitWarnings, fmt.Sprintf("no machine has the labels of the feed %s, so nothing is kept within its limits", f.Name))
			continue
		}
		for _, warning := range f.power.Status().PowerWarnings {
			all.LimitWarnings = append(all.LimitWarnings, fmt.Sprintf("on the feed %s, %s", f.Name, warning))
		}
	}
	for _, order := range p.feedOrders {
		if p.feedID(order.Feed) < 0 && nowS < order.EndS {
			all.LimitWarnings = append(all.LimitWarnings, fmt.Sprintf("the command %s is not kept: the config has no feed %s", order.CommandID, order.Feed))
		}
	}
	var binding Limit
	for _, limit := range all.InForce {
		if limit.ShortfallKW > binding.ShortfallKW || limit.Binds && binding.Name == "" {
			binding = limit
		}
		if limit.ShortfallKW > 0 {
			all.LimitWarnings = append(all.LimitWarnings, limit.warning())
		}
	}
	all.Binding = binding.Name
	p.describeRamp(&all)
	return all
}

func (p *Planner) siteLimits(nowS float64, status *Status) []Limit {
	a, limits := p.allocator, []Limit{}
	commanded := p.order != nil && !a.Hold.Free && a.TargetKW(nowS) <= a.StandingKW()
	for _, order := range p.order.All() {
		if nowS >= order.EndS {
			continue
		}
		limit := Limit{
			Name: "the command " + order.CommandID, CommandID: order.CommandID, PowerKW: status.PowerKW,
			LimitKW: levelKW(order), Binds: commanded && order == p.binding(nowS),
		}
		if order.CommandID == status.CommandID {
			limit.ShortfallKW, limit.Reason = status.ShortfallKW, status.Reason
		} else if at := slices.IndexFunc(status.OthersShort, func(s Shortfall) bool { return s.CommandID == order.CommandID }); at >= 0 {
			limit.ShortfallKW, limit.Reason = status.OthersShort[at].KW, status.OthersShort[at].Reason
		}
		// Rests make a cut so deep that it can count as held with its ceiling passed by several percent.
		overKW := limit.PowerKW - limit.LimitKW
		if p.marked && order.Ceiling && nowS >= order.DeadlineFromS()+lastWordS && limit.ShortfallKW == 0 && overKW > passedShare*limit.LimitKW {
			limit.ShortfallKW, limit.Reason = overKW, p.whyShort(order, order.CutKW, 0)
		}
		limits = append(limits, limit)
	}
	if a.LimitKW == 0 {
		return limits
	}
	limit := Limit{Name: "the site's limit_kw", LimitKW: a.LimitKW, PowerKW: status.PowerKW, Binds: a.Limits[allocate.SiteLimit].Binds && !commanded}
	if limit.ShortfallKW = max(limit.PowerKW-limit.LimitKW, 0); limit.ShortfallKW > 0 {
		limit.Reason = cmp.Or(p.idleOver(limit.LimitKW), whyOver(a.Deepest().At(forecast.HeldForS).Mean > limit.LimitKW)) + outOfHand(status.Pools)
	}
	return append(limits, limit)
}

// limitsOnFeed lists those in force on a feed, of all that it is steered to. If the feed is held back, the lowest binds.
func (p *Planner) limitsOnFeed(nowS float64, f *feed, feed FeedStatus, steered []allocate.Limit) (limits []Limit) {
	add := func(limit Limit, due bool) {
		limit.Feed, limit.PowerKW = f.Name, feed.PowerKW
		if due && limit.PowerKW > limit.LimitKW {
			limit.ShortfallKW, limit.Reason = limit.PowerKW-limit.LimitKW, whyOver(p.allocator.Crowded())
			if feed.IdleKW > limit.LimitKW {
				limit.Reason = fmt.Sprintf("the feed draws %.1f kW with no work at all", feed.IdleKW)
			}
		}
		limits = append(limits, limit)
	}
	if f.LimitKW > 0 {
		add(Limit{Name: fmt.Sprintf("the feed %s's limit_kw", f.Name), LimitKW: f.LimitKW}, true)
	}
	for _, order := range p.feedOrders {
		if order.Feed == f.Name && order.StartS <= nowS && nowS < order.EndS {
			name := fmt.Sprintf("the command %s on the feed %s", order.CommandID, f.Name)
			add(Limit{Name: name, CommandID: order.CommandID, LimitKW: order.LimitKW}, nowS >= order.StartS+lastWordS)
		}
	}
	slices.SortStableFunc(limits, func(a, b Limit) int { return cmp.Compare(a.LimitKW, b.LimitKW) })
	if len(limits) > 0 {
		tracking := p.allocator.Limits[steered[0].ID]
		heldBack := tracking.Binds && feed.PowerKW > nearShare*tracking.AimKW
		// A lower ceiling that is about to start, or is being released, may be what holds it back.
		lower := slices.ContainsFunc(steered, func(limit allocate.Limit) bool { return limit.KW(nowS) < limits[0].LimitKW })
		limits[0].Binds = heldBack && (!lower || feed.PowerKW > reachedShare*limits[0].LimitKW)
	}
	return limits
}

// levelKW is the most that a command lets the site draw, as its meter would show it.
func levelKW(order *plan.Order) float64 { return order.BaselineKW - order.EarlierFallKW - order.CutKW }

// idleOver is the reason for a shortfall if the site's idle power alone is over a limit, and is empty otherwise.
func (p *Planner) idleOver(limitKW float64) string {
	if idleKW := p.power.IdleKW(); idleKW > limitKW {
		return fmt.Sprintf("the site draws %.1f kW with no work at all, which is over the limit of %.1f kW; only switching machines off could meet it", idleKW, limitKW)
	}
	return ""
}

func whyOver(lasting bool) string {
	if lasting {
		return "the traffic needs more power than the limits leave, with work packed as tightly as latency targets allow"
	}
	return "running answers have not finished yet"
}
