// Controller measures real controller processes under the report streams of a
// large fleet. Every gate and router has its own certificate and TLS stream; only
// the engines behind them are stood in for, by counters that follow the plans.
//
//	go run ./bench/controller --scale 10 --relays 8
//
// With --virtual it measures only the planner, on the reports of a virtual drill.
//
// On separate machines, write a site with --hosts and --dir, and copy that folder to each. Start the controllers
// as it prints, and one copy of the fleet on each other machine, with --shard N --dir DIR --every 1s.
//
// It must run from the repository's root.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

var (
	scenarioPath = pflag.String("scenario", "scenarios/larkspur-peak.yaml", "gives the fleet, the traffic and the cut")
	scale        = pflag.Int("scale", 10, "copies of the fleet, its routers and its traffic; each is a process")
	shard        = pflag.Int("shard", -1, "run that copy of the fleet against the site in --dir; the benchmark passes this to itself")
	relays       = pflag.Int("relays", 8, "relay-only controllers, beside the three that vote")
	threads      = pflag.Int("cores", 8, "GOMAXPROCS of each controller")
	measureFor   = pflag.Duration("for", time.Minute, "how long to measure; the cut is called half way")
	inVirtual    = pflag.Bool("virtual", false, "time only the planner, on copies of a virtual drill's reports")
	hosts        = pflag.StringSlice("hosts", nil, "only write a site into --dir, for three voters and any relays on these hosts")
	every        = pflag.Duration("every", 0, "with --shard, how often to print the worst plan age and the most instances taken for silent")
	keep         = pflag.String("dir", "", "where to keep the controllers' logs (default: a temporary directory)")
)

// warmUp outlasts the longest answer, so that instances are as full as they get.
const warmUp = 25 * time.Second

