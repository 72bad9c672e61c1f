package api

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func (s *Status) warnOfWeights() {
	for _, canary := range s.Canaries {
		if warning := canary.Warning(); warning != "" {
			s.Warnings = append(s.Warnings, warning)
		}
	}
}

// warnOfLoneRevisions names the engines whose model runs elsewhere too, but never with their weights, and the prefill workers with no decoder.
// That is usual for a moment in a rollout. If it lasts, the same weights probably have different paths.
func (s *Status) warnOfLoneRevisions(roster *plan.Roster) {
	if roster == nil {
		return
	}
	type model struct {
		pool fleet.Pool
		name string
	}
	engines := map[model]map[string][]string{}
	for _, member := range roster.Members {
		for _, instance := range member.Instances {
			served := model{instance.Pool, instance.Model}
			if engines[served] == nil {
				engines[served] = map[string][]string{}
			}
			engines[served][instance.Revision] = append(engines[served][instance.Revision], instance.Name)
		}
	}
	var alone, unpaired []string
	for served, byRevision := range engines {
		for revision, names := range byRevision {
			if decoders := engines[model{served.pool.Served(), served.name}]; decoders[revision] == nil && !continuesElsewhere(revision, decoders) {
				unpaired = append(unpaired, names...)
			} else if !served.pool.Prefills() && len(names) == 1 && len(byRevision) > 1 && !continuesElsewhere(revision, byRevision) {
				alone = append(alone, names[0])
			}
		}
	}
	if len(unpaired) > 0 {
		s.Warnings = append(s.Warnings, someOf(unpaired)+": no decoder has this prefill worker's model and revision, so it gets no prompts. "+
			"If they have the same weights, give their gates one --revision")
	}
	if len(alone) > 0 {
		s.Warnings = append(s.Warnings, someOf(alone)+": no other engine has its revision, so its answers fail if it does. "+
			"If others have the same weights, give their gates one --revision")
	}
}

func continuesElsewhere(revision string, byRevision map[string][]string) bool {
	for other := range byRevision {
		if other != revision && fleet.Continues(revision, other) {
			return true
		}
	}
	return false
}
