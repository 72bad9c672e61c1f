package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// With --step, engines are so slow that streams pile up and are nearly always quiet. Each open stream is a file at its
// engine, so every machine's engines then run in a process of their own.

// onlyEnginesFlag makes this program such a process.
const onlyEnginesFlag = "only-engines"

func (s settings) startEngines(ctx context.Context, ranks int) (engines, error) {
	if s.step == 0 {
		return startEngines(ctx, s.machines, ranks)
	}
	var all engines
	self, err := os.Executable()
	for machine := 0; machine < s.machines && err == nil; machine++ {
		var own engines
		own, err = startEngineProcess(ctx, self, fmt.Sprint("--", onlyEnginesFlag, "=", ranks), "--step="+s.step.String())
		for _, pool := range larkspur.Pools {
			all[pool] = append(all[pool], own[pool]...)
		}
	}
	return all, err
}

func startEngineProcess(ctx context.Context, program string, args ...string) (own engines, err error) {
	command := exec.CommandContext(ctx, program, args...)
	command.Stderr = os.Stderr
	// These fail only for a command that has started.
	out, _ := command.StdoutPipe()
	_, _ = command.StdinPipe()
	if err := command.Start(); err != nil {
		return own, err
	}
	err = json.NewDecoder(out).Decode(&own)
	go func() { _ = command.Wait() }() // it is killed when ctx ends
	return own, err
}

// serveOnlyEngines prints the addresses of one machine's engines, and serves until its parent has gone.
func serveOnlyEngines(ctx context.Context, ranks int) error {
	own, err := startEngines(ctx, 1, ranks)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(own)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, os.Stdin)
	}
	return err
}

// timedReader keeps the longest time in which a stream gave nothing, not even a heartbeat.
type timedReader struct {
	io.Reader
	longest *atomic.Int64
}

func (r timedReader) Read(into []byte) (int, error) {
	began := time.Now()
	n, err := r.Reader.Read(into)
	for waited, longest := int64(time.Since(began)), r.longest.Load(); waited > longest; longest = r.longest.Load() {
		r.longest.CompareAndSwap(longest, waited)
	}
	return n, err
}
