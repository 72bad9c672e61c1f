//go:build long

package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	startLimit = 90 * time.Second
	pollPeriod = 20 * time.Millisecond
)

// Local is a cluster from `ebbgate up`, whose processes the audit may break.
type Local struct {
	Site  Site
	dir   string
	up    *process
	nodes map[Role][]*node
}

// StartLocal runs `ebbgate up` in dir, with a fleet of the given shape.
func StartLocal(ctx context.Context, binary, dir string, plan Plan) (*Local, error) {
	up, err := spawn(filepath.Join(dir, "up.log"), binary, "up", "--dir", dir, "--placement", "prepared",
		"--large", strconv.Itoa(plan.Large), "--small", strconv.Itoa(2*plan.Large),
		"--routers", strconv.Itoa(siteShape[Router]), "--machines", strconv.Itoa(siteShape[Gate]),
		"--clock-scale", fmt.Sprint(plan.ClockScale))
	if err != nil {
		return nil, err
	}
	local := &Local{dir: dir, up: up, nodes: map[Role][]*node{}}
	err = await(ctx, func() (err error) {
		local.Site, err = ReadSite(filepath.Join(dir, "cluster.json"))
		return err
	})
	if err == nil {
		err = local.adopt(ctx)
	}
	if err == nil {
		err = local.addKeys(ctx, binary, plan.Cap)
	}
	if err != nil {
		local.Stop()
		return nil, err
	}
	return local, nil
}

func (l *Local) addKeys(ctx context.Context, binary string, limit int) error {
	var errs []error
	add := func(args ...string) string {
		args = slices.Concat([]string{"keys", "add", "--file", filepath.Join(l.dir, "credentials.yaml")}, args)
		secret, err := exec.CommandContext(ctx, binary, args...).Output()
		errs = append(errs, err)
		return strings.TrimSpace(string(secret))
	}
	l.Site.TenantKeys = []string{add("pinned", "--never-downgrade"), add("second"), add("third")}
	if limit > 0 {
		l.Site.CappedKey = add("capped", "--max-concurrent", strconv.Itoa(limit))
	}
	return errors.Join(errs...)
}

// adopt learns each node's command line, so that it can be started again, and makes the engines keep a log.
func (l *Local) adopt(ctx context.Context) error {
	var errs []error
	add := func(role Role, pid int, url string) {
		line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		handle, findErr := os.FindProcess(pid)
		errs = append(errs, err, findErr)
		index := len(l.nodes[role])
		args := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
		l.nodes[role] = append(l.nodes[role], &node{
			role: role, index: index, url: url, process: &process{handle}, args: args,
			log: filepath.Join(l.dir, "logs", fmt.Sprintf("%s-%d.again.log", role, index)),
		})
		l.nodes[role][index].pid.Store(int64(pid))
	}
	for _, router := range l.Site.Routers {
		add(Router, router.PID, router.URL)
	}
	for _, controller := range l.Site.Controllers {
		add(Controller, controller.PID, controller.URL)
	}
	for _, machine := range l.Site.Machines {
		add(Gate, machine.GatePID, machine.GateURL)
		add(Sim, machine.SimPID, machine.SimURL)
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for _, sim := range l.nodes[Sim] {
		// Half get another template, so that reasoning is both continued and started again. That takes a new gate, as a new revision does.
		sim.args = append(sim.args, fmt.Sprintf("--drops-reasoning=%d", sim.index%2))
		for _, n := range []*node{sim, l.nodes[Gate][sim.index]} {
			n.stop(syscall.SIGKILL)
			if err := errors.Join(n.start(), n.awaitReady(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Stop ends every process of the cluster.
func (l *Local) Stop() {
	for _, nodes := range l.nodes {
		for _, n := range nodes {
			n.stop(syscall.SIGKILL)
		}
	}
	l.up.stop(syscall.SIGTERM)
}

// testify stops the engines, so that their logs are whole, and reads those. A killed engine's last lines are missing.
func (l *Local) testify(history *History) error {
	for machine, sim := range l.nodes[Sim] {
		sim.stop(syscall.SIGTERM)
		for life := range sim.lives {
			if err := history.readEngineLog(sim.engineLog(life), machine); err != nil {
				return err
			}
		}
	}
	return nil
}

// node is one member of the cluster, through all its lives.
type node struct {
	*process
	role     Role
	index    int
	url, log string
	args     []string
	lives    int
	pid      atomic.Int64 // for watchWaits, which runs beside the faults
}

func (n *node) engineLog(life int) string { return fmt.Sprintf("%s.%d.jsonl", n.log, life) }

// dataDir is empty for a node that keeps nothing.
func (n *node) dataDir() string {
	if at := slices.Index(n.args, "--data-dir"); at >= 0 {
		return n.args[at+1]
	}
	return ""
}

func (n *node) start() error {
	args := n.args
	if n.role == Sim {
		args = append(slices.Clone(args), "--log", n.engineLog(n.lives))
	}
	started, err := spawn(n.log, args...)
	if err == nil {
		n.process = started
		n.pid.Store(int64(started.Pid))
		n.lives++
	}
	return err
}

// awaitReady gives up at once on a node that has exited: its port may now be someone else's.
func (n *node) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return await(ctx, func() error {
		if !n.alive() {
			err := fmt.Errorf("%s %d exited by itself; see %s", n.role, n.index, n.log)
			cancel(err)
			return err
		}
		_, err := get(ctx, n.url+"/readyz")
		return err
	})
}

// process is held by a handle, not a number, so that a signal cannot reach a later owner of its pid.
type process struct{ *os.Process }

func spawn(logPath string, args ...string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(args[0], args[1:]...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	go func() { _ = command.Wait() }()
	return &process{command.Process}, nil
}

func (p *process) alive() bool { return p.Signal(syscall.Signal(0)) == nil }

func (p *process) freeze(period time.Duration) error {
	err := p.Signal(syscall.SIGSTOP)
	time.Sleep(period)
	return errors.Join(err, p.Signal(syscall.SIGCONT))
}

// throttle lets the process run for a twentieth of the period, in turns like those of a CPU quota.
func (p *process) throttle(period time.Duration) error {
	const running, frozen = 20 * time.Millisecond, 380 * time.Millisecond
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(running) {
		if err := p.freeze(frozen); err != nil {
			return err
		}
	}
	return nil
}

// stop returns once the process has gone, and kills one that outstays startLimit.
func (p *process) stop(signal syscall.Signal) {
	_ = p.Signal(signal)
	for deadline := time.Now().Add(startLimit); p.alive() && time.Now().Before(deadline); {
		time.Sleep(pollPeriod)
	}
	_ = p.Kill()
}

// await repeats try until it succeeds, and otherwise returns its last error.
func await(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(pollPeriod)
	}
}
