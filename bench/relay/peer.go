package main

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"text/template"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

//go:embed *.tmpl
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "*.tmpl"))

// peer fills in HAProxy's or nginx's configuration.
type peer struct {
	Name, Dir, Listen string
	// Certificate is empty for plain HTTP.
	Certificate string
	Threads     int
	Engines     engines
}

func startPeer(ctx context.Context, p peer) (*relay, error) {
	var err error
	p.Listen, err = reservePort(ctx)
	if err != nil {
		return nil, err
	}

	path := filepath.Join(p.Dir, "config")
	file, command := "haproxy.cfg.tmpl", exec.CommandContext(ctx, "haproxy", "-db", "-f", path)
	if strings.HasPrefix(p.Name, "nginx") {
		file = "nginx.conf.tmpl"
		command = exec.CommandContext(ctx, "nginx", "-e", "stderr", "-p", p.Dir, "-c", path)
	}
	sbin := "/usr/sbin/" + command.Args[0]
	if command.Err != nil { // where Debian puts both, outside most users' PATH
		command.Path, command.Err = sbin, nil
	}
	var text bytes.Buffer
	if err := templates.ExecuteTemplate(&text, file, p); err != nil {
		return nil, err
	}
	if err := os.WriteFile(path, text.Bytes(), 0o600); err != nil {
		return nil, err
	}
	command.Stderr = os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // so that nginx ends its workers
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("%w (on Debian: apt install haproxy nginx)", err)
	}
	url := "https://" + p.Listen
	if p.Certificate == "" {
		url = "http://" + p.Listen
	}
	r := &relay{url: func(larkspur.Pool, int) string { return url }, stop: func() {
		_ = command.Cancel() // it may have ended already
		_ = command.Wait()
	}}
	time.Sleep(time.Second / 2)
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.Listen)
	if err == nil {
		conn.Close()
		r.pids, err = withChildren(command.Process.Pid)
	}
	if err != nil {
		r.stop()
		return nil, err
	}
	return r, nil
}

func withChildren(parent int) ([]int, error) {
	processes, err := procfs.AllProcs()
	pids := []int{parent}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == parent {
			pids = append(pids, process.PID)
		}
	}
	return pids, err
}
