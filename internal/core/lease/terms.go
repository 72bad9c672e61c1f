package lease

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Terms say what a request would get at the site that holds a lease. A peer serves it only if it can give the same.
// Leaders grant room by them, and routers take guests and check verdicts by them, so no offer rests on a peer that would decline.
type Terms struct {
	Pool                fleet.Pool
	Class               string
	PerTokenMs, MaxGapS float64
	Adapter             string
	// ContextTokens is the shortest context in which the answer would end where it does at the holder.
	ContextTokens int
	// Models may serve it, with any adapter's version. If Begun is set, the one model is that of the answer so far.
	Models []Model
	Begun  bool
}

// TermsOf gives those of a new request. instances are the holder's, from Wanted. mostTokens bounds the prompt with its answer, unless it is 0.
func TermsOf(class *fleet.Class, adapter string, mostTokens int, instances []*plan.Instance) Terms {
	t := Terms{Pool: class.Pools[0], Class: class.Name, PerTokenMs: class.PerTokenMs, MaxGapS: class.MaxGapS, Adapter: adapter}
	instances = slices.DeleteFunc(slices.Clone(instances), func(in *plan.Instance) bool { return !class.AllowsModel(in.Model) || !t.loaded(in) })
	t.Models = ModelsOf(instances, adapter)
	for _, in := range instances {
		t.ContextTokens = max(t.ContextTokens, in.Profile.ContextTokens)
	}
	if mostTokens > 0 {
		t.ContextTokens = min(t.ContextTokens, mostTokens)
	}
	return t
}

// Accepts reports whether a model can go on with the answer so far or, for a new request, whether the holder could go on from it.
func (t *Terms) Accepts(pool fleet.Pool, served Model) bool {
	return pool == t.Pool && slices.ContainsFunc(t.Models, func(wanted Model) bool {
		if t.Begun {
			return wanted.Name == served.Name && fleet.Continues(wanted.Revision, served.Revision)
		}
		return wanted.Name == served.Name && fleet.Continues(served.Revision, wanted.Revision)
	})
}

// MetBy reports whether one of the granter's instances may serve the request.
func (t *Terms) MetBy(in *plan.Instance) bool {
	return t.sameWeights(in) && in.Profile.ContextTokens >= t.ContextTokens
}

func (t *Terms) loaded(in *plan.Instance) bool {
	return t.Adapter == "" || slices.Contains(in.Adapters, t.Adapter)
}

func (t *Terms) sameWeights(in *plan.Instance) bool {
	return t.loaded(in) && t.Accepts(in.Pool, Model{in.Model, in.RevisionFor(t.Adapter)})
}

// Mismatch says, for the holder's operator, why the granter may not serve the request. It is empty if the granter may.
// own is the granter's class of that name, or nil, and instances are from Lendable.
func (t *Terms) Mismatch(own *fleet.Class, instances []*plan.Instance) string {
	const laxer = "its targets are laxer: its class %s has a %s of %g, and this site's has %g"
	switch {
	case own == nil || own.Pools[0] != t.Pool:
		return fmt.Sprintf("it has no class %s whose first pool is %s", t.Class, t.Pool)
	case own.PerTokenMs > t.PerTokenMs:
		return fmt.Sprintf(laxer, t.Class, "per_token_ms", own.PerTokenMs, t.PerTokenMs)
	case own.MaxGapS > t.MaxGapS:
		return fmt.Sprintf(laxer, t.Class, "max_gap_s", own.MaxGapS, t.MaxGapS)
	case t.Adapter != "" && !slices.Contains(own.Adapters, t.Adapter):
		return fmt.Sprintf("its class %s does not list the adapter %s", t.Class, t.Adapter)
	case slices.ContainsFunc(instances, func(in *plan.Instance) bool { return t.MetBy(in) && own.AllowsModel(in.Model) }):
		return ""
	default:
		return cmp.Or(t.Lack(instances), fmt.Sprintf("its class %s may not be served by %s", t.Class, listModels(t.Models)))
	}
}

