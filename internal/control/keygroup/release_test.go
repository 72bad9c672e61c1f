package keygroup

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Release 0.6.0 wrote these files as whole programs, with a snapshot of each group and entries after it: see testdata/write.sh.
func TestBothGroupsOfRelease060OpenWhole(t *testing.T) {
	for name, wipesOne := range map[string]bool{"whole": false, "one copies the snapshots": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				c.Names, c.oldSite = []string{"controller-0", "controller-1", "controller-2"}, true
				defer c.Crash(c.Names...)
				output, err := exec.Command("tar", "-xzf", "testdata/0.6.0.tar.gz", "--no-same-owner", "-C", c.Root).CombinedOutput()
				require.NoError(t, err, "%s", output)
				listed, err := os.ReadFile(filepath.Join(c.Root, "answered.txt"))
				require.NoError(t, err)
				answered := slices.Compact(slices.Sorted(strings.FieldsSeq(string(listed))))
				if wipesOne {
					c.Wipe("controller-0")
				}
				c.StartAll()
				time.Sleep(5 * time.Second)
				for _, name := range c.Names {
					held := c.Member(name).replica.Load().machine.summary.Load()
					assert.Equal(t, len(answered), held.records, name)
					assert.EqualValues(t, len(answered), held.finishes, name)
					c.Member(name).ledger.View(func(s *command.State) { assert.Len(t, s.Cordons, 2, name) })
				}
			})
		})
	}
}
