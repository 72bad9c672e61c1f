package cli

import "github.com/spf13/cobra"

func commands() []*cobra.Command {
	return []*cobra.Command{
		// Operate.
		newCurtailCommand(),
		newReleaseCommand(),
		newStatusCommand(),
		newReportCommand(),
		newCordonCommand(),
		newUncordonCommand(),

		// Deploy.
		newKeys(),
		newRecoverCommand(),
		newConnect(),

		// Simulate.
		newLabCommand(),
		simCommand(),
		meterCommand(),
		newScore(),
	}
}
