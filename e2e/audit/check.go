//go:build long

package audit

import (
	"fmt"
	"slices"
)

// Verdict is what Check found.
type Verdict struct {
	// Breaches are wrong however busy the machine was, unless it all but stopped.
	Breaches []Breach
	// Delays break a promise about time, or one that timeouts decide, by more than the audit's own stalls explain.
	Delays []Breach
	// Excused would be among those, but for those stalls.
	Excused []Breach
	// Counts says what the run reached, so that an empty run cannot pass for a clean one.
	Counts map[string]int
	// LongestGapS is the longest wait for a token by a request that a fault touched.
	LongestGapS float64
	// Cuts has a line for each command that was held long enough to judge.
	Cuts []string
}

// Breach is one broken promise.
type Breach struct{ Rule, Detail string }

type checker struct {
	*History
	Verdict
	accelerators int
}

// Check judges a history from a site with that many accelerators.
func Check(history *History, accelerators int) Verdict {
	c := checker{history, Verdict{Counts: map[string]int{"faults": len(history.Faults), "stalls": len(history.Stalls)}}, accelerators}
	starts := map[int][]Start{}
	for _, start := range history.Starts {
		starts[start.Request] = append(starts[start.Request], start)
	}
	for _, request := range history.Requests {
		c.checkRequest(request, request.runs(starts[request.ID]))
	}
	c.checkCap()
	c.checkCommands()
	c.checkEvidence()
	c.checkCuts()
	return c.Verdict
}

func (c *checker) breach(rule, format string, args ...any) {
	c.Breaches = append(c.Breaches, Breach{rule, fmt.Sprintf(format, args...)})
}

// delay reports that something in the span was overS late, unless the audit was itself stalled for that long.
func (c *checker) delay(span Span, overS float64, rule, format string, args ...any) {
	totalS, _ := c.stalledS(span)
	c.unlessStalled(&c.Delays, span, totalS, overS, Breach{rule, fmt.Sprintf(format, args...)})
}

// wrong is delay for what no shortage of CPU should cause, and so fails a run on any machine.
// Only one stall that is long enough excuses it: short ones add up to a delay, but never look like a failure.
func (c *checker) wrong(span Span, overS float64, rule, format string, args ...any) {
	_, longestS := c.stalledS(span)
	c.unlessStalled(&c.Breaches, span, longestS, overS, Breach{rule, fmt.Sprintf(format, args...)})
}

func (c *checker) stalledS(span Span) (totalS, longestS float64) {
	for _, stall := range c.Stalls {
		overlapS := max(0, stall.overlapS(span))
		totalS, longestS = totalS+overlapS, max(longestS, overlapS)
	}
	return totalS, longestS
}

func (c *checker) unlessStalled(into *[]Breach, span Span, stalledS, overS float64, breach Breach) {
	breach.Detail += fmt.Sprintf("; meanwhile the audit stalled for %.2f s%s", stalledS, c.worstWait(span))
	if stalledS >= overS {
		into = &c.Excused
	}
	*into = append(*into, breach)
}

// worstWait names the node that waited longest for a core. It is evidence for the reader, and excuses nothing.
func (c *checker) worstWait(span Span) string {
	waitedS, worst := map[string]float64{}, ""
	for _, wait := range c.Waits {
		if wait.overlaps(span) && wait.Role != Controller {
			node := fmt.Sprintf("%s %d", wait.Role, wait.Index)
			waitedS[node] += wait.WaitedS
			if waitedS[node] > waitedS[worst] {
				worst = node
			}
		}
	}
	if worst == "" {
		return ""
	}
	return fmt.Sprintf(", and %s waited %.2f s for a core", worst, waitedS[worst])
}

// faultsIn returns the faults during the span on nodes of those roles.
func (c *checker) faultsIn(span Span, roles ...Role) []Fault {
	var faults []Fault
	for _, fault := range c.Faults {
		if fault.overlaps(span) && slices.Contains(roles, fault.Role) {
			faults = append(faults, fault)
		}
	}
	return faults
}
