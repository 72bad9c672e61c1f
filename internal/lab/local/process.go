package local

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Process is one node of a local cluster, across its restarts. It is safe for concurrent use.
type Process struct {
	Name string
	// Index counts the nodes of its role from 0.
	Index int
	// URL is the node's own HTTP address, with no proxy in the way.
	URL     string
	LogPath string

	// dir is its working directory, if not ours.
	dir string
	// frontURL, if set, is where clients reach it.
	frontURL string
	binary   string
	args     []string
	cores    int

	mu   sync.Mutex
	life *life
}

// life is one run of a Process.
type life struct {
	process *os.Process
	ended   chan struct{}
	// stopped is set once the cluster has asked for the end.
	stopped bool
}

func (l *life) over() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

// Start runs the node, unless it is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil && !p.life.over() {
		return nil
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.binary, p.args...)
	command.Dir, command.Stdout, command.Stderr = p.dir, log, log
	// Hundreds of nodes share this machine; each would otherwise plan on having every core.
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(p.cores))
	if err := spawn(command); err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	started := &life{process: command.Process, ended: make(chan struct{})}
	p.life = started
	go func() {
		_ = command.Wait() // the log says why
		close(started.ended)
	}()
	return nil
}

// Edit changes the program and the arguments of its later starts.
func (p *Process) Edit(change func(argv []string) []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	argv := change(append([]string{p.binary}, p.args...))
	p.binary, p.args = argv[0], argv[1:]
}

func (p *Process) current() life {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		never := life{process: &os.Process{}, ended: make(chan struct{}), stopped: true}
		close(never.ended)
		return never
	}
	return *p.life
}

// PID is that of the latest run.
func (p *Process) PID() int { return p.current().process.Pid }

// Running reports whether the process exists, even if it is paused.
func (p *Process) Running() bool {
	now := p.current()
	return !now.over()
}

// Crashed reports whether the process ended without being asked to.
func (p *Process) Crashed() bool {
	now := p.current()
	return now.over() && !now.stopped
}

func (p *Process) signal(signal syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil || p.life.over() {
		return
	}
	p.life.stopped = p.life.stopped || signal == syscall.SIGKILL || signal == syscall.SIGTERM
	_ = p.life.process.Signal(signal) // it fails only if the process has just ended
}

// Pause freezes the process.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume wakes a paused process.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Kill ends the process at once, as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL)
	<-p.current().ended
}

// Terminate asks the process to drain and exit.
func (p *Process) Terminate() { p.signal(syscall.SIGTERM) }

// Wait returns when the process or ctx has ended.
func (p *Process) Wait(ctx context.Context) {
	select {
	case <-p.current().ended:
	case <-ctx.Done():
	}
}

// Stop asks the process to drain, and kills it if ctx ends first.
func (p *Process) Stop(ctx context.Context) {
	p.Terminate()
	p.Resume()
	p.Wait(ctx)
	p.Kill()
}

// Get fetches one of the node's own pages, such as /metrics. Any status but 200 is an error.
func (p *Process) Get(ctx context.Context, path string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+path, nil)
	if err != nil {
		return "", err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(body)))
	}
	return string(body), err
}

// WaitReady waits until /readyz passes. If the process ends first, the error quotes its log.
func (p *Process) WaitReady(ctx context.Context) error { return p.waitFor(ctx, "/readyz") }

// WaitHealthy is WaitReady for /healthz, which passes as soon as the process serves.
func (p *Process) WaitHealthy(ctx context.Context) error { return p.waitFor(ctx, "/healthz") }

func (p *Process) waitFor(ctx context.Context, path string) error {
	var reason error
	for began := time.Now(); ; {
		_, err := p.Get(ctx, path)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-p.current().ended:
			return fmt.Errorf("%s exited: %s", p.Name, p.LogTail())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (see %s): %w", p.Name, p.LogPath, reason)
		case <-time.After(max(time.Since(began)/20, 50*time.Millisecond)): // hundreds may wait for a minute, on a busy host
		}
	}
}

// LogTail returns the last lines of the node's log.
func (p *Process) LogTail() string {
	const tailLines = 8
	text, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-tailLines):], "\n")
}
