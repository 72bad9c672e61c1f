package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/resume"
)

func newConnect() *cobra.Command {
	var flags node.Flags
	var config resume.Config
	var fallbacks []string
	cmd := &cobra.Command{
		Use:     "connect ROUTER_URL...",
		GroupID: groupDeploy,
		Short:   "Run a local proxy that gives any client router failover and resume",
		Long: `Run a local proxy that gives any unmodified OpenAI or Anthropic client router failover.

Point the client's base URL at the proxy, and keep its API key. If a router dies
or hangs in mid-answer, the proxy gets exactly the rest from another.
On SIGTERM the proxy exits when its answers have ended.`,
		Example: `  ebbgate connect http://10.0.0.1:8080 http://10.0.0.2:8080
  export OPENAI_BASE_URL=http://127.0.0.1:8484/v1
  export ANTHROPIC_BASE_URL=http://127.0.0.1:8484`,
		RunE: func(cmd *cobra.Command, routers []string) error {
			config.Routers = routers
			for _, site := range fallbacks {
				config.Fallbacks = append(config.Fallbacks, strings.Split(site, ","))
			}
			transport, err := resume.New(config)
			if err != nil {
				return err
			}
			n, err := node.NewStandalone(flags, config.ClockScale)
			if err != nil {
				return err
			}
			if err := n.CheckClientAddress(); err != nil {
				return err
			}
			listener, err := node.Listen(cmd.Context(), "--listen", flags.Listen)
			if err != nil {
				return err
			}
			n.FinishRequests = true
			n.Mux.Handle("/v1/", node.CancelIfLeft(node.ResetIfCut(transport.Proxy(n.Log))))
			fmt.Fprintf(cmd.OutOrStdout(), "OPENAI_BASE_URL=http://%s/v1\n", listener.Addr())
			return n.ServeOn(cmd.Context(), listener)
		},
	}
	flags.RegisterStandalone(cmd.Flags(), "127.0.0.1:8484")
	flags.RegisterPlainHTTP(cmd.Flags())
	cmd.Flags().StringArrayVar(&fallbacks, "fallback", nil,
		"the `URL,URL...` of another site's routers, for keys that may run there while this site is down; repeat it for each site, nearest first")
	cmd.Flags().DurationVar(&config.Notice, "notice", resume.DefaultNotice,
		"the longest that a hung router goes unnoticed, with no balancer between and CPU to spare")
	cmd.Flags().DurationVar(&config.Patience, "patience", resume.DefaultPatience, "how long to keep trying to finish a broken answer")
	cmd.Flags().Float64Var(&config.ClockScale, "clock-scale", 1, "the clock scale of a simulated site")
	return cmd
}
