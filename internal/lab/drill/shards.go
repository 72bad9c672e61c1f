package drill

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// Heavy traffic is sent by several `ebbgate load` processes. One would run out
// of file descriptors, and get one node's share of the CPU for many nodes' tokens.
const (
	ratePerShard = 80
	maxShards    = 16
	// shardStartup is the time that they get before the run starts.
	shardStartup = time.Second
)

const shardScenario = "fleet: {large: %d, small: %d, routers: %d, machines: 1}\nduration_s: %f\ntrace: traffic.csv\n"

// startShards starts the generators, unless the traffic is light enough for
// this process to send, and returns when the run is to start.
func (d *drill) startShards(binary string, run record.Run) (start time.Time, err error) {
	count := min(int(float64(run.PlannedRequests+run.PlannedFollowUps)/run.DurationS/ratePerShard), maxShards)
	if count < 2 {
		return time.Now(), nil
	}
	// The shards replay a trace, since the scenario may have been changed since it was read.
	dir := filepath.Join(d.cluster.Dir, "logs")
	scenarioPath := filepath.Join(dir, "traffic.yaml")
	self, err := os.Executable()
	err = cmp.Or(
		err,
		traffic.WriteTrace(d.Scenario, filepath.Join(dir, "traffic.csv")),
		os.WriteFile(scenarioPath, fmt.Appendf(nil, shardScenario, d.Fleet.Large, d.Fleet.Small, d.Fleet.Routers, d.DurationS), 0o600),
	)
	if err != nil {
		return start, err
	}
	start = time.Now().Add(shardStartup)
	for index := range count {
		name := "load-" + strconv.Itoa(index)
		shard := local.NewProcess(name, "", dir, 1, cmp.Or(binary, self), "load", scenarioPath,
			"--cluster", filepath.Join(d.cluster.Dir, local.ManifestFile), "--out", d.cluster.RecordPath(&local.Process{Name: name}),
			"--start", start.Format(time.RFC3339Nano), "--shards", strconv.Itoa(count), "--shard", strconv.Itoa(index))
		if err := shard.Start(); err != nil {
			return start, err
		}
		d.shards = append(d.shards, shard)
	}
	return start, nil
}

// waitForShards fails if one ends with anything to say.
func (d *drill) waitForShards(ctx context.Context) error {
	for _, shard := range d.shards {
		shard.Wait(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if said := shard.LogTail(); said != "" {
			return fmt.Errorf("%s: %s", shard.Name, said)
		}
	}
	return nil
}

func (d *drill) killShards() {
	for _, shard := range d.shards {
		shard.Kill()
	}
}
