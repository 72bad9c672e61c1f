//go:build long

package e2e_test

import (
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// cutPower kills a host's drill and its nodes. The nodes would die with the drill anyway, but only some time after it had ceased to
// answer its witness, and could take a request meanwhile. In a real loss of power, no node outlives the host.
func cutPower(t *testing.T, drill *os.Process, at time.Time) {
	time.Sleep(time.Until(at.Add(-time.Second))) // finding the nodes takes a while
	processes, err := procfs.AllProcs()
	assert.NoError(t, err)
	nodes := slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		stat, err := process.Stat()
		return err != nil || stat.PPID != drill.Pid
	})
	time.Sleep(time.Until(at))
	for _, node := range nodes {
		assert.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	assert.NoError(t, drill.Kill())
}

func TestEachHostPlaysItsOwnPart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a killed host's nodes must die with it")
	}
	takeTurn(t)
	const hosts = 6
	roles := "127.0.0.1 1 " + strings.Join([]string{"controller", "meter", "router", "load", "gate", "gate"}, "\n127.0.0.1 1 ")
	dir := t.TempDir()
	in := func(names ...string) string { return filepath.Join(dir, filepath.Join(names...)) }
	require.NoError(t, os.WriteFile(in("hosts.txt"), []byte(roles), 0o600))
	require.NoError(t, os.WriteFile(in("scenario.yaml"), []byte(strings.Replace(busySite, "clock_scale: 0.5", "", 1)+`
duration_s: 10
events:
  - {at_s: 1, isolate: router/1, from: controllers, back_after_s: 3}
  - {at_s: 2, kill: controller/leader}
  - {at_s: 3, kill: machine/0-1, back_after_s: 1}
  - {at_s: 5, curtail: {cut_kw: 1, for_s: 600}}
  - {at_s: 6, kill: machine/2, outside: true}
  - {at_s: 9, burst: {requests: 1, over_s: 0.1, class: large, prompt_tokens: {mean: 10}, output_tokens: {mean: 5000}}}
`), 0o600))
	// Below the ports that the system hands out, and apart from other runs of this test.
	firstPort := strconv.Itoa(20000 + os.Getpid()%200*50)
	output, code := ebbgate(t, "drill", in("scenario.yaml"), "--hosts", in("hosts.txt"), "--out", in("plan"), "--first-port", firstPort, "--tail-s", "2")
	require.Zero(t, code, output)

	require.Contains(t, output, "kill hosts 5.")
	paths, err := filepath.Glob(in("plan", "hosts", "*", "*.yaml"))
	require.NoError(t, err)
	digests := map[string]int{}
	for _, path := range paths {
		if site, err := config.Load(path); err == nil {
			digests[site.Digest]++
		}
	}
	assert.Equal(t, []int{hosts}, slices.Collect(maps.Values(digests)), "every host has the same config")

	start := time.Now().Add(10 * time.Second).Truncate(time.Second)
	var lostPowerS float64
	var playing sync.WaitGroup
	for i := range hosts {
		playing.Go(func() {
			index := strconv.Itoa(i)
			args := []string{"drill", "host", in("plan"), "--index", index, "--start", start.Format(time.RFC3339), "--out", in("gathered", index)}
			if doomed := command(t, args...); i == 5 && assert.NoError(t, doomed.Start()) {
				cutPower(t, doomed.Process, start.Add(8*time.Second)) // two seconds off the timetable
				lostPowerS = time.Since(start).Seconds()
				assert.Error(t, doomed.Wait())
			}
			output, code := ebbgate(t, args...)
			assert.Zero(t, code, output)
		})
	}
	playing.Wait()
	output, _ = ebbgate(t, "score", in("gathered"), "--out", in("run"))
	report, err := score.Read(in("run"))
	require.NoError(t, err, output)
	assert.Positive(t, report.Requests.Unfinished, output)
	report.Requests.Completed += report.Requests.Unfinished
	requireRightAnswers(t, report, output)
	assert.InDelta(t, lostPowerS, report.Faults[len(report.Faults)-1].AtS, 0.5, "its witness saw when it truly struck")
	assert.Equal(t, report.Run.PlannedRequests, report.Requests.Sent)
	assert.GreaterOrEqual(t, report.Stalls.HostSeconds, (hosts-1)*10, "each host's probe has recorded its seconds")
	assert.Len(t, report.Phases.Hosts, 5, "every role's time is divided")
	assert.NotEmpty(t, report.Phases.Requests)
	assert.True(t, slices.ContainsFunc(report.Phases.Processes, func(use score.RoleUse) bool { return use.Role == "router" && use.Count == 3 && use.MB > 0 }))

	require.NoError(t, os.RemoveAll(in("gathered", "4")))
	output, code = ebbgate(t, "score", in("gathered"), "--out", in("run"))
	assert.NotZero(t, code)
	assert.Contains(t, output, "host 4 left no records")
}
