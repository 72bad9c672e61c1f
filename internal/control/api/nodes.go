package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// liveS is how long a node may be silent before its last report.About is ignored.
const liveS = 3.0

// describeNodes adds what live nodes say of themselves. The first is this controller.
func (s *Status) describeNodes(nodes []report.Node) {
	s.ConfigDiffers = []string{}
	having, observing := map[string][]string{}, 0
	var otherKeys []string
	rests := restsByMachine(s.Rest)
	for _, node := range nodes {
		if node.SilentS > liveS {
			continue
		}
		if node.Config != nodes[0].Config {
			s.ConfigDiffers = append(s.ConfigDiffers, node.Name)
		}
		if node.Keys != "" && node.Keys != nodes[0].Keys {
			otherKeys = append(otherKeys, node.Name)
		}
		if m := rests[node.Name]; m != nil && (m.State == rest.Stopping || m.State == rest.Waking) {
			continue // Its engines are expected to be down.
		}
		for _, problem := range node.Problems {
			having[problem] = append(having[problem], node.Name)
		}
		if node.Observing {
			observing++
		}
	}
	if len(s.ConfigDiffers) > 0 {
		s.Warnings = append(s.Warnings,
			fmt.Sprintf("the config of %s differs from that of %s, which plans", someOf(s.ConfigDiffers), nodes[0].Name))
	}
	if len(otherKeys) > 0 {
		s.Warnings = append(s.Warnings, fmt.Sprintf("the keys of %s differ from those of %s, so a removed key may still work: "+
			"copy the credentials file to every router and controller", someOf(otherKeys), nodes[0].Name))
	}
	s.warnOfProblems(having)
	if warning := liveRoutersOf(nodes).warning(); warning != "" {
		s.Warnings = append(s.Warnings, warning)
	}
	if s.Uncut() {
		s.explainOffer(observing)
	}
}

// warnOfProblems names the nodes that have each. Every kind has a limit of its own, so that many of one kind hide no other.
func (s *Status) warnOfProblems(having map[string][]string) {
	const mostOfAKind, kindWords = 8, 3
	counts, leftOut := map[string]int{}, 0
	for _, problem := range slices.Sorted(maps.Keys(having)) {
		words := strings.SplitN(problem, " ", kindWords+1)
		kind := strings.Join(words[:min(len(words), kindWords)], " ")
		if words[0] == "engine" { // its name follows
			kind = words[0]
		}
		if counts[kind]++; counts[kind] > mostOfAKind {
			leftOut++
		} else {
			s.Warnings = append(s.Warnings, someOf(having[problem])+": "+problem)
		}
	}
	if leftOut > 0 {
		s.Warnings = append(s.Warnings, fmt.Sprintf("nodes have %d more problems of those kinds", leftOut))
	}
}

// isTrial reports whether there are gates, and all of them only observe.
func isTrial(nodes []report.Node) bool {
	gates := slices.DeleteFunc(slices.Clone(nodes), func(node report.Node) bool { return !node.Gate })
	return len(gates) > 0 && !slices.ContainsFunc(gates, func(gate report.Node) bool { return !gate.Observing })
}

// someOf sorts names, and lists the first few.
func someOf(names []string) string {
	const most = 8
	slices.Sort(names)
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// explainOffer names the engines that add nothing to the offer because others feed them.
func (s *Status) explainOffer(observing int) {
	var reasons []string
	if s.Reason != "" {
		reasons = append(reasons, s.Reason)
	}
	shared, serving := 0, 0
	for _, pool := range s.Pools {
		shared, serving = shared+pool.Shared, serving+pool.Open+pool.Idle+pool.Draining
	}
	if shared > 0 {
		reasons = append(reasons, fmt.Sprintf("the offer leaves out %d of %d instances, "+
			"which also run requests that came around Ebbgate and so cannot be emptied", shared, serving))
	}
	if observing > 0 {
		reasons = append(reasons, fmt.Sprintf("%d gates only observe, so their engines take no work and offer nothing; "+
			"`ebbgate offer` on their logs says what they could", observing))
	}
	s.Reason = strings.Join(reasons, "; ")
}
