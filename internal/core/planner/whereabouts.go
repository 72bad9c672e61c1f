package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// A flow is all that its clients send, wherever it runs. Gates report the part that runs here, and routers the part that has left.
// So a lever that sends work away takes its share of a flow that does not shrink as it is pulled.

// arrivalsS is how long routers' arrivals are averaged over. It is also about how long a kept context's answer runs.
const arrivalsS = 10.0

// rareS is the same for requests that are few, such as those too long to be taken back.
const rareS = 60.0

// byWhereabouts has a fading sum of routers' arrivals for each report.Whereabouts.
type byWhereabouts [report.WhereaboutsCount]forecast.Load

func (b *byWhereabouts) fade(keep float64) {
	for where := range b {
		if b[where] = b[where].Times(keep); b[where].Requests < forgottenRequests {
			b[where] = forecast.Load{}
		}
	}
}

// shares gives each one's part of the work.
func (b *byWhereabouts) shares(profile *model.Profile) (shares [report.WhereaboutsCount]float64) {
	sumS := 0.0
	for where := range b {
		shares[where] = b[where].WorkS(profile)
		sumS += shares[where]
	}
	for where := range shares {
		shares[where] = numeric.Ratio(shares[where], sumS)
	}
	return shares
}

// movableS is the work that may leave the area, whether or not it has.
func (b *byWhereabouts) movableS(profile *model.Profile) float64 {
	return b[report.Movable].WorkS(profile) + b[report.Left].WorkS(profile)
}

// departures is the part of a flow's rates that concerns other sites.
type departures struct {
	// Seen is what routers expect of the flow's requests, and SeenKept of those with a long context that is likely to return.
	// Left and LeftPromptTokens are the part of Arrived and PromptTokens that has left.
	Seen, SeenKept   byWhereabouts
	Left             forecast.Load
	LeftPromptTokens float64
	// AwayTokens are made at other sites, each second.
	AwayTokens float64
}

func (d *departures) fade(keep float64) {
	d.Seen.fade(keep)
	d.SeenKept.fade(keep)
	d.Left, d.LeftPromptTokens = d.Left.Times(keep), keep*d.LeftPromptTokens
}

// poolArrivals has routers' arrivals for the classes that prefer one pool. Kept are those with a long context that is likely
// to return, and Plain the rest.
type poolArrivals struct {
	Plain, Kept byWhereabouts
	// Unserved is report.Fleet's. It is no part of any flow.
	Unserved byWhereabouts `cbor:",omitzero"`
	// Of the work that may leave the area and is no such context, TooLongS has prompts that could not be taken back in time, and ShortS the rest.
	TooLongS, ShortS float64
	// GuestsBeforeCut is the guests' load when no neighbour last had a cut.
	GuestsBeforeCut forecast.Load
	// AllHeard is the load that could leave the area when the planner last heard from all its routers.
	AllHeard forecast.Load `cbor:",omitzero"`
}

func (a *poolArrivals) fade(elapsedS float64) {
	keep, keepRare := numeric.Fade(elapsedS, arrivalsS), numeric.Fade(elapsedS, rareS)
	a.Plain.fade(keep)
	a.Kept.fade(keep)
	a.Unserved.fade(keep)
	a.TooLongS, a.ShortS = keepRare*a.TooLongS, keepRare*a.ShortS
}

func (a *poolArrivals) tooLongShare() float32 {
	return float32(numeric.Ratio(a.TooLongS, a.TooLongS+a.ShortS))
}

// sum is the load that has any of some whereabouts.
func (a *poolArrivals) sum(spanS float64, wheres ...report.Whereabouts) (load forecast.Load) {
	for _, where := range wheres {
		load.Add(&a.Plain[where], numeric.Ratio(1, spanS))
		load.Add(&a.Kept[where], numeric.Ratio(1, spanS))
	}
	return load
}

