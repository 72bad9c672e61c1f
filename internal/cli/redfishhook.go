package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/powerhook"
	"github.com/ebbgate/ebbgate/internal/control/powerhook/redfish"
)

func newRedfishHook() *cobra.Command {
	var flags node.Flags
	var dataDir string
	var check bool
	var clockScale float64
	cmd := &cobra.Command{
		Use:     "redfish-hook FILE",
		GroupID: groupDeploy,
		Short:   "Run a power hook that rests and wakes machines through Redfish",
		Long: `Run a power hook that shuts machines down gracefully, and wakes them, through their Redfish controllers.
FILE lists the machines. Run it on a host that never rests: it wakes them even while every controller is down.`,
		Example: `  ebbgate redfish-hook hook.yaml --check
  ebbgate redfish-hook hook.yaml --data-dir /var/lib/ebbgate-hook --listen :7500`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, machines, err := redfish.Load(args[0])
			switch {
			case err != nil:
				return err
			case check:
				return checkRedfish(cmd.Context(), cmd.OutOrStdout(), machines)
			case dataDir == "":
				return errors.New("give --data-dir, on a disk that keeps its contents: it holds the times to wake")
			}
			n, err := node.NewStandalone(flags, clockScale)
			if err != nil {
				return err
			}
			return runHook(cmd.Context(), n, file, machines, dataDir)
		},
	}
	flags.RegisterStandalone(cmd.Flags(), "127.0.0.1:7500")
	flags.RegisterPlainHTTP(cmd.Flags())
	cmd.Flags().StringVar(&dataDir, "data-dir", "", "the directory that holds the times to wake")
	cmd.Flags().BoolVar(&check, "check", false, "read every machine, say which could not rest, and switch nothing")
	cmd.Flags().Float64Var(&clockScale, "clock-scale", 1, "simulated seconds per real second")
	return cmd
}

func runHook(ctx context.Context, n *node.Node, file *redfish.Config, machines redfish.Machines, dataDir string) error {
	if file.TLS.Enabled() {
		if err := n.UseTLS(file.TLS); err != nil {
			return err
		}
	} else if err := n.CheckClientAddress(); err != nil {
		return errors.New("--listen: other hosts can reach this address, and the token would travel in the clear: " +
			"set tls in the hook's file, or pass --allow-plain-http if a proxy protects it")
	}
	server, err := powerhook.Open(powerhook.Config{
		Machines: slices.Collect(maps.Keys(machines)), Switch: machines, Limits: file.Limits(),
		Dir: dataDir, TokenFile: file.TokenFile, Clock: n.Clock, Log: n.Log,
	})
	if err != nil {
		return err
	}
	defer server.Close()
	server.Register(n.Mux)
	n.Ready(server.Ready)
	gauge := func(name, help string, read func() int) {
		promauto.With(n.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("ebbgate_hook_machines_off", "Machines that are off, or may be going off.", func() int { off, _ := server.Counts(); return off })
	gauge("ebbgate_hook_machines_failing", "Machines whose management controller failed at the last try.",
		func() int { _, failing := server.Counts(); return failing })

	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx) })
	err = n.Serve(ctx)
	stop()
	running.Wait()
	if off, _ := server.Counts(); off > 0 {
		n.Log.Warn("stopping while machines are off: nothing wakes them until this hook runs again", "machines", off)
	}
	return err
}

func checkRedfish(ctx context.Context, w io.Writer, machines redfish.Machines) error {
	const atOnce, timeout = 64, 30 * time.Second
	names := slices.Sorted(maps.Keys(machines))
	states, problems := make([]string, len(names)), make([]error, len(names))
	var reading errgroup.Group
	reading.SetLimit(atOnce)
	for i, name := range names {
		reading.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			states[i], problems[i] = machines.Check(ctx, name)
			return problems[i]
		})
	}
	failed := reading.Wait() != nil
	for i, name := range names {
		if problems[i] != nil {
			printFact(w, name, "cannot rest: %v", problems[i])
		} else {
			printFact(w, name, "%s", states[i])
		}
	}
	if failed {
		return fmt.Errorf("%d of %d machines cannot rest", len(slices.DeleteFunc(problems, func(err error) bool { return err == nil })), len(names))
	}
	return nil
}
