// Package cli holds the commands of the ebbgate binary. commands.go lists them, and each has a file of its name. The
// commands router, gate and controller show how each kind of node is put together.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// The groups under which `ebbgate --help` lists commands.
const (
	groupOperate  = "operate"
	groupDeploy   = "deploy"
	groupSimulate = "simulate"
)

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "ebbgate",
		Short:         "Route LLM requests so that a datacenter can cut its power on command",
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddGroup(
		&cobra.Group{ID: groupOperate, Title: "Operate:"},
		&cobra.Group{ID: groupDeploy, Title: "Deploy:"},
		&cobra.Group{ID: groupSimulate, Title: "Simulate:"},
	)
	root.AddCommand(commands()...)
	for _, group := range root.Commands() {
		if !group.Runnable() { // cobra would print its help and succeed, whatever verb followed
			group.Args, group.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
	}
	readDecimals(root)
	return root
}

// exitError is an error with an exit code other than 1.
type exitError struct {
	error
	code int
}

// Run executes one command line and returns its exit code. A command's context
// ends at the first SIGINT or SIGTERM; a second one kills the process, unless it is a gate.
func Run(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := newRoot()
	root.SetArgs(args)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "ebbgate:", explain(err))
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return 1
}

// explain puts a signal in plain words, and keeps whatever else the error says.
func explain(err error) string {
	if errors.Is(err, context.Canceled) {
		return strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted")
	}
	return err.Error()
}
