package cli

import "github.com/spf13/cobra"

func commands() []*cobra.Command {
	return []*cobra.Command{
		// Operate.
		newCurtail(),
		newSchedule(),
		newRelease(),
		newStatus(),
		newReport(),
		newOffer(),
		newCordon(),
		newUncordon(),
		newMachines(),
		newRetire(),

		// Deploy.
		newRouter(),
		newGate(),
		newObserve(),
		newAnnotate(),
		newInit(),
		newCerts(),
		newJoinToken(),
		newPeerEntry(),
		newConfig(),
		newController(),
		newRedfishHook(),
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
