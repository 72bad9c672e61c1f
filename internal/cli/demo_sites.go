package cli

import (
	"bytes"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/lab/drill"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

//go:embed demo_site.yaml
var demoSite []byte

// The first site of the demo's fleet is called, for more than it could cut alone.
const (
	mostDemoSites = 8
	demoCall      = "{at_s: 60, site: south-1, curtail: {cut_kw: 12, for_s: 50}}"
)

func runFleetDemo(cmd *cobra.Command, count int, outDir string) error {
	if err := flagWithin("sites", count, 2, mostDemoSites); err != nil {
		return err
	}
	if err := os.MkdirAll(outDir, 0o750); err != nil {
		return err
	}
	text := []byte("name: demo\nduration_s: 125\nevents: [" + demoCall + "]\nsites:\n")
	locations, _ := nameSites(count, nil) // its own names are valid
	for _, site := range locations {
		text = fmt.Appendf(text, "  - {name: %s, area: %s, scenario: demo-site.yaml}\n", site.Site, site.Area)
	}
	if err := os.WriteFile(filepath.Join(outDir, "demo-site.yaml"), demoSite, 0o600); err != nil {
		return err
	}
	m, err := scenario.ReadMultiSite(bytes.NewReader(text), outDir)
	if err != nil {
		return err
	}
	out, call := cmd.OutOrStdout(), m.Events[0]
	report, err := drill.RunFleet(cmd.Context(), drill.FleetOptions{
		Plan: m, Options: drill.Options{OutDir: outDir, StreamIntervalMs: drill.DefaultStreamIntervalMs},
		SitesStarted: func(sites local.Sites) {
			fmt.Fprintf(out, "%d simulated sites are up, %.0f ms apart, each with its own controllers, meter and clients.\n", count, 1000*m.RoundTripS(0, 1))
			fmt.Fprintf(out, "At %.0f s the grid asks %s for %.0f kW less, for %.0f s. Nobody may be given a smaller model,\n",
				call.AtS, call.Site, call.Curtail.CutKW, call.Curtail.ForS)
			fmt.Fprintf(out, "so it sends new requests to the others, as far as their keys allow.\n\n")
			for _, site := range sites {
				fmt.Fprintf(out, "  %-8s %s/#token=%s\n", site.Site, site.Controllers[0].URL, site.OperatorToken)
			}
			fmt.Fprintln(out)
		},
		WatcherFor: func(site string) record.Sink {
			live := &drill.Live{Out: out, Site: site, PeriodS: 15}
			if site == call.Site {
				live.PeriodS = 3
			}
			return live
		},
	})
	return printFleetVerdict(out, report, err)
}
