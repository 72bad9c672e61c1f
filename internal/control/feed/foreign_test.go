package feed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestARouterTakesUpOnlyItsOwnSitesFiles(t *testing.T) {
	s, next, other := newSite(t), pkitest.New(t), pkitest.New(t)
	options := s.options(pki.Router, "router")
	options.StateDir = t.TempDir()
	startsWithFiles := func(identity *pki.Identity) bool {
		options.Identity = identity
		n := &Node{holder: newHolder(options, func(*View) {})}
		n.loadRoster()
		n.loadPlan()
		require.Equal(t, n.View().roster != nil, n.saved.Load() != nil)
		return n.saved.Load() != nil
	}
	h := newHolder(options, func(*View) {})
	require.True(t, h.save(planFile, encode(savedPlan{Format: planFileFormat, Plan: &plan.Plan{}})))
	require.True(t, h.save(rosterFile, packRoster(plan.Roster{Numbering: 1}).bytes))
	assert.True(t, startsWithFiles(options.Identity), "files from before they named their site")

	path := filepath.Join(next.Dir, "ca.crt")
	own, err := os.ReadFile(path)
	require.NoError(t, err)
	old, err := os.ReadFile(filepath.Join(s.authority.Dir, "ca.crt"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(own, old...), 0o600))
	assert.True(t, startsWithFiles(next.Identity(pki.Router, "router")), "while one authority replaces another")
	require.NoError(t, os.WriteFile(path, own, 0o600))
	assert.True(t, startsWithFiles(next.Identity(pki.Router, "router")), "and after")

	for range 2 {
		assert.False(t, startsWithFiles(other.Identity(pki.Router, "router")))
	}
}
