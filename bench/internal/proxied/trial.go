// Package proxied plays a scenario through real HAProxy replicas, in front of the engines and clients that a drill has.
package proxied

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

// startupS is the time that the replicas and the meter get before the run starts.
const startupS = 3

// Trial is one run. Its first fields are the caller's to set.
type Trial struct {
	Scenario *scenario.Scenario
	// Dir receives the records and the report.
	Dir      string
	Replicas int
	// Config writes a replica's configuration, which must bind fd@3. engines has each instance's host:port.
	Config func(replica int, socketPath string, engines [larkspur.PoolCount][]string) string
	// Operate plays the scenario's events. It is called at the run's start.
	Operate func(ctx context.Context, t *Trial, sink record.Sink) error

	clock    clock.Clock
	originS  float64
	site     *site
	replicas []*replica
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

// Command gives every replica a line of HAProxy's runtime API.
func (t *Trial) Command(line string) error {
	var calls errgroup.Group
	for _, r := range t.replicas {
		calls.Go(func() error { return r.command(line) })
	}
	return calls.Wait()
}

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

	generator := load.Generator{Clock: t.clock, Targets: run.Targets, Direct: true}
	defer t.stopReplicas()
	for index := range t.Replicas {
		path := filepath.Join(t.Dir, fmt.Sprintf("replica-%d", index))
		started, err := startReplica(path, t.Config(index, path+".sock", t.site.engines))
		if err != nil {
			return err
		}
		t.replicas = append(t.replicas, started)
		generator.Routers = append(generator.Routers, started.url)
	}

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

func (t *Trial) stopReplicas() {
	for _, r := range t.replicas {
		_ = r.process.Process.Kill() // fails only if it has ended
		_ = r.process.Wait()         // reports the kill
	}
}

type replica struct {
	url, socketPath string
	process         *exec.Cmd
}

// startReplica hands HAProxy a socket that already listens, so that no port is raced for.
func startReplica(path, config string) (*replica, error) {
	if err := os.WriteFile(path+".cfg", []byte(config), 0o600); err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	process := exec.Command("haproxy", "-db", "-f", path+".cfg")
	process.ExtraFiles, process.Stderr = []*os.File{socket}, os.Stderr
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // the same share of the CPU as a drill's nodes get
	return &replica{url: "http://" + listener.Addr().String(), socketPath: path + ".sock", process: process}, process.Start()
}

// command uses HAProxy's runtime API, which answers a success with nothing.
func (r *replica) command(line string) error {
	conn, err := net.Dial("unix", r.socketPath)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := fmt.Fprintln(conn, line); err != nil {
		return err
	}
	reply, err := io.ReadAll(conn)
	if text := strings.TrimSpace(string(reply)); text != "" {
		return fmt.Errorf("haproxy answered %q with %q", line, text)
	}
	return err
}
