package gate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/health"
	core "github.com/ebbgate/ebbgate/internal/core/run"
)

var errRegrouping = errors.New("its data-parallel ranks or its scheduling have changed, and answers that began before that are still running")

// group is what a gate has seen of an engine's data-parallel ranks. The instance's mutex guards it.
type group struct {
	// ranks is how many the engine's metrics last showed, or 0 if they have never been read.
	ranks int
	// partial is set if they lack the group's first rank, which is then behind another address.
	partial bool
	// exclusive is set if each rank has so much of its accelerators' memory that no other engine like it could share them.
	exclusive bool
	// named is set if the engine runs a request on the rank that it is told to. It was asked when it had askedRanks, or is yet to be if that is 0.
	named      bool
	askedRanks int
	// failing says why each doubted rank failed its last canary. blank lists the ranks that the next canary must ask too.
	failing map[int]error
	blank   []int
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
	in.group.exclusive = gauges.MemoryShare > 0.5
}

// countRanks reads the ranks of an engine that is about to come up, since it may have restarted with others, or as another release.
func (in *instance) countRanks(ctx context.Context) {
	in.mu.Lock()
	state := in.state.Health()
	known := state != health.Down && (state != health.Unknown || in.group.ranks > 0) // the first checks begin with a scrape
	if !known {
		in.group.askedRanks = 0
	}
	in.mu.Unlock()
	if known {
		return
	}
	if gauges, err := in.engine.Gauges(ctx); err == nil {
		in.update(func(core.Now) { in.noteRanks(gauges) })
	}
}

// tryNamingRanks finds out whether a group can be told the rank. Until it has answered, it is taken to pick its own.
func (in *instance) tryNamingRanks(ctx context.Context, model string) {
	in.mu.Lock()
	ranks := cmp.Or(in.group.ranks, in.profile.Ranks)
	due := ranks > 1 && ranks != in.group.askedRanks
	in.mu.Unlock()
	if !due {
		return
	}
	if named, err := in.engine.NamesRanks(ctx, model, ranks); err == nil {
		in.update(func(core.Now) { in.group.named, in.group.askedRanks = named, ranks })
	}
}

// regroup fits the instance's limits to the ranks that its engine has and to how it reads prompts, or says why it must take no work. The caller holds mu.
func (in *instance) regroup() (changed bool, err error) {
	profile, present := in.profile, &in.spec.Profile
	if in.group.ranks > 0 {
		if profile, err = profile.WithRanks(in.group.ranks); err != nil {
			return false, err
		}
	}
	profile.EnginePicksRank = false // whatever it did when it was calibrated
	if !in.group.named || in.group.askedRanks != profile.Ranks {
		profile = profile.OnAnyRank()
	}
	if in.engine.ReadsPromptsFirst() { // To its answers, all the chunks of all its waiting prompts are one step.
		profile.PrefillTokensPerStep = max(profile.PrefillTokensPerStep, profile.ContextTokens)
	}
	sameRanks := profile.Ranks == present.Ranks
	samePicker := sameRanks && profile.EnginePicksRank == present.EnginePicksRank
	switch {
	case samePicker && profile.PrefillTokensPerStep == present.PrefillTokensPerStep:
		return false, nil
	case in.account.Regroup(profile):
		profile.ContextTokens = present.ContextTokens
		*present = profile
		return true, nil
	case sameRanks && present.EnginePicksRank, samePicker && profile.PrefillTokensPerStep < present.PrefillTokensPerStep: // that is safe until the instance is next empty
		return false, nil
	default:
		return false, errRegrouping
	}
}

// groupProblems each finish a sentence about the engine. The caller holds mu.
func (in *instance) groupProblems() (found []string) {
	if in.group.partial {
		found = append(found, "has only some ranks of a data-parallel group. If they share expert layers with the rest, prompts there make its answers "+
			"late and keep it from going idle: serve all the ranks at one address, and list that")
	}
	if profile := &in.spec.Profile; profile.EnginePicksRank && in.gate.Observed == nil {
		found = append(found, fmt.Sprintf("picks among its %d data-parallel ranks by itself, so it gets only as much work as one could hold: "+
			"run a vLLM that reads X-data-parallel-rank, and let that header through any proxy", profile.Ranks))
	}
	if ranks := slices.Sorted(maps.Keys(in.group.failing)); len(ranks) > 0 {
		found = append(found, fmt.Sprintf("gets no work on rank %d, which fails a request for one token (%d of its ranks do): %v",
			ranks[0], len(ranks), in.group.failing[ranks[0]]))
	}
	return found
}
