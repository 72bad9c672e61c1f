package gate

import (
	"context"
	"errors"

	"github.com/ebbgate/ebbgate/internal/core/health"
	core "github.com/ebbgate/ebbgate/internal/core/run"
)

var errRegrouping = errors.New("its data-parallel ranks have changed, and answers that began before that are still running")

// group is what a gate has seen of an engine's data-parallel ranks. The instance's mutex guards it.
type group struct {
	// ranks is how many the engine's metrics last showed, or 0 if they have never been read.
	ranks int
	// partial is set if they lack the group's first rank, which is then behind another address.
	partial bool
}

// noteRanks takes gauges that have been read. The caller holds mu.
func (in *instance) noteRanks(gauges health.Gauges) {
	ranks := max(gauges.Ranks, 1)
	if gauges.Lagging { // a rank has no series until it has worked
		ranks = max(ranks, in.profile.Ranks)
	}
	if ranks != in.spec.Profile.RankCount() && in.state.Up() {
		in.state.ProbeSoon()
	}
	in.group.ranks, in.group.partial = ranks, gauges.FirstRank > 0 && !gauges.Lagging
}

// countRanks reads the ranks of an engine that is about to come up, since it may have restarted with others.
func (in *instance) countRanks(ctx context.Context) {
	in.mu.Lock()
	known := in.state.Health() == health.Up || !in.checked.Load() && in.group.ranks > 0 // the first checks begin with a scrape
	in.mu.Unlock()
	if known {
		return
	}
	if gauges, err := in.engine.Gauges(ctx); err == nil {
		in.update(func(core.Now) { in.noteRanks(gauges) })
	}
}

// regroup fits the instance's limits to the ranks that its engine has, or says why it must take no work. The caller holds mu.
func (in *instance) regroup() (changed bool, err error) {
	profile := in.profile
	if in.group.ranks > 0 {
		if profile, err = profile.WithRanks(in.group.ranks); err != nil {
			return false, err
		}
	}
	profile = profile.OnAnyRank()
	if profile.Ranks == in.spec.Profile.Ranks && profile.EnginePicksRank == in.spec.Profile.EnginePicksRank {
		return false, nil
	}
	if !in.account.Regroup(profile) {
		return false, errRegrouping
	}
	profile.ContextTokens = in.spec.Profile.ContextTokens
	in.spec.Profile = profile
	return true, nil
}

// groupProblems each finish a sentence about the engine. The caller holds mu.
func (in *instance) groupProblems() (found []string) {
	if in.group.partial {
		found = append(found, "has only some ranks of a data-parallel group. If they share expert layers with the rest, prompts there make its answers "+
			"late and keep it from going idle: serve all the ranks at one address, and list that")
	}
	return found
}
