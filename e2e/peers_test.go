//go:build long

package e2e_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestTwoNewSitesJoinAsTheGuideSays(t *testing.T) {
	succeeds := func(args ...string) string {
		output, code := ebbgate(t, args...)
		require.Zero(t, code, output)
		return output
	}
	var configs []string
	for _, area := range []string{"south", "east"} {
		dir := t.TempDir()
		succeeds("init", "--dir", dir, "--large-model", "m", "--controllers", "ctl-1."+area, "--name", area+"-1", "--area", area)
		configs = append(configs, filepath.Join(dir, "ebbgate.yaml"))
	}
	text, err := os.ReadFile(configs[0])
	require.NoError(t, err)
	joined := strings.Replace(string(text), "\npeers:\n", "\npeers:\n"+succeeds("peer-entry", "--config", configs[1]), 1)
	require.NoError(t, os.WriteFile(configs[0], []byte(joined), 0o600))
	assert.Contains(t, joined, "ctl-1.east:7403")
	assert.Contains(t, succeeds("config", "check", "--config", configs[0]), "peer east-1, in east: may lease room")
}

// anotherVersion builds a release that differs only in the version that it speaks between sites.
func anotherVersion(t *testing.T) (binary string) {
	t.Helper()
	const source = "internal/control/peering/call.go"
	dir := t.TempDir()
	binary, edited, overlay := filepath.Join(dir, "ebbgate"), filepath.Join(dir, "call.go"), filepath.Join(dir, "overlay.json")
	original, err := filepath.Abs("../" + source)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(edited, []byte(strings.Replace(repositoryText(t, source), `const Version = "`, `const Version = "9`, 1)), 0o600))
	require.NoError(t, os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, original, edited), 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, "../cmd/ebbgate").CombinedOutput()
	require.NoError(t, err, string(output))
	return binary
}

// South is under a ceiling that has it send away all that it can. trickle fails the test if any request fails.
func TestAPeerThatIsSetUpWronglyIsNamedInStatusAndCostsNoRequest(t *testing.T) {
	for name, test := range map[string]struct {
		spoil   func(t *testing.T, east *local.Cluster) (restart *local.Process)
		warning string
	}{
		"no peer port": {func(_ *testing.T, east *local.Cluster) *local.Process {
			east.Routers[0].Edit(func(argv []string) []string {
				return slices.Delete(argv, slices.Index(argv, "--peer-listen"), slices.Index(argv, "--peer-listen")+2)
			})
			return east.Routers[0]
		}, "east-1.*start them with --peer-listen"},
		"other weights": {func(_ *testing.T, east *local.Cluster) *local.Process {
			east.Machines[0].Gate.Edit(func(argv []string) []string { return append(argv, "--revision", "retrained") })
			return east.Machines[0].Gate
		}, "east-1: its pool large has .* at revision @retrained, and this site's has"},
		"another version": {func(t *testing.T, east *local.Cluster) *local.Process {
			binary := anotherVersion(t)
			east.Controllers[0].Edit(func(argv []string) []string { return append([]string{binary}, argv[1:]...) })
			return east.Controllers[0]
		}, `east-1 speaks version 9\d+ between sites, and south-1 version \d+`},
		"an expired certificate": {func(t *testing.T, east *local.Cluster) *local.Process {
			authority, err := pki.OpenAuthority(filepath.Join(east.Dir, "certs"))
			require.NoError(t, err)
			_, err = authority.Issue(pki.Peer{Role: pki.Router, Name: east.Routers[0].Name}, 20*time.Second)
			require.NoError(t, err)
			return east.Routers[0]
		}, "east-1.*expired"},
	} {
		t.Run(name, func(t *testing.T) {
			sites := startSites(t, 1, "south", "east")
			south, east := sites[0], sites[1]
			shows := func(node *local.Process, path, pattern string) {
				require.EventuallyWithT(t, func(c *assert.CollectT) {
					_, page := call(t, "GET", node.URL+path, south.OperatorToken, "")
					assert.True(c, regexp.MustCompile(pattern).MatchString(page), regexp.MustCompile(`"(warnings|peers)":\[.*?]`).FindAllString(page, -1))
				}, patience, poll, pattern)
			}
			trickle(t, south)
			awaitPeer(t, south, "east-1", leases)
			operate(t, south, "curtail", "0kW", "--limit", "--for", "1h", "--no-wait")
			shows(south.Routers[0], "/metrics", `ebbgate_router_forwards_total.*taken.* [1-9]`)

			node := test.spoil(t, east)
			node.Kill()
			require.NoError(t, node.Start())
			shows(south.Controllers[0], "/v1/status", `"warnings":\[[^]]*`+test.warning)
			t.Log(operate(t, south, "status"))
			time.Sleep(5 * time.Second) // past the term of the last lease
		})
	}
}
