package virtual

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const probePeriodS = 5

// probe counts what finding room costs, and prints it for each period.
type probe struct {
	pools [larkspur.PoolCount]poolProbe
	// late requests met no delayed machine, and lateStalled ones did.
	late, lateStalled, refused, messages, locates int
	sumKW, samples                                float64
}

type poolProbe struct {
	commits, rounds, asked, unanswered, released int
	placingS                                     float64
	roundCounts                                  [65]int
	// declines are by refusal and role. wakes and kept count commits to closed instances that were empty or not, by the search's source.
	asks, admits, declines, wakes, kept map[string]int
}

func bump(counts *map[string]int, name string) {
	if *counts == nil {
		*counts = map[string]int{}
	}
	(*counts)[name]++
}

var roleNames = [...]string{"out", "barred", "closed", "open", "cohort", "quick", "solo", "heavy", "keeper", "spare", "capped", "batch"}

func (in *instance) role() plan.Role {
	m := in.machine
	return m.held.Role(in.world.nowS, m.seat.Numbering, m.seat.FirstSlot+plan.Slot(in.position))
}

func (p *probe) answered(in *instance, refusal fleet.Refusal) {
	if refusal != fleet.Admitted && in.world.options.Probe != nil {
		bump(&p.pools[in.Pool].declines, roleNames[in.role()]+"/"+refusal.String())
	}
}

func (p *probe) committed(c *call, in *instance) {
	own := &p.pools[in.Pool]
	own.commits++
	own.rounds += c.rounds
	own.asked += c.asked
	own.unanswered += c.unanswered
	own.roundCounts[min(c.rounds, len(own.roundCounts)-1)]++
	if !c.Waited() && c.Recoveries == 0 {
		own.placingS += in.world.nowS - c.ArrivedS
	}
	bump(&own.admits, roleNames[in.role()]+"/"+c.CandidateSource())
	c.rounds, c.asked, c.unanswered = 0, 0, 0
	if role := in.role(); role == plan.Closed || role == plan.Out {
		if len(in.runs) == 0 {
			bump(&own.wakes, c.CandidateSource())
		} else {
			bump(&own.kept, c.CandidateSource())
		}
	}
}

func (p *probe) ended(r *request) {
	if r.Outcome == record.Refused {
		p.refused++
	}
	target := r.world.run.Targets[r.Class]
	if r.MayWaitS > 0 || r.Tokens == 0 || r.PaceS <= target.FirstS+target.PerPromptTokenMs*float64(r.PromptTokens)/1000 && r.MaxGapS <= target.MaxGapS {
		return
	}
	if slices.ContainsFunc(r.reservations, func(res *reservation) bool { return res.committed && res.machine().stalledUntilS > r.SentS }) {
		p.lateStalled++
	} else {
		p.late++
	}
}

func perSecond(counts map[string]int) string {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return counts[b] - counts[a] })
	var text []string
	for _, name := range names[:min(len(names), 9)] {
		text = append(text, fmt.Sprintf("%s:%.0f", name, float64(counts[name])/probePeriodS))
	}
	return "{" + strings.Join(text, " ") + "}"
}

func (w *world) printProbe() {
	p, out := &w.probe, w.options.Probe
	var commits, rounds, asked int
	for _, own := range p.pools {
		commits, rounds, asked = commits+own.commits, rounds+own.rounds, asked+own.asked
	}
	each := func(count int) float64 { return float64(count) / float64(max(commits, 1)) }
	fmt.Fprintf(out, "T %3.0f kW=%.0f offer=%.0f req/s=%d rounds=%.2f asked=%.2f locates=%.2f msgs=%.2f late=%d lateStalled=%d refused=%d\n", w.nowS, p.sumKW/p.samples,
		w.operator.offerKW, commits/probePeriodS, each(rounds), each(asked), each(p.locates), each(p.messages), p.late, p.lateStalled, p.refused)
	for _, pool := range larkspur.Pools {
		own, all, busy, loads := &p.pools[pool], [len(roleNames)]int{}, [len(roleNames)]int{}, [len(roleNames)]int{}
		for _, in := range w.byPool[pool] {
			role := in.role()
			all[role]++
			if account, ok := in.account.(interface{ Load() plan.Load }); ok && len(in.runs) > 0 {
				busy[role]++
				loads[role] += int(account.Load())
			}
		}
		var roles []string
		for role, count := range all {
			if count > 0 {
				roles = append(roles, fmt.Sprintf("%s:%d/%d@%d", roleNames[role], busy[role], count, loads[role]/max(busy[role], 1)))
			}
		}
		n, p99, seen := float64(max(own.commits, 1)), 0, 0
		for ; float64(seen+own.roundCounts[p99]) < 0.99*float64(own.commits); p99++ {
			seen += own.roundCounts[p99]
		}
		fmt.Fprintf(out, "  %s %3.0f n=%d rounds=%.2f p99=%d asked=%.2f unanswered=%.3f released=%.2f ms=%.0f [%s] wakes%s kept%s declines%s admits%s asks%s\n", pool, w.nowS, own.commits/probePeriodS,
			float64(own.rounds)/n, p99, float64(own.asked)/n, float64(own.unanswered)/n, float64(own.released)/n, 1000*own.placingS/n, strings.Join(roles, " "),
			perSecond(own.wakes), perSecond(own.kept), perSecond(own.declines), perSecond(own.admits), perSecond(own.asks))
	}
	*p = probe{}
}

func (p *probe) asking(c *call, gate reach.Gate, index int, source string) {
	size := "short"
	if c.PromptTokens > 8000 {
		size = "long"
	} else if c.PromptTokens > 2000 {
		size = "mid"
	}
	bump(&p.pools[c.client.world.byName[gate.Name].instances[index].Pool].asks, source+"/"+size)
}
