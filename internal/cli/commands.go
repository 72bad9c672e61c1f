package cli

import "github.com/spf13/cobra"

func commands() []*cobra.Command {
	return []*cobra.Command{
		// Operate.
		newCurtailCommand(),
		newReleaseCommand(),
		newStatusCommand(),
		newReportCommand(),
		newOfferCommand(),
		newCordonCommand(),
		newUncordonCommand(),

		// Deploy.
		routerCommand(),
		gateCommand(),
		newInit(),
		newCerts(),
		newConfig(),
		newControllerCommand(),
		newKeys(),
		newRecoverCommand(),
		newConnect(),
		calibrateCommand(),

		// Simulate.
		newDemo(),
		newUp(),
		newDrill(),
		newLabCommand(),
		simCommand(),
		meterCommand(),
		newLoad(),
		newScore(),

		newVersion(),
	}
}
