package peers

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Both ends of a lease charge it with each request that crosses. The plan gives every router an allowance for one plan.PeriodS,
// and the router reports what it has used. lease.Budget is the leader's half.

// Lease is one router's use of one lease.
type Lease struct {
	// reported is for the next report.
	reported report.Charge
	// used counts against the allowance until untilS.
	used   plan.Work
	untilS float64
	// kinds has one instance of each kind that this site's end of the lease goes by, as of kindsPlan and kindsRoster.
	kinds       []*plan.Instance
	kindsPlan   *plan.Plan
	kindsRoster *plan.Roster
}

// Lease is the one that the peer has granted in a request's pool or, for a guest, that the peer holds there.
func (p *Peer) Lease(j *job.Job) *Lease {
	name := report.Lease{Site: p.Site, Pool: j.Pool(), Granted: j.IsGuest()}
	for _, l := range p.leases {
		if l.reported.Lease == name {
			return l
		}
	}
	p.leases = append(p.leases, &Lease{reported: report.Charge{Lease: name}})
	return p.leases[len(p.leases)-1]
}

// Fits reports whether any of the allowance is left. So a request of any size can start, and later ones pay for it.
func (l *Lease) Fits(j *job.Job, allowance plan.Allowance, moved bool) bool {
	if j.NowS >= l.untilS {
		l.used, l.untilS = plan.Work{}, j.NowS+plan.PeriodS
	}
	if moved {
		return l.used.MovedS < allowance.MovedS
	}
	return l.used.NewS < allowance.NewS || allowance.LongTurns && isLongTurn(j)
}

func isLongTurn(j *job.Job) bool {
	profile := j.Site.PoolProfile(j.Pool())
	return j.Returning && profile != nil && prefix.Long(profile, j.PromptTokens)
}

// Charge is what a request has cost a lease. The zero value is nothing.
type Charge struct {
	lease *Lease
	work  plan.Work
}

// Charge weighs a forward's load by this site's engines, as its leader weighs the lease.
func (l *Lease) Charge(j *job.Job, f *wire.Forward) Charge {
	workS := float32(1e-6) // nothing is free
	if profile := j.Site.PoolProfile(j.Pool()); profile != nil {
		workS = max(workS, float32(f.Load.WorkS(profile)))
	}
	charge := Charge{l, plan.Work{NewS: workS}}
	if f.Owed() {
		charge.work = plan.Work{MovedS: workS}
	}
	charge.apply(1)
	return charge
}

func (c *Charge) apply(times float32) {
	c.lease.used.Add(c.work, times)
	c.lease.reported.Work.Add(c.work, times)
}

// Refund is for a forward that was declined.
func (c *Charge) Refund() {
	if c.lease != nil {
		c.apply(-1)
	}
	*c = Charge{}
}

// Kinds gives the instances that set a request's terms at the peer or, for a guest, those that could meet its terms.
func (l *Lease) Kinds(j *job.Job) []*plan.Instance {
	held, roster := j.Site.Plan(), j.Site.Gates.Roster()
	if roster == nil || l.kindsPlan == held.Plan && l.kindsRoster == roster {
		return l.kinds
	}
	pool := lease.Pool{Name: j.Pool(), Members: roster.Members, Role: func(member, index int) plan.Role {
		return held.Role(held.MadeAtS, roster.Numbering, roster.Members[member].FirstSlot+plan.Slot(index))
	}}
	if held.Plan != nil && held.Plan.Pools[pool.Name].Revisions != nil {
		pool.Weights = held.Plan.Pools[pool.Name].Revisions.Weights
	}
	list := pool.Wanted
	if j.IsGuest() {
		list = pool.Lendable
	}
	l.kinds, l.kindsPlan, l.kindsRoster = list(), held.Plan, roster
	return l.kinds
}

// takeCharges returns those since the last report.
func (p *Peer) takeCharges() (charges []report.Charge) {
	for _, l := range p.leases {
		if l.reported.Work != (plan.Work{}) {
			charges, l.reported.Work = append(charges, l.reported), plan.Work{}
		}
	}
	return charges
}
