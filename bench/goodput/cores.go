package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// onCores plays each run in a copy of this program, which has one set of cores to itself.
// A run needs its own process because its clients, and HAProxy's engines, are goroutines of this program.
func onCores(sets []string) (player, error) {
	self, err := os.Executable()
	free := make(chan string, len(sets))
	for _, set := range sets {
		free <- set
	}
	return func(ctx context.Context, _ string, _ *scenario.Scenario, dir string) (*score.Report, error) {
		set, name := <-free, filepath.Base(dir)
		defer func() { free <- set }()
		args := slices.Concat([]string{"--cpu-list", set, self}, os.Args[1:], []string{"--binary", *binary, "--only", name})
		run := exec.CommandContext(ctx, "taskset", args...)
		run.Stderr = os.Stderr
		run.Cancel = func() error { return run.Process.Signal(os.Interrupt) } // so that the run stops its nodes
		if err := run.Run(); err != nil {
			return nil, fmt.Errorf("%s on cores %s: %w", name, set, err)
		}
		return score.Read(dir)
	}, err
}
