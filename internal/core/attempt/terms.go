package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// This file says where a request may run, and puts what it needs there into lease.Terms, by which both sites judge it.

// narrow reads the residency that is in force. A request may wait for a day, or move long after it came.
func (r *Request) narrow() {
	if r.MayRunInNow == nil || !r.MayRunIn.Leaves() {
		return
	}
	if narrowed, counted := r.MayRunIn.Within(r.MayRunInNow()), r.resumable; narrowed != r.MayRunIn {
		r.countResumable(false)
		r.MayRunIn = narrowed
		r.countResumable(counted)
	}
}

// mayRunAt reports whether the prompt may be sent to a peer now.
func (r *Request) mayRunAt(p *peer) bool {
	r.narrow()
	return p != nil && r.MayRunIn.Permits(r.router.here, p.Location)
}

// mostTokens bounds the prompt with its answer, or is 0 if nothing does.
func (r *Request) mostTokens() int {
	if r.MaxTokens == 0 || r.MaxTokens > unboundedTokens || r.Traits.Media {
		return 0
	}
	return densestFactor*r.PromptTokens + templateTokens + r.MaxTokens
}

const (
	// templateTokens allows for what a chat template adds, such as a default system prompt.
	templateTokens = 512
	// unboundedTokens is longer than any context.
	unboundedTokens = 1 << 28
)

// leasedKinds has one instance of each kind that this site's end of a lease goes by, as of one plan and roster.
type leasedKinds struct {
	plan      *plan.Plan
	roster    *plan.Roster
	instances []*plan.Instance
}

// kindsFor gives the instances that set the request's terms at a peer or, for a guest, those that could meet them.
func (r *Request) kindsFor(p *peer) []*plan.Instance {
	held, roster, kinds := r.router.held, r.router.Gates.roster, &r.useOf(p).kinds
	if roster == nil || kinds.plan == held.Plan && kinds.roster == roster {
		return kinds.instances
	}
	pool := lease.Pool{Name: r.Class.Pools[0], Members: roster.Members, Role: func(member, index int) plan.Role {
		return held.Role(held.MadeAtS, roster.Numbering, roster.Members[member].FirstSlot+plan.Slot(index))
	}}
	if held.Plan != nil && held.Plan.Pools[pool.Name].Revisions != nil {
		pool.Weights = held.Plan.Pools[pool.Name].Revisions.Weights
	}
	list := pool.Wanted
	if r.guest != nil {
		list = pool.Lendable
	}
	*kinds = leasedKinds{held.Plan, roster, list()}
	return kinds.instances
}

// stateTerms fills in the part of a Forward that terms reads.
func (r *Request) stateTerms(f *Forward, to *peer) {
	t := lease.TermsOf(r.Class, r.Adapter, r.mostTokens(), r.kindsFor(to))
	f.Class, f.PerTokenMs, f.MaxGapS, f.Adapter, f.ContextTokens = t.Class, t.PerTokenMs, t.MaxGapS, t.Adapter, t.ContextTokens
	for _, model := range t.Models {
		f.Models = append(f.Models, Model{Pool: t.Pool, Name: model.Name, Revision: model.Revision})
	}
	if f.Begun = r.progress.Model; f.Begun != nil { // its own revision may have another context than those for new requests
		if f.ContextTokens = r.longestContext(); r.mostTokens() > 0 {
			f.ContextTokens = min(f.ContextTokens, r.mostTokens())
		}
	}
}

// guestTerms are the Forward's, held to the model that has begun to serve the guest.
func (r *Request) guestTerms() *lease.Terms {
	t := r.guest.terms
	if begun := r.progress.Model; begun != nil {
		t.Models, t.Begun = []lease.Model{begun.Weights()}, true
	} else if verdict := r.guest.verdict; verdict != nil {
		t.Models = []lease.Model{verdict.Model.Weights()}
	}
	return &t
}

// barsGuest reports whether a guest must pass over an instance.
func (r *Request) barsGuest(instance *plan.Instance) bool {
	return r.guest != nil && !r.guestTerms().MetBy(instance)
}
