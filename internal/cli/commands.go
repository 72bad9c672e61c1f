package cli

import "github.com/spf13/cobra"

func commands() []*cobra.Command {
	return []*cobra.Command{
		// Operate.
		newCurtail(),
		newRelease(),
		newStatus(),
		newReport(),
		newOffer(),
		newCordon(),
		newUncordon(),

		// Deploy.
		newRouter(),
		newGate(),
		newInit(),
		newCerts(),
		newConfig(),
		newController(),
		newKeys(),
		newRecover(),
		newConnect(),
		newCalibrate(),

		// Simulate.
		newDemo(),
		newUp(),
		newDrill(),
		newLab(),
		newSim(),
		newMeter(),
		newLoad(),
		newScore(),

		newVersion(),
	}
}
