package api

import (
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
