package feed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestFilesThatCouldNotBeSavedAreSavedLater(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	s.lead(root, 1)
	options := s.options(pki.Router, "router", root)
	options.About = func() report.About { return report.About{Config: "same"} }
	options.StateDir = filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(options.StateDir, nil, 0o600)) // a file in the directory's way
	router, _ := s.router(options)
	problems := func(count int) func() bool {
		return func() bool {
			nodes := Ask(root.batcher.lead.Load(), (*membership.Tracker).Nodes)
			return router.View().Held.Plan != nil && len(nodes) == 1 && len(nodes[0].Problems) == count
		}
	}
	s.eventually("it has a plan", func() bool { return router.View().Held.Plan != nil })
	s.eventually("operators are told", problems(1))
	require.NoError(t, os.Remove(options.StateDir))
	s.eventually("until it can write", problems(0))
	assert.FileExists(t, filepath.Join(options.StateDir, planFile))
	assert.FileExists(t, filepath.Join(options.StateDir, rosterFile))
}
