package cli

import (
	"bytes"
	_ "embed"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/lab/drill"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

//go:embed demo.yaml
var demoScenario []byte

//go:embed demo-rest.yaml
var restDemoScenario []byte

func newDemo() *cobra.Command {
	var outDir string
	var sites int
	var rests bool
	cmd := &cobra.Command{
		Use:     "demo",
		GroupID: groupSimulate,
		Short:   "Load a small simulated facility, cut its power, and score the result",
		Long: "Start a small simulated facility, load it, call a cut, show it live, " +
			"print the score and clean up.\nIt takes a little over two minutes.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			text, periodS := demoScenario, 2.0
			if rests {
				text, periodS = restDemoScenario, 30
			}
			s, err := scenario.Read(bytes.NewReader(text), "")
			if err != nil {
				return err
			}
			if outDir == "" {
				outDir, err = os.MkdirTemp("", "ebbgate-demo-")
				if err != nil {
					return err
				}
				defer os.RemoveAll(outDir)
			}
			if cmd.Flags().Changed("sites") && sites != 1 {
				return runFleetDemo(cmd, sites, outDir)
			}
			out := cmd.OutOrStdout()
			report, err := drill.Run(cmd.Context(), drill.Options{
				Scenario: s, OutDir: outDir, StreamIntervalMs: drill.DefaultStreamIntervalMs,
				Started: func(cluster *local.Cluster) { introduceDemo(out, s, cluster) },
				Watcher: &drill.Live{Out: out, PeriodS: periodS},
			})
			return printVerdict(out, report, err)
		},
	}
	cmd.Flags().StringVar(&outDir, "out", "", "keep the records, the report and the nodes' logs in this directory")
	cmd.Flags().IntVar(&sites, "sites", 1, "run a fleet of so many sites, and cut one by sending its work to the others")
	cmd.Flags().BoolVar(&rests, "rest", false, "set a ceiling under the site's idle power, so that machines are switched off and later wake; takes four minutes")
	cmd.MarkFlagsMutuallyExclusive("sites", "rest")
	return cmd
}

func introduceDemo(out io.Writer, s *scenario.Scenario, cluster *local.Cluster) {
	call := s.Events[0]
	fmt.Fprintf(out, "%d processes are up: %d routers, %d controllers, a meter, and %d machines that simulate\n",
		len(cluster.Processes()), s.Fleet.Routers, s.Fleet.Controllers, s.Fleet.Machines)
	fmt.Fprintf(out, "%d large and %d small model instances. Clients send %.0f chat requests a second and check\n",
		s.Fleet.Large, s.Fleet.Small, s.Traffic.Rate)
	if cluster.Hook == nil {
		fmt.Fprintf(out, "every token. At %.0f s the grid asks for %.0f kW less, for %.0f s.\n\n", call.AtS, call.Curtail.CutKW, call.Curtail.ForS)
	} else {
		fmt.Fprintf(out, "every token. From %.0f s the grid allows only %.0f kW, for %.0f s. The machines draw more than that\n",
			call.AtS+call.Curtail.StartInS, call.Curtail.LimitKW, call.Curtail.ForS)
		fmt.Fprintf(out, "when idle, so Ebbgate has a power hook shut some down over Redfish. They take ten minutes to\n")
		fmt.Fprintf(out, "come back, so the clock runs %g times as fast.\n\n", s.ClockScale)
	}
	fmt.Fprintf(out, "  Dashboard  %s/#token=%s\n\n", cluster.Controllers[0].URL, cluster.OperatorToken)
}