func main() {
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "controller:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	reference, err := scenario.Load(*scenarioPath)
	if err != nil {
		return err
	}
	if *inVirtual {
		return runVirtual(ctx, reference)
	}
	if *shard >= 0 {
		return runShard(ctx, reference)
	}
	if len(*hosts) > 0 {
		return writeSite(*keep, *hosts)
	}
	dir := *keep
	if dir == "" {
		dir, err = os.MkdirTemp("", "ebbgate-bench")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	site, err := startSite(ctx, dir)
	defer site.stop()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fleet := &shards{clock: clock.New(1), instancesEach: reference.Fleet.Large + reference.Fleet.Small}
	if err := join(ctx, fleet, dir, reference.Fleet); err != nil {
		return err
	}
	fleet.clock.Sleep(ctx, warmUp.Seconds())
	return measure(ctx, site, fleet, float64(*scale)*reference.Events[0].Curtail.CutKW)
}

// join starts one copy of the fleet, and then all the others at once, to see what their arrival does to it.
func join(ctx context.Context, fleet *shards, dir string, each scenario.Fleet) error {
	for _, count := range slices.Compact([]int{1, *scale}) {
		fleet.resetWorst()
		began := time.Now()
		if err := fleet.start(ctx, dir, count); err != nil {
			return err
		}
		if err := fleet.awaitWhole(ctx); err != nil {
			return err
		}
		fmt.Printf("%d gates and %d routers had joined after %.1f s; the oldest plan on any of the first %d was %.2f s old\n",
			count*each.Machines, count*each.Routers, time.Since(began).Seconds(), each.Machines+each.Routers, fleet.first().OldestS)
	}
	return nil
}

func measure(ctx context.Context, site *site, fleet *shards, cutKW float64) error {
	before, err := site.scrape(ctx)
	if err != nil {
		return err
	}
	fleet.resetWorst()
	began, start := time.Now(), fleet.total()
	fleet.clock.Sleep(ctx, measureFor.Seconds()/2)
	sent := time.Now()
	if _, err := site.client.Curtail(ctx, command.Request{ID: "bench", CutKW: &cutKW, ForS: 3600}); err != nil {
		return err
	}
	acknowledged := time.Since(sent)
	if err := fleet.await(ctx, func(t tally) bool { return t.HaveCut }); err != nil {
		return err
	}
	delivered := time.Since(sent)
	fleet.clock.Sleep(ctx, measureFor.Seconds()/2)
	after, err := site.scrape(ctx)
	if err != nil {
		return err
	}
	elapsedS := time.Since(began).Seconds()
	status, err := site.client.Status(ctx)
	if err != nil {
		return err
	}
	leader := slices.IndexFunc(after, func(m metrics) bool { return m.leads() })
	if leader < 0 || !before[leader].leads() {
		return fmt.Errorf("the leader changed during the measurement; see the logs in %s with --dir", site.dir)
	}
	fmt.Printf("%.0f reports/s, %.0f requests/s, %d running answers; at the end: %s, %.0f of %.0f kW, %d nodes silent, %d on an old plan\n",
		float64(fleet.total().Reports-start.Reports)/elapsedS, status.Service.AcceptedPerS, fleet.total().Running,
		status.State, status.DeliveredKW, cutKW, len(status.Silent), len(status.OldPlan))
	fmt.Println("planning:", after[leader].planTimesSince(before[leader]))
	fmt.Printf("command: acknowledged in %d ms, on every gate and router in %d ms\n", acknowledged.Milliseconds(), delivered.Milliseconds())
	fmt.Printf("sent to a gate: %.0f bytes/s; to a router: %.0f\n",
		(fleet.total().GateBytes-start.GateBytes)/elapsedS, (fleet.total().RouterBytes-start.RouterBytes)/elapsedS)
	printWorst(fleet, "no fault")

	if err := printCosts(site, before, after, elapsedS); err != nil {
		return err
	}
	if err := reconnectAll(ctx, site, fleet); err != nil {
		return err
	}
	return faults(ctx, site, fleet)
}

// reconnectAll pauses every controller and relay until all streams have timed out.
func reconnectAll(ctx context.Context, site *site, fleet *shards) error {
	for _, process := range site.processes {
		process.Pause()
	}
	fleet.clock.Sleep(ctx, faultWatchS)
	for _, process := range site.processes {
		process.Resume()
	}
	resumed := time.Now()
	if err := fleet.awaitWhole(ctx); err != nil {
		return err
	}
	fmt.Printf("every controller and relay paused for %g s: the fleet was whole again %.1f s later\n",
		faultWatchS, time.Since(resumed).Seconds())
	fleet.clock.Sleep(ctx, faultWatchS)
	return nil
}

func faults(ctx context.Context, site *site, fleet *shards) error {
	for _, f := range []struct {
		name string
		// after is the victim's place among the voters after the leader or, from voters on, among all.
		after  int
		strike func(*local.Process)
	}{
		{"relay paused", voters, (*local.Process).Pause},
		{"relay killed", voters + 1, (*local.Process).Kill},
		{"follower paused", 1, (*local.Process).Pause},
		{"leader paused", 0, (*local.Process).Pause},
		{"leader killed", 0, (*local.Process).Kill},
	} {
		status, err := site.client.Status(ctx)
		if err != nil {
			return err
		}
		leader := slices.IndexFunc(site.processes, func(p *local.Process) bool { return p.Name == status.Leader })
		if f.after >= len(site.processes) {
			continue
		}
		victim := site.processes[(leader+f.after)%voters]
		if f.after >= voters {
			victim = site.processes[f.after]
		}
		f.strike(victim)
		watch(ctx, fleet, f.name)
		victim.Resume()
		fleet.clock.Sleep(ctx, faultWatchS)
	}
	for _, process := range site.processes[:voters] {
		if left, err := scrapeOne(ctx, process); err == nil {
			fmt.Printf("%s then has %.0f streams; it leads: %t\n", process.Name, left.sum("ebbgate_feed_streams"), left.leads())
		}
	}
	return ctx.Err()
}

const faultWatchS = 5.0

// watch reports how long any node went without a plan, and how much of the fleet any plan gave up on.
func watch(ctx context.Context, fleet *shards, name string) {
	fleet.resetWorst()
	fleet.clock.Sleep(ctx, faultWatchS)
	printWorst(fleet, name)
}

func printWorst(fleet *shards, name string) {
	worst := fleet.total()
	fmt.Printf("%s: oldest plan on any node %.2f s; instances taken for silent %d; longest stall of the fleet's processes %.2f s\n",
		name, worst.OldestS, worst.Out, worst.StalledS)
}

func printCosts(site *site, before, after []metrics, elapsedS float64) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "process\tstreams\tcores\tmemory MB\tsent MB/s")
	for i, process := range site.processes {
		rate := func(name string) float64 { return (after[i].sum(name) - before[i].sum(name)) / elapsedS }
		name := process.Name
		if after[i].leads() {
			name += " (leader)"
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.2f\t%.0f\t%.1f\n", name, after[i].sum("ebbgate_feed_streams"),
			rate("process_cpu_seconds_total"), after[i].sum("process_resident_memory_bytes")/1e6, rate("ebbgate_feed_sent_bytes_total")/1e6)
	}
	return table.Flush()
}