func (p *Planner) learnUnserved(a *report.Arrivals) {
	if class := p.classes.ID(a.Class); class != fleet.NoClass && a.Where < report.WhereaboutsCount {
		pool, load := p.pools[p.latest.Classes[class][0]], forecast.LoadOf(a)
		p.peers.classWork.add(class, a, p.work(pool.name, load))
		p.peers.Arrivals[pool.ID].Unserved[a.Where].Add(&load, 1)
	}
}

// learnArrivals takes one entry of a router's report.
func (p *Planner) learnArrivals(a *report.Arrivals) {
	class := p.classes.ID(a.Class)
	if class == fleet.NoClass || a.Where >= report.WhereaboutsCount {
		return
	}
	pool := p.pools[p.latest.Classes[class][0]]
	load := forecast.LoadOf(a)
	p.peers.classWork.add(class, a, p.work(pool.name, load))
	sums := &p.peers.Arrivals[pool.ID]
	switch {
	case a.Kept, a.Where != report.Movable && a.Where != report.Left:
	case a.TooLong:
		sums.TooLongS += p.work(pool.name, load)
	default:
		sums.ShortS += p.work(pool.name, load)
	}
	f := p.traffic.flow(a.Flow(class))
	if a.Kept {
		sums.Kept[a.Where].Add(&load, 1)
		f.Departures.SeenKept[a.Where].Add(&load, 1)
	} else {
		sums.Plain[a.Where].Add(&load, 1)
	}
	f.Departures.Seen[a.Where].Add(&load, 1)
	if a.Where != report.Left && a.Where != report.LeftInArea || a.Waits { // the Demand of a flow that can wait has what leaves too
		return
	}
	f.Arrived.Add(&load, 1)
	f.PromptTokens += float64(a.PromptTokens)
	f.Departures.Left.Add(&load, 1)
	f.Departures.LeftPromptTokens += float64(a.PromptTokens)
	p.traffic.Bursts[class].Requests.Count += load.Requests
	p.traffic.Bursts[class].Prefill.Count += load.PrefillTokens
}

// describeDepartures completes the estimate of a flow whose first pool has that profile.
func (f *flow) describeDepartures(profile *model.Profile, spanS, elapsedS float64) {
	d, sums := &f.described, &f.Departures
	if f.ID.Waits() {
		seen := sums.Seen.shares(profile)
		d.MovableShare, d.InAreaShare = seen[report.Movable]+seen[report.Left], seen[report.InArea]+seen[report.LeftInArea]
		return
	}
	// What has left is weighed as the forecast weighs the flow, so that the rest is just what the gates have.
	left := forecast.Flow{Arriving: sums.Left.Times(numeric.Ratio(1, spanS)), PromptTokens: numeric.Ratio(sums.LeftPromptTokens, spanS), Coming: d.Coming}
	leftLoad := left.Steady()
	leftShare := min(numeric.Ratio(leftLoad.WorkS(profile), d.Steady().WorkS(profile)), 1)
	seen := sums.Seen.shares(profile)
	seenLeft := seen[report.Left] + seen[report.LeftInArea]
	gone, here := numeric.Ratio(leftShare, seenLeft), numeric.Ratio(1-leftShare, 1-seenLeft)
	d.MovableShare = min(gone*seen[report.Left]+here*seen[report.Movable], 1)
	d.ContextShare = numeric.Ratio(sums.SeenKept.movableS(profile), sums.Seen.movableS(profile))
	d.InAreaShare = min(gone*seen[report.LeftInArea]+here*seen[report.InArea], 1)
	d.GuestShare = here * (seen[report.Guest] + seen[report.Neighbour])

	// Answers here give way to answers elsewhere over about the mean age of those that are running.
	numeric.Approach(&sums.AwayTokens, leftLoad.Tokens, elapsedS, max(d.Coming.MeanAgeTokens, 1)*profile.DecodeS(1))
	if sums.AwayTokens < forgottenRequests { // ratios of what has faded to almost nothing are not numbers
		sums.AwayTokens = 0
	}
	d.Arriving.Tokens += sums.AwayTokens
	d.Arriving.KVReads += sums.AwayTokens * (numeric.Ratio(d.PromptTokens, d.Arriving.Requests) + d.Coming.MeanAgeTokens)
}
