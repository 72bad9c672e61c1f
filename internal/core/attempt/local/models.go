package local

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

type servedModel struct {
	wire.Model
	// contextTokens is the longest context of the model's instances, and profile is that of the first of them.
	contextTokens int
	profile       *model.Profile
}

// has reports whether an answer is of this model. The answer's revision has any adapter's version too.
func (m *servedModel) has(answer wire.Model) bool {
	return m.Pool == answer.Pool && m.Name == answer.Name && fleet.Continues(m.Revision, answer.Revision)
}

func modelsOf(roster *plan.Roster) (models []servedModel) {
	places := map[wire.Model]int{}
	for i := range roster.Members {
		for index := range roster.Members[i].Instances {
			instance := &roster.Members[i].Instances[index]
			served := wire.Model{Pool: instance.Pool, Name: instance.Model, Revision: instance.Revision}
			at, known := places[served]
			if !known {
				at, places[served] = len(models), len(models)
				models = append(models, servedModel{Model: served, profile: &instance.Profile})
			}
			models[at].contextTokens = max(models[at].contextTokens, instance.Profile.ContextTokens)
		}
	}
	return models
}

func (s *Site) setModels(models []servedModel) {
	s.models = models
	for i := range s.models {
		s.lastContexts[s.models[i].Pool] = s.PoolContext(s.models[i].Pool)
	}
}

func (s *Site) longestContext(serves func(*servedModel) bool) (tokens int) {
	for i := range s.models {
		if serves(&s.models[i]) {
			tokens = max(tokens, s.models[i].contextTokens)
		}
	}
	return tokens
}

// LongestContext is that of the instances which may serve a new request of a class, or 0 if there are none.
func (s *Site) LongestContext(class *fleet.Class, neverDowngrade bool) int {
	return s.longestContext(func(m *servedModel) bool { return m.Pool == class.Pools[0] || !neverDowngrade && class.Allows(m.Pool) })
}

// ModelContext is the longest context of the instances that can continue an answer of a model, or 0 if there are none.
func (s *Site) ModelContext(begun wire.Model) int {
	return s.longestContext(func(m *servedModel) bool { return m.has(begun) })
}

// PoolContext is the longest context of a pool's instances, or 0 if it has none.
func (s *Site) PoolContext(pool fleet.Pool) int {
	return s.longestContext(func(m *servedModel) bool { return m.Pool == pool })
}

// LastPoolContext is PoolContext, or what that was before the pool's gates all left.
func (s *Site) LastPoolContext(pool fleet.Pool) int { return s.lastContexts[pool] }

// PoolProfile is that of an instance of a pool, or nil if the pool has none.
func (s *Site) PoolProfile(pool fleet.Pool) *model.Profile {
	for i := range s.models {
		if s.models[i].Pool == pool {
			return s.models[i].profile
		}
	}
	return nil
}

// Readers says who would read the context of a moved answer. profile is nil if no instance serves its model.
func (s *Site) Readers(served wire.Model) (profile *model.Profile, hasWorkers bool) {
	for i := range s.models {
		known := &s.models[i]
		if known.has(served) {
			profile = known.profile
		}
		hasWorkers = hasWorkers || known.Pool.Prefills() && known.Pool.Served() == served.Pool
	}
	return profile, hasWorkers
}

// RolledOut reports whether an answer's pool has instances, but none with its weights.
func (s *Site) RolledOut(begun wire.Model) bool {
	return s.PoolProfile(begun.Pool) != nil && !slices.ContainsFunc(s.models, func(known servedModel) bool {
		// An adapter's version makes the answer's revision the longer, and an upgrade the instance's.
		return known.Pool == begun.Pool && (fleet.Continues(known.Revision, begun.Revision) || fleet.Continues(begun.Revision, known.Revision))
	})
}

// Replaced reports whether a model's pool has instances at work, but none that could run the model with an adapter.
func (s *Site) Replaced(served wire.Model, adapter string) (replaced bool) {
	same := wire.Proposal{Only: &served, Adapter: adapter}
	for i := range s.members {
		member := &s.members[i]
		for index := range member.Instances {
			if !s.atWork(member.FirstSlot + plan.Slot(index)) {
				continue
			}
			if same.Suits(&member.Instances[index]) {
				return false
			}
			replaced = replaced || member.Instances[index].Pool == served.Pool
		}
	}
	return replaced
}
