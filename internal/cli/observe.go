package cli

import (
	"context"
	"net"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/serve/observe"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

func newObserve() *cobra.Command {
	var flags node.Flags
	var machineType, out string
	cmd := &cobra.Command{
		Use:     "observe HOST --machine-type TYPE --out FILE",
		GroupID: groupDeploy,
		Short:   "Log what another balancer sends to engines, from outside their machines",
		Long: `Read the metrics of a machine type's engines at every address of HOST, which is
looked up every 5 s, and log each request that they finish, for ebbgate offer.
It sends them no work, and needs no controller, gate or certificate. The log is
also served at /observed.csv. An engine key is read from EBBGATE_ENGINE_KEY.`,
		Example: "  ebbgate observe vllm-headless --machine-type large-pod --out observed.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			n, err := node.Open(flags)
			if err != nil {
				return err
			}
			machine, err := n.Config.Gate("", machineType)
			if err != nil {
				return err
			}
			log, err := requestlog.Open(out)
			if err != nil {
				return err
			}
			n.Mux.HandleFunc("GET /observed.csv", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, out) })
			hosts := observe.Hosts{
				Lookup:  func(ctx context.Context) ([]string, error) { return net.DefaultResolver.LookupHost(ctx, args[0]) },
				Engines: machine.Engines, EngineKey: os.Getenv("EBBGATE_ENGINE_KEY"), Site: n.Config, Observed: log.Add, Clock: n.Clock, Log: n.Log,
			}
			return serveUntilDrained(cmd.Context(), n, hosts.Run, func(ctx context.Context) { log.Run(ctx, n.Log) })
		},
	}
	flags.RegisterStandalone(cmd.Flags(), "127.0.0.1:7410")
	node.RegisterConfigPath(cmd.Flags(), &flags.ConfigPath)
	cmd.Flags().StringVar(&machineType, "machine-type", "", "the config's machine type, whose engines' ports and paths are used")
	cmd.Flags().StringVar(&out, "out", "", "the CSV file to append to")
	cobra.CheckErr(cmd.MarkFlagRequired("machine-type"))
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}
