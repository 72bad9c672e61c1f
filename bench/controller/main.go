// Controller measures real controller processes under the report streams of a
// large fleet. Every gate and router has its own certificate and TLS stream; only
// the engines behind them are stood in for, by counters that follow the plans.
//
//	go run ./bench/controller --scale 10 --relays 8
//
// It must run from the repository's root.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

var (
	scenarioPath = pflag.String("scenario", "scenarios/larkspur-peak.yaml", "gives the fleet, the traffic and the cut")
	scale        = pflag.Float64("scale", 10, "multiplies the fleet, the routers, the traffic and the cut")
	relays       = pflag.Int("relays", 8, "relay-only controllers, beside the three that vote")
	cores        = pflag.Int("cores", 8, "GOMAXPROCS of each controller")
	measureFor   = pflag.Duration("for", time.Minute, "how long to measure; the cut is called half way")
	keep         = pflag.String("dir", "", "where to keep the controllers' logs (default: a temporary directory)")
)

// warmUp outlasts the longest answer, so that instances are as full as they get.
const warmUp = 25 * time.Second

func main() {
	pflag.Parse()
	// A collection here stalls the whole fleet at once, which no real fleet suffers. This makes them rare.
	debug.SetGCPercent(600)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "controller:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	reference, err := scenario.Load(*scenarioPath)
	if err != nil {
		return err
	}
	s, err := reference.Scaled(*scale)
	if err != nil {
		return err
	}
	s.Fleet.Routers, s.DurationS = max(int(float64(reference.Fleet.Routers)**scale), 1), 3600
	dir := *keep
	if dir == "" {
		if dir, err = os.MkdirTemp("", "ebbgate-bench"); err != nil {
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
	began := time.Now()
	fleet, err := startFleet(ctx, site, s)
	if err != nil {
		return err
	}
	fmt.Printf("%d gates with %d instances and %d routers joined in %.1f s\n",
		len(fleet.gates), s.Fleet.Large+s.Fleet.Small, len(fleet.routers), time.Since(began).Seconds())
	fleet.clock.Sleep(ctx, warmUp.Seconds())
	return measure(ctx, site, fleet, s.Events[0].Curtail.CutKW)
}

func measure(ctx context.Context, site *site, fleet *fleetOf, cutKW float64) error {
	before, err := site.scrape(ctx)
	if err != nil {
		return err
	}
	began, reportsBefore := time.Now(), fleet.reports.Load()
	fleet.clock.Sleep(ctx, measureFor.Seconds()/2)
	sent := time.Now()
	if _, err := site.client.Curtail(ctx, command.Request{ID: "bench", CutKW: &cutKW, ForS: 3600}); err != nil {
		return err
	}
	acknowledged := time.Since(sent)
	if err := fleet.await(ctx, func(p *plan.Plan) bool { return p.Cut != nil }); err != nil {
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
		float64(fleet.reports.Load()-reportsBefore)/elapsedS, status.Service.AcceptedPerS, fleet.running(),
		status.State, status.DeliveredKW, cutKW, len(status.Silent), len(status.OldPlan))
	fmt.Println("planning:", after[leader].planTimesSince(before[leader]))
	fmt.Printf("command: acknowledged in %d ms, on every gate and router in %d ms; a plan is %d bytes\n",
		acknowledged.Milliseconds(), delivered.Milliseconds(), len(fleet.gates[0].node.Export()))

	if err := printCosts(site, before, after, elapsedS); err != nil {
		return err
	}
	return faults(ctx, site, fleet)
}

func faults(ctx context.Context, site *site, fleet *fleetOf) error {
	for _, f := range []struct {
		name string
		// after is the victim's place after the leader.
		after  int
		strike func(*local.Process)
	}{
		{"follower paused", 1, (*local.Process).Pause},
		{"leader paused", 0, (*local.Process).Pause},
		{"leader killed", 0, (*local.Process).Kill},
	} {
		status, err := site.client.Status(ctx)
		if err != nil {
			return err
		}
		leader := slices.IndexFunc(site.processes, func(p *local.Process) bool { return p.Name == status.Leader })
		victim := site.processes[(leader+f.after)%voters]
		f.strike(victim)
		watch(ctx, fleet, f.name)
		victim.Resume()
		fleet.clock.Sleep(ctx, faultWatchS)
	}
	return ctx.Err()
}

const faultWatchS = 5.0

// watch reports how long any node went without a plan, and how much of the fleet any plan gave up on.
func watch(ctx context.Context, fleet *fleetOf, name string) {
	oldestS, mostOut := 0.0, 0
	for untilS := fleet.clock.NowS() + faultWatchS; fleet.clock.NowS() < untilS && fleet.clock.Sleep(ctx, 0.01); {
		nowS, newest := fleet.clock.NowS(), plan.Held{}
		for _, g := range fleet.gates {
			held := g.node.View().Held
			if oldestS = max(oldestS, nowS-held.MadeAtS); held.Version().Compare(newest.Version()) > 0 {
				newest = held
			}
		}
		out := 0
		for _, role := range newest.Plan.Roles {
			if role == plan.Out {
				out++
			}
		}
		mostOut = max(mostOut, out)
	}
	fmt.Printf("%s: the oldest plan on any gate was %.2f s old, and at most %d instances were taken for silent\n", name, oldestS, mostOut)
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
