package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/load"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

// startupS is the time that the replicas and the meter get before the run starts.
const startupS = 3

// runHAProxy plays the scenario through HAProxy and scores it. HAProxy reports
// no status, so only the report's requests and power are of interest.
func runHAProxy(ctx context.Context, s *scenario.Scenario, how setup, dir string) (*score.Report, error) {
	run, err := record.Describe(s)
	if err != nil {
		return nil, err
	}
	run.Policy = filepath.Base(dir)
	l, err := newLayout(s, how)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	t := trial{scenario: s, run: &run, layout: l, dir: dir, clock: clock.New(s.ClockScale)}
	if err := t.play(ctx); err != nil {
		return nil, err
	}
	return score.Files(dir, t.clientsPath(), t.sitePath())
}

type trial struct {
	scenario *scenario.Scenario
	run      *record.Run
	layout   *layout
	dir      string
	clock    clock.Clock
	originS  float64
	replicas []*replica
}

func (t *trial) clientsPath() string { return filepath.Join(t.dir, "clients.jsonl") }
func (t *trial) sitePath() string    { return filepath.Join(t.dir, "site.jsonl") }

func (t *trial) play(ctx context.Context) (err error) {
	siteLog, err := record.Create(t.sitePath(), record.Header{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, siteLog.Close()) }()
	site, err := startSite(ctx, t.scenario, t.clock, siteLog)
	if err != nil {
		return err
	}
	defer site.stop()

	generator := load.Generator{Clock: t.clock, Targets: t.run.Targets, Direct: true}
	defer t.stopReplicas()
	for index := range t.scenario.Fleet.Routers {
		path := filepath.Join(t.dir, fmt.Sprintf("replica-%d", index))
		started, err := startReplica(path, t.layout.config(index, path+".sock", site.engines))
		if err != nil {
			return err
		}
		t.replicas = append(t.replicas, started)
		generator.Routers = append(generator.Routers, started.url)
	}

	t.originS = t.clock.NowS() + startupS
	clients, err := record.Create(t.clientsPath(), record.Header{OriginS: t.originS, Run: t.run})
	if err != nil {
		return err
	}
	generator.OriginS, generator.Sink = t.originS, clients
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return generator.Play(ctx, t.scenario) })
	tasks.Go(func() error { return t.operate(ctx, site, clients) })
	return errors.Join(tasks.Wait(), clients.Close())
}

func (t *trial) operate(ctx context.Context, site *site, sink record.Sink) error {
	nowS := func() float64 { return t.clock.NowS() - t.originS }
	event := t.scenario.Events[0]
	t.clock.Sleep(ctx, -nowS())
	if err := meter.Settle(ctx, site.meterURL); err != nil {
		return err
	}
	t.clock.Sleep(ctx, event.AtS-nowS())
	call := record.Call{
		Op: record.Curtail, CommandID: "cut", CutKW: event.Curtail.CutKW, LimitKW: event.Curtail.LimitKW, ForS: event.Curtail.ForS,
		SentS: nowS(), Code: http.StatusCreated,
	}
	if err := t.setCutting(1); err != nil {
		return err
	}
	call.DoneS = nowS()
	sink.Call(call)
	t.clock.Sleep(ctx, min(call.DoneS+call.ForS, t.run.DurationS)-nowS())
	return t.setCutting(0)
}

func (t *trial) setCutting(value int) error {
	var calls errgroup.Group
	for _, r := range t.replicas {
		calls.Go(func() error {
			return r.command(fmt.Sprintf("experimental-mode on; set var proc.cutting int(%d)", value))
		})
	}
	return calls.Wait()
}

func (t *trial) stopReplicas() {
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
