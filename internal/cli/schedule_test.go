package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
)

func TestADaysCeilingsFromOneFile(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"day":     "start,end,limit MW\n1999-12-31 20:00Z,1999-12-31 23:00Z,3\n1999-12-31 23:00Z,2000-01-01 09:00Z,6\n2000-01-01 16:00Z,2000-01-01 20:00Z,1\n",
		"revised": "start,end,limit MW\n2000-01-01 16:00Z,2000-01-01 20:00Z,6.5\n",
		"broken":  "start,end,limit MW\n2000-01-02 16:00Z,2000-01-02 20:00Z,6\n2002-01-01 16:00Z,2002-01-01 20:00Z,6\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	withControllers(t, func(t *testing.T, c *apitest.Cluster) {
		for _, step := range []struct {
			line string
			code int
			want string
		}{
			{"schedule DIR/day --dry-run", 0, "1000 kW from 2000-01-01T16:00:00Z to 2000-01-01T20:00:00Z"},
			{"schedule DIR/broken --id b", 1, "more than a year ahead (the ceiling from 2002-01-01T16:00:00Z)"},
			{"release b:1", 1, "no command has the id"},
			{"schedule DIR/day --id day --feed nowhere", 1, "nowhere"},
			{"schedule DIR/day --id day", 0, "Left out       1 of 3 ceilings"},
			{"status", 0, "day:2: stay under 6000 kW"},
			{"kill the leader", 0, ""},
			{"schedule DIR/day --id day", 0, "Repeat"},
			{"schedule DIR/revised --id day", 1, "already used for a different schedule"},
			{"schedule DIR/revised", 0, "release --schedule day"},
			{"schedule DIR/revised", 0, "Repeat"},
			{"schedule DIR/revised --id r --replaces day --json", 0, `"schedule": "r"`},
			{"schedule DIR/day --id day", exitUnconfirmed, "an id never runs twice"},
			{"release --schedule r", 0, "(cancelled)"},
			{"release --schedule x", 1, "no schedule has the id"},
		} {
			if step.line == "kill the leader" {
				leader, _ := c.Leader()
				c.Stop(leader)
				continue
			}
			stdout, problem, code := verb(t, strings.ReplaceAll(step.line, "DIR", dir))
			assert.Equal(t, step.code, code, "%s: %s", step.line, problem)
			assert.Contains(t, stdout+problem, step.want, step.line)
		}
	})
}
