//go:build long

package e2e_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func TestAFleetIsPlayedByItsHosts(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("faults between sites need all of 127.0.0.0/8")
	}
	takeLargeTurn(t)
	const hosts = 10
	dir, list := t.TempDir(), ""
	in := func(names ...string) string { return filepath.Join(dir, filepath.Join(names...)) }
	for i := range hosts {
		list += fmt.Sprintf("127.0.0.1 1 site/%c\n", 'a'+i%2)
	}
	for name, text := range map[string]string{"hosts.txt": list, "site.yaml": `
fleet: {large: 4, small: 0, routers: 2, machines: 1, controllers: 1}
duration_s: 1
traffic:
  rate: 4
  classes: {large: 1, small: 0, flex: 0}
  prompt_tokens: {mean: 100}
  output_tokens: {mean: 50}
  keys: {count: 40}
  may_run_in: {site: 0.3, area: 0, any: 0.7}
`, "fleet.yaml": `
duration_s: 12
sites: [{name: a, area: south, scenario: site.yaml}, {name: b, area: east, scenario: site.yaml}]
events:
  - {at_s: 1, delay: [site/b], from: sites, delay_ms: 20, back_after_s: 2}
  - {at_s: 2, area: south, curtail: {cut_kw: 1, for_s: 600}}
  - {at_s: 6, kill: site/b}
`} {
		require.NoError(t, os.WriteFile(in(name), []byte(text), 0o600))
	}
	// Below the ports that the system hands out, and apart from other runs of this test and from those of a site's.
	firstPort := strconv.Itoa(12000 + os.Getpid()%100*60)
	output, code := ebbgate(t, "drill", in("fleet.yaml"), "--hosts", in("hosts.txt"), "--out", in("plan"), "--first-port", firstPort, "--tail-s", "3")
	require.Zero(t, code, output)

	var playing sync.WaitGroup
	for i := range hosts {
		playing.Go(func() {
			output, code := ebbgate(t, "drill", "host", in("plan"), "--index", strconv.Itoa(i), "--out", in("gathered", strconv.Itoa(i)))
			assert.Zero(t, code, output)
		})
	}
	playing.Wait()
	output, _ = ebbgate(t, "score", in("gathered"), "--out", in("run"))
	text, err := os.ReadFile(in("run", score.ReportFile))
	require.NoError(t, err, output)
	var report score.FleetReport
	require.NoError(t, json.Unmarshal(text, &report))
	n := report.Requests
	assert.Zero(t, n.Doubled+n.Misrouted+n.OutOfPlace+n.Lost+n.Failed, output)
	assert.Positive(t, n.Stranded, "some keys may not leave the site that lost power\n%s", output)
	assert.Positive(t, report.Sites[0].Guests, "the other clients went to the other site\n%s", output)
	assert.Len(t, report.Faults, 2, output)
	called, err := score.Read(in("run", "a"))
	require.NoError(t, err)
	require.Len(t, called.Commands, 1, output)
	require.NotNil(t, called.Phases.Way, "its part of the call has a timeline\n%s", output)
	assert.Equal(t, []int{2, 1}, []int{called.Phases.Way.Routers.Done, called.Phases.Way.Gates.Done})

	require.NoError(t, os.RemoveAll(in("gathered", "3")))
	output, code = ebbgate(t, "score", in("gathered"), "--out", in("run"))
	assert.NotZero(t, code)
	assert.Contains(t, output, "b: host 3 left no records")
}
