package local

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// StopGateFor does to a gate what a state of its machine's power does: a shutdown asks it to stop, and any later state until the
// boot is over kills it. It reports whether it killed a gate that was running.
func StopGateFor(state switchboard.State, gate *Process) (killed bool) {
	switch {
	case state == switchboard.ShuttingDown:
		gate.Terminate()
	case !state.HostRuns():
		killed = gate.Running()
		gate.Kill()
	}
	return killed
}

// FollowSwitches stops and starts the gates as the facility's switches turn their machines off and on, until ctx ends.
func (c *Cluster) FollowSwitches(ctx context.Context) error {
	followers, ctx := errgroup.WithContext(ctx)
	for _, m := range c.Machines {
		followers.Go(func() error {
			return meter.FollowSwitch(ctx, c.Meter.URL, m.Sim.Name, func(now switchboard.Truth) error {
				if StopGateFor(now.State, m.Gate); now.State == switchboard.Loading || now.State == switchboard.On {
					return m.Gate.Start()
				}
				return nil
			})
		})
	}
	return followers.Wait()
}
