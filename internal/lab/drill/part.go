package drill

import (
	"cmp"
	"context"
	"encoding/json"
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

// mostNotice bounds how far from now a start may be asked for.
const mostNotice = time.Hour

// workDirPrefix starts the name of the temporary folder in which a host's nodes run.
const workDirPrefix = "ebbgate-drill"

// HostOptions tell one host which part of a Plan to play.
type HostOptions struct {
	PlanDir, OutDir string
	Index           int
	// Start, if set, is the earliest for the scenario's time 0, and the same on every host. Patience is how long a host
	// waits for all to be ready, from then or from its own start, whichever is later.
	Start    time.Time
	Patience time.Duration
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
	site *PlannedSite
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
	p := newPart(plan, options)
	var left unpacked
	if text, err := os.ReadFile(p.unpackedPath()); err == nil && json.Unmarshal(text, &left) == nil && time.Now().After(p.Start) {
		p.startAt(left.Start)
		return p.salvage(left.WorkDir)
	}
	if notice := time.Until(p.Start); !p.Start.IsZero() && (notice < -p.Patience || notice > mostNotice) {
		return fmt.Errorf("the start is in %s by this host's clock, but must be within the next %s", notice.Round(time.Second), mostNotice)
	}
	stopStarter, err := p.serveStart(ctx)
	if err != nil {
		return err
	}
	defer stopStarter()
	workDir, err := os.MkdirTemp("", workDirPrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDir)
	if err = p.getReady(ctx, workDir); err == nil {
		err = p.record(ctx)
	} else {
		p.giveUp(ctx, err)
	}
	if p.cluster == nil {
		return err
	}
	err = errors.Join(err, p.cluster.Crashes(), p.keepMetrics(ctx))
	p.cluster.Kill()
	err = errors.Join(err, p.pack(workDir, err))
	if err == nil {
		p.say("done")
	}
	return err
}

func newPart(plan *Plan, options HostOptions) *part {
	own := &plan.Hosts[options.Index]
	site := plan.siteOf(own)
	s := site.Scenario
	p := &part{HostOptions: options, plan: plan, site: site, own: own, drill: &drill{
		Scenario: s, clock: clock.New(s.ClockScale), leader: &leaderWatch{}, fleet: plan.fleetView(),
		routers: local.EndpointURLs(site.Cluster.Routers), switchesURL: site.Cluster.MeterURL,
	}}
	p.network = netfault.New(s.Seed, p.clock.Real(retransmitS))
	if plan.DelaySites {
		p.delaySites(p.network)
	}
	p.startAt(cmp.Or(p.Start, time.Now()))
	return p
}

func (p *part) startAt(start time.Time) {
	p.site.Run.Start, p.originS = start, float64(start.UnixMilli())/1000*p.ClockScale
}

// getReady starts this host's nodes, and returns once all hosts are ready and the start is known.
func (p *part) getReady(ctx context.Context, workDir string) error {
	self, err := os.Executable()
	if err = cmp.Or(err, p.checkHost(ctx), os.MkdirAll(p.OutDir, 0o750)); err != nil {
		return err
	}
	if p.cluster, err = local.StartPart(ctx, partDir(p.PlanDir, p.Index), workDir, cmp.Or(p.Binary, self), p.network); err != nil {
		return err
	}
	p.say("started %d processes", len(p.cluster.Processes()))
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(p.Start), 0)+p.Patience)
	defer cancel()
	start, err := p.awaitStart(ctx)
	if err != nil {
		return err
	}
	p.startAt(start)
	if late := start.Sub(p.Start); !p.Start.IsZero() && late > 0 {
		p.say("all are ready, so the run starts at %d, which is %s LATER than was asked", start.Unix(), late.Round(time.Second))
	} else {
		p.say("all are ready, and the run starts at %d", start.Unix())
	}
	text, err := json.Marshal(unpacked{workDir, start})
	return cmp.Or(err, renameio.WriteFile(p.unpackedPath(), text, 0o600))
}

func (p *part) say(format string, args ...any) {
	fmt.Fprintf(p.Progress, "%5.0f s  host %d (%s): %s\n", p.nowS(), p.Index, p.own.title(), fmt.Sprintf(format, args...))
}

func (p *part) record(ctx context.Context) error {
	records, err := record.Create(filepath.Join(p.cluster.Dir, "logs", "drill.jsonl"), record.Header{OriginS: p.originS})
	if err != nil {
		return err
	}
	p.sink = records
	if p.own.Role == MeterHost {
		p.sink = record.Tee{records, &Live{Out: p.Progress, Site: p.own.Site, PeriodS: 10}}
	}
	if err = p.play(ctx); ctx.Err() != nil {
		err = fmt.Errorf("interrupted at %.0f s", p.nowS())
	}
	if stranger := p.network.Stranger(); stranger.IsValid() {
		err = errors.Join(err, fmt.Errorf("another site called from %s, which is no listed host's address, so the faults between sites missed it", stranger))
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
	site := &p.site.Cluster
	operator := func(sink record.Sink) *load.Operator {
		return p.operator(local.EndpointURLs(site.Controllers), site.OperatorToken, sink)
	}
	echoes := &probe{}
	do(func() error { return echo(until, p.own.Echo) })
	do(func() error { return echoes.run(until, p.plan.probed(p.Index)) })
	do(func() error { return p.sampleHost(until, filepath.Join(p.OutDir, HostUsageFile), echoes) })
	do(func() error { return p.sampleResources(until, filepath.Join(p.OutDir, ResourcesFile)) })
	if len(p.own.Faults) > 0 || p.MaySwitch() {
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
	if p.fleet != nil {
		p.impairLinks(until, &tasks, p.network)
	}
	if p.own.Role == MeterHost {
		own := operator(p.sink)
		if p.fleet != nil {
			p.operateInFleet(until, &tasks, own)
		}
		do(func() error {
			p.sleepUntil(until, 0)
			return errors.Join(meter.Settle(until, site.MeterURL), own.Play(until, p.Scenario))
		})
	}
	for _, shard := range p.own.Shards {
		generator := p.generator(site)
		generator.Shard, generator.Shards, generator.HangUpS = shard, p.site.Shards, p.plan.EndS
		do(func() error { return generator.Play(ctx, p.Scenario) })
	}
	<-until.Done()
	return tasks.Wait()
}
