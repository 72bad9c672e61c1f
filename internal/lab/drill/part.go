package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/load"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

// lingerS keeps the nodes up until the last client has hung up, though the hosts' clocks differ.
const lingerS = 2

// workDirPrefix starts the name of the temporary folder in which a host's nodes run.
const workDirPrefix = "ebbgate-drill"

// HostOptions tell one host which part of a Plan to play.
type HostOptions struct {
	PlanDir, OutDir string
	Index           int
	// Start is the scenario's time 0, and the same on every host.
	Start time.Time
	// Binary is by default the program that is running, and Build is its version.
	Binary, Build string
	// Progress gets a line for each step.
	Progress io.Writer
}

// part is one host's run.
type part struct {
	*drill
	HostOptions
	plan *Plan
	own  *PlannedHost
}

// PlayPart starts one host's nodes, plays its timetable, stops them, and leaves its records in OutDir even if it fails.
// Called again after the host has lost power, it only leaves what had been recorded.
func PlayPart(ctx context.Context, options HostOptions) error {
	plan, err := readPlan(options.PlanDir, options.Build)
	if err != nil {
		return err
	}
	if options.Index < 0 || options.Index >= len(plan.Hosts) {
		return fmt.Errorf("the index is %d, but the plan's hosts are 0 to %d", options.Index, len(plan.Hosts)-1)
	}
	s := plan.Scenario
	p := &part{
		drill:       &drill{Scenario: s, clock: clock.New(s.ClockScale), originS: float64(options.Start.UnixMilli()) / 1000 * s.ClockScale},
		HostOptions: options, plan: plan, own: &plan.Hosts[options.Index],
	}
	p.network, p.leader = netfault.New(s.Seed, p.clock.Real(retransmitS)), &leaderWatch{}
	if workDir, err := os.ReadFile(p.unpackedPath()); err == nil && time.Now().After(p.Start) {
		return p.salvage(string(workDir))
	}
	self, err := os.Executable()
	err = cmp.Or(err, p.checkHost(ctx), os.MkdirAll(options.OutDir, 0o750))
	if err != nil {
		return err
	}
	workDir, err := os.MkdirTemp("", workDirPrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDir)
	if err := renameio.WriteFile(p.unpackedPath(), []byte(workDir), 0o600); err != nil {
		return err
	}
	p.cluster, err = local.StartPart(ctx, partDir(options.PlanDir, options.Index), workDir, cmp.Or(options.Binary, self), p.network)
	if err == nil {
		err = p.record(ctx)
	}
	err = errors.Join(err, p.cluster.Crashes(), p.keepMetrics(ctx))
	p.cluster.Kill()
	err = errors.Join(err, p.pack(workDir, err))
	if err == nil {
		p.say("done")
	}
	return err
}

func (p *part) say(format string, args ...any) {
	fmt.Fprintf(p.Progress, "%5.0f s  host %d (%s): %s\n", p.nowS(), p.Index, p.own.Role, fmt.Sprintf(format, args...))
}

func (p *part) ownRecords() string { return filepath.Join(p.cluster.Dir, "logs", "drill.jsonl") }

func (p *part) record(ctx context.Context) error {
	records, err := record.Create(p.ownRecords(), record.Header{OriginS: p.originS, Run: &p.plan.Run})
	if err != nil {
		return err
	}
	p.sink = records
	if p.own.Role == MeterHost {
		p.sink = record.Tee{records, &Live{Out: p.Progress, PeriodS: 10}}
	}
	p.say("started %d processes", len(p.cluster.Processes()))
	err = p.awaitSite(ctx)
	if err == nil {
		p.say("ready")
		err = p.play(ctx)
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("interrupted at %.0f s", p.nowS())
	}
	return errors.Join(err, records.Close())
}

// play goes on after a task has failed, since the other hosts cannot know.
func (p *part) play(ctx context.Context) error {
	until, cancel := context.WithTimeout(ctx, p.clock.Real(p.plan.EndS+lingerS-p.nowS()))
	defer cancel()
	var tasks errgroup.Group
	do := func(task func() error) {
		tasks.Go(func() error {
			err := task()
			if err != nil {
				p.say("FAILED: %v", err)
			}
			return err
		})
	}
	site := p.plan.Cluster
	operator := func(sink record.Sink) *load.Operator {
		return &load.Operator{
			Clock: p.clock, OriginS: p.originS, Sink: sink, Controllers: local.EndpointURLs(site.Controllers), Token: site.OperatorToken,
		}
	}
	echoes := &probe{}
	do(func() error { return echo(until, p.own.Echo) })
	do(func() error { return echoes.run(until, p.plan.probed(p.Index)) })
	do(func() error { return p.sampleHost(until, filepath.Join(p.OutDir, HostUsageFile), echoes) })
	do(func() error { return p.sampleResources(until, filepath.Join(p.OutDir, ResourcesFile)) })
	if p.switchesURL = site.MeterURL; len(p.own.Faults) > 0 || p.MaySwitch() {
		do(func() error { return newInjector(p.drill).run(until, p.own.Faults) })
	}
	for _, outside := range p.plan.Outside {
		if outside.Witness == p.Index {
			do(func() error { return p.witness(until, outside) })
		}
	}
	if p.followsLeader(p.own.Faults) {
		tasks.Go(func() error {
			operator(p.leader).Watch(until)
			return nil
		})
	}
	if p.own.Role == MeterHost {
		do(func() error {
			p.sleepUntil(until, 0)
			return errors.Join(meter.Settle(until, site.MeterURL), operator(p.sink).Play(until, p.Scenario))
		})
	}
	for _, shard := range p.own.Shards {
		generator := &load.Generator{
			Clock: p.clock, OriginS: p.originS, Sink: p.sink, Shard: shard, Shards: p.plan.Shards, HangUpS: p.plan.EndS,
			Routers: local.EndpointURLs(site.Routers), APIKey: site.APIKey, TenantKeys: site.TenantKeys, Targets: p.plan.Run.Targets,
		}
		do(func() error { return generator.Play(ctx, p.Scenario) })
	}
	<-until.Done()
	return tasks.Wait()
}
