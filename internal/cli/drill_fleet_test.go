package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFleetIsDrilledFromTheCommandLine(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml": "duration_s: 5\nsites: [{name: a, area: south, scenario: site.yaml}, {name: b, area: east, scenario: site.yaml}]",
		"site.yaml":  "fleet: {large: 2, small: 0, routers: 1, machines: 2}\nduration_s: 5\ntrace: site.csv",
		"site.csv":   "at_s,class,prompt_tokens,output_tokens,may_run_in,may_wait_s\n1,large,100,10,any,60",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	drill := func(flags ...string) (string, error) {
		var out strings.Builder
		cmd := newDrill()
		cmd.SetOut(&out)
		cmd.SetErr(&out)
		cmd.SetArgs(append([]string{filepath.Join(dir, "fleet.yaml"), "--out", dir}, flags...))
		err := cmd.ExecuteContext(t.Context())
		return out.String(), err
	}
	out, err := drill("--virtual", "--scale", "2", "--seed", "4", "--history")
	require.NoError(t, err, out)
	assert.Contains(t, out, "at scale 2, 5 s, seed 4")
	assert.Contains(t, out, "4 sent: 4 completed")
	for _, file := range []string{"report.json", "a/report.json", "b/power.csv", "b/history.jsonl"} {
		assert.FileExists(t, filepath.Join(dir, file))
	}
	_, err = drill("--scale", "600")
	assert.ErrorContains(t, err, "a smaller --scale, or --virtual", "real processes are counted before any starts")
	_, err = drill("--virtual", "--routers", "3")
	assert.ErrorContains(t, err, "--routers: is for one site")
	_, err = drill("--virtual", "--scale", "0")
	assert.ErrorContains(t, err, "must be above 0")
}
