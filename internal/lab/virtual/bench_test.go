//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func BenchmarkLarkspur(b *testing.B) {
	s, err := scenario.Load("../../../scenarios/larkspur-peak.yaml")
	require.NoError(b, err)
	for b.Loop() {
		report, err := virtual.Run(b.Context(), s, virtual.Options{})
		require.NoError(b, err)
		b.Log(report.Summary())
	}
	b.ReportMetric(s.DurationS*float64(b.N)/b.Elapsed().Seconds(), "x-real-time")
}
