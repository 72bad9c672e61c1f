package drill

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// followSwitches stops and starts the gates here as their machines are switched, and records that. Their simulators follow by themselves.
func (in *injector) followSwitches(ctx context.Context, tasks *errgroup.Group) {
	for node, h := range in.hosts {
		if node.Role != scenario.Machine {
			continue
		}
		tasks.Go(func() error {
			return meter.FollowSwitch(ctx, in.switchesURL, local.SimName(node.Index), func(now switchboard.Truth) error {
				killed, err := h.setPower(ctx, now.State)
				in.sink.Switch(record.Switch{AtS: now.SinceS - in.originS, Machine: node.Index, State: now.State, GateKilled: killed})
				return err
			})
		})
	}
}

// setPower reports whether it had to kill a gate that was still stopping.
func (h *host) setPower(ctx context.Context, state switchboard.State) (killed bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rests = state != switchboard.On && state != switchboard.Loading
	if !h.rests {
		return false, h.revive(ctx)
	}
	return local.StopGateFor(state, h.node) && h.pauses == 0, nil
}

// playSwitchEvent gives an event's order to its machines here, as a hook would.
func (in *injector) playSwitchEvent(ctx context.Context, i int) error {
	for _, node := range in.struck(i, 0) {
		if err := meter.Switch(ctx, in.switchesURL, local.SimName(node.Index), in.Events[i].SwitchOrder(in.originS)); err != nil {
			return err
		}
	}
	return nil
}