// Lack is the part of Mismatch that concerns the granter's instances.
func (t *Terms) Lack(instances []*plan.Instance) string {
	switch {
	case slices.ContainsFunc(instances, t.MetBy):
		return ""
	case slices.ContainsFunc(instances, t.sameWeights):
		return fmt.Sprintf("its pool %s has no context of the %d tokens that this site's requests may fill", t.Pool, t.ContextTokens)
	case len(instances) > 0 && !slices.ContainsFunc(instances, t.loaded):
		return fmt.Sprintf("no engine of its pool %s has loaded the adapter %s", t.Pool, t.Adapter)
	default:
		return fmt.Sprintf("its pool %s has %s, and this site's has %s: a peer needs the same model and revision",
			t.Pool, listModels(ModelsOf(instances, t.Adapter)), listModels(t.Models))
	}
}

// ModelsOf lists those of some instances, as they serve an adapter, which may be empty.
func ModelsOf(instances []*plan.Instance, adapter string) (models []Model) {
	for _, in := range instances {
		if served := (Model{in.Model, in.RevisionFor(adapter)}); !slices.Contains(models, served) {
			models = append(models, served)
		}
	}
	return models
}

func listModels(models []Model) string {
	var names []string
	for _, model := range models {
		names = append(names, model.Name+" at revision "+cmp.Or(model.Revision, "none"))
	}
	return cmp.Or(strings.Join(names, " and "), "no engine")
}

// Pool is one of a site's, as its leader or a router sees it.
type Pool struct {
	Name    fleet.Pool
	Members []plan.Member
	// Role is that of an instance, by the places of its member and of itself.
	Role func(member, index int) plan.Role
	// Weights is nil unless the pool has canaries.
	Weights fleet.Weights
}

// The standings of an instance, from the one whose weights its site most wants to serve its requests.
const (
	atWork = iota
	down
	weightless
	cordoned
	never
)

// Wanted has one instance of each kind on which the site would serve a new request. So a revision that is cordoned, or has a weight of 0,
// gets none by way of a peer while the site has another. A pool that is cordoned as a whole is taken to be under maintenance.
func (p *Pool) Wanted() []*plan.Instance {
	return p.best(func(in *plan.Instance, role plan.Role) int {
		switch unweighted := p.Weights != nil && p.Weights[p.Weights.Of(in.Revision)].Share == 0; {
		case unweighted && role == plan.Barred:
			return never
		case role == plan.Barred:
			return cordoned
		case unweighted:
			return weightless
		case role == plan.Out:
			return down
		default:
			return atWork
		}
	})
}

// Lendable has one instance of each kind that is not cordoned.
func (p *Pool) Lendable() []*plan.Instance {
	return p.best(func(_ *plan.Instance, role plan.Role) int {
		if role == plan.Barred {
			return never
		}
		return atWork
	})
}

// best has one of each kind among the instances of the best standing. Terms cannot tell those of one kind apart.
func (p *Pool) best(standingOf func(*plan.Instance, plan.Role) int) (kinds []*plan.Instance) {
	best := cordoned
	for member := range p.Members {
		for index := range p.Members[member].Instances {
			in := &p.Members[member].Instances[index]
			if in.Pool != p.Name {
				continue
			}
			standing := standingOf(in, p.Role(member, index))
			if standing < best {
				best, kinds = standing, nil
			}
			if standing == best && !slices.ContainsFunc(kinds, func(kind *plan.Instance) bool { return alike(kind, in) }) {
				kinds = append(kinds, in)
			}
		}
	}
	return kinds
}

func alike(a, b *plan.Instance) bool {
	return a.Model == b.Model && a.Revision == b.Revision && a.Profile.ContextTokens == b.Profile.ContextTokens &&
		slices.Equal(a.Adapters, b.Adapters) && maps.Equal(a.AdapterVersions, b.AdapterVersions)
}
