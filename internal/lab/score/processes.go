package score

import (
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// RoleUse is what all the processes of one role used, before any command or under the first. Sums are means over those seconds,
// and the busiest process's figures are the most of any second.
type RoleUse struct {
	InCut bool `json:"in_cut"`
	record.ProcessUse
}

// useByRole describes the seconds that ended within a span.
func (h *hosts) useByRole(fromS, toS float64, inCut bool) (uses []RoleUse) {
	sums := map[string]record.ProcessUse{}
	for _, host := range slices.Sorted(maps.Keys(h.seconds)) {
		within := slices.DeleteFunc(slices.Clone(h.seconds[host]), func(s record.HostSecond) bool { return s.AtS <= fromS || s.AtS > toS })
		counts := map[string]int{}
		for _, second := range within {
			part := min(h.run.ClockScale/(toS-fromS), 1/float64(len(within))) // A host that has died adds nothing from then on.
			for _, use := range second.Processes {
				sum := sums[use.Role]
				sum.Role, sum.Cores, sum.MB = use.Role, sum.Cores+part*use.Cores, sum.MB+part*use.MB
				sum.BusiestCores, sum.LargestMB = max(sum.BusiestCores, use.BusiestCores), max(sum.LargestMB, use.LargestMB)
				if more := use.Count - counts[use.Role]; more > 0 {
					sum.Count, counts[use.Role] = sum.Count+more, use.Count
				}
				sums[use.Role] = sum
			}
		}
	}
	for _, role := range slices.Sorted(maps.Keys(sums)) {
		uses = append(uses, RoleUse{inCut, sums[role]})
	}
	return uses
}

func (p *page) processes(uses []RoleUse) {
	if len(uses) > 0 {
		p.line("\n%-26s %6s %8s %7s %14s %11s", "Processes", "count", "cores", "GB", "busiest, cores", "largest, GB")
	}
	for _, u := range uses {
		p.line("  %-24s %6d %8.1f %7.1f %14.2f %11.2f", u.Role+whenText(u.InCut), u.Count, u.Cores, u.MB/1000, u.BusiestCores, u.LargestMB/1000)
	}
}

func whenText(inCut bool) string {
	return map[bool]string{false: " before", true: " during a cut"}[inCut]
}
