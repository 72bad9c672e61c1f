package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestStatusNamesANodeWhoseKeysDiffer(t *testing.T) {
	var status Status
	status.describeNodes([]report.Node{
		{Name: "c1", About: report.About{Keys: "new"}}, {Name: "r1", About: report.About{Keys: "new"}},
		{Name: "r2", About: report.About{Keys: "old"}}, {Name: "g1", Gate: true},
	})
	require.Len(t, status.Warnings, 1)
	assert.Contains(t, status.Warnings[0], "the keys of r2 differ from those of c1")
}

func TestDownEnginesHideNoOtherProblem(t *testing.T) {
	nodes := []report.Node{{Name: "c0"}, {Name: "g0"}, {Name: "r0"}}
	for engine := range 20 {
		nodes[1].Problems = append(nodes[1].Problems, fmt.Sprintf("engine %d takes no work", engine))
	}
	nodes[2].Problems = []string{"the old keys stay in force"}
	var status Status
	status.describeNodes(nodes)
	assert.Subset(t, status.Warnings, []string{"r0: the old keys stay in force", "nodes have 12 more problems of those kinds"})
}
