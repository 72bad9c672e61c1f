// Package proxied plays a scenario through a real HAProxy, in front of the engines and clients that a drill has.
package proxied

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/load"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

// startupS is the time that HAProxy and the meter get before the run starts.
const startupS = 3

// Trial is one run. Its first fields are the caller's to set.
type Trial struct {
	Scenario *scenario.Scenario
	// Dir receives the records and the report.
	Dir string
	// Config returns HAProxy's configuration, which must bind fd@3. engines has each instance's host:port.
	Config func(engines [larkspur.PoolCount][]string) string
	// Operate plays the scenario's events. It is called at the run's start.
	Operate func(ctx context.Context, t *Trial, sink record.Sink) error

	clock   clock.Clock
	originS float64
	site    *site
}

// Run plays the trial and scores it. HAProxy reports no status, so only the report's requests and power are of interest.
func (t *Trial) Run(ctx context.Context) (*score.Report, error) {
	run, err := record.Describe(t.Scenario)
	if err != nil {
		return nil, err
	}
	run.Policy, t.clock = filepath.Base(t.Dir), clock.New(t.Scenario.ClockScale)
	if err := os.MkdirAll(t.Dir, 0o750); err != nil {
		return nil, err
	}
	if err := t.play(ctx, &run); err != nil {
		return nil, err
	}
	return score.Files(t.Dir, t.clientsPath(), t.sitePath())
}

// NowS is the time since the run's start.
func (t *Trial) NowS() float64 { return t.clock.NowS() - t.originS }

// SleepUntil returns at a time of the run, or when ctx ends.
func (t *Trial) SleepUntil(ctx context.Context, atS float64) { t.clock.Sleep(ctx, atS-t.NowS()) }

// Break injects a fault into one engine.
func (t *Trial) Break(ctx context.Context, pool larkspur.Pool, index int, kind machine.FaultKind) error {
	return machine.Inject(ctx, t.site.faultURLs[pool][index], machine.Fault{Kind: kind})
}

func (t *Trial) clientsPath() string { return filepath.Join(t.Dir, "clients.jsonl") }
func (t *Trial) sitePath() string    { return filepath.Join(t.Dir, "site.jsonl") }

func (t *Trial) play(ctx context.Context, run *record.Run) (err error) {
	siteLog, err := record.Create(t.sitePath(), record.Header{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, siteLog.Close()) }()
	t.site, err = startSite(ctx, t.Scenario, t.clock, siteLog)
	if err != nil {
		return err
	}
	defer t.site.stop()

	url, stopHAProxy, err := startHAProxy(filepath.Join(t.Dir, "haproxy.cfg"), t.Config(t.site.engines))
	if err != nil {
		return err
	}
	defer stopHAProxy()
	generator := load.Generator{Clock: t.clock, Targets: run.Targets, Direct: true, Routers: []string{url}}

	t.originS = t.clock.NowS() + startupS
	clients, err := record.Create(t.clientsPath(), record.Header{OriginS: t.originS, Run: run})
	if err != nil {
		return err
	}
	generator.OriginS, generator.Sink = t.originS, clients
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return generator.Play(ctx, t.Scenario) })
	tasks.Go(func() error {
		t.SleepUntil(ctx, 0)
		if err := meter.Settle(ctx, t.site.meterURL); err != nil {
			return err
		}
		return t.Operate(ctx, t, clients)
	})
	return errors.Join(tasks.Wait(), clients.Close())
}

// startHAProxy hands HAProxy a socket that already listens, so that no other process can take its port.
func startHAProxy(configPath, config string) (url string, stop func(), err error) {
	if err := os.WriteFile(configPath, []byte(config), 0o600); err != nil {
		return "", nil, err
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return "", nil, err
	}
	defer socket.Close()

	process := exec.Command("haproxy", "-db", "-f", configPath)
	process.ExtraFiles, process.Stderr = []*os.File{socket}, os.Stderr
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // the same share of the CPU as a drill's nodes get
	stop = func() {
		_ = process.Process.Kill() // fails only if it has ended
		_ = process.Wait()         // reports the kill
	}
	return "http://" + listener.Addr().String(), stop, process.Start()
}
