package feed

import (
	"fmt"
	"testing"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// BenchmarkNode is the part of a node's work that grows with the fleet. Its roles are random, which is the worst case.
func BenchmarkNode(b *testing.B) {
	leader := trust{pkitest.New(b).Identity(pki.Controller, "leader")}
	for _, slots := range []int{5000, 50000} {
		var gates []plan.Gate
		for i := range slots / 5 {
			gates = append(gates, declaration(b, fmt.Sprint("gate-", i), 5))
		}
		roster, signed := packRoster(plan.Roster{}.Join(gates...)), signPlan(leader, cutPlan(slots), digest{})
		whole := signed.detail.patchFrom(nil)
		b.Run(fmt.Sprint("plan/", slots), func(b *testing.B) {
			for b.Loop() {
				must(must(verifyOutline(leader, signed.bytes)).whole(must(patched(nil, whole))))
			}
			b.ReportMetric(float64(len(signed.bytes)+len(whole)), "wire-bytes")
		})
		b.Run(fmt.Sprint("roster/", slots), func(b *testing.B) {
			for b.Loop() {
				must(unpackRoster(roster.bytes))
			}
			b.ReportMetric(float64(len(roster.bytes)), "wire-bytes")
		})
	}
}
