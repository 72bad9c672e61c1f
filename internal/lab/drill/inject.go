package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// undo reverses one fault.
type undo func() error

// injector plays a scenario's faults. They may overlap in any way: a node is
// whole again when the last fault on it is undone.
type injector struct {
	*drill
	hosts map[scenario.Node]*host
	meter meterFaults
}

func newInjector(d *drill) *injector {
	in := &injector{drill: d, hosts: map[scenario.Node]*host{}}
	if d.cluster.Meter != nil {
		in.meter.url = d.cluster.Meter.URL
	}
	for _, router := range d.cluster.Routers {
		in.hosts[scenario.Node{Role: scenario.Router, Index: router.Index}] = &host{node: router}
	}
	for _, controller := range d.cluster.Controllers {
		in.hosts[scenario.Node{Role: scenario.Controller, Index: controller.Index}] = &host{node: controller}
	}
	for _, machine := range d.cluster.Machines {
		in.hosts[scenario.Node{Role: scenario.Machine, Index: machine.Gate.Index}] = &host{node: machine.Gate, sim: machine.Sim}
	}
	return in
}

// checkInjectable refuses the faults that a drill on one machine has no way to cause.
func checkInjectable(events ...scenario.Event) error {
	for _, event := range events {
		if event.Outside {
			return fmt.Errorf("the %s at %g s comes from outside, which needs --hosts or --virtual", event.Kind(), event.AtS)
		}
		if event.Kind() == scenario.SlowDisk {
			return fmt.Errorf("the %s at %g s cannot be injected: use --virtual, or --hosts with outside: true", event.Kind(), event.AtS)
		}
	}
	return nil
}

// hostOf is nil for a node that runs elsewhere.
func (in *injector) hostOf(node scenario.Node) *host { return in.hosts[machineOf(in.Fleet, node)] }

// machineOf returns an instance's machine, and any other node as it is.
func machineOf(fleet scenario.Fleet, node scenario.Node) scenario.Node {
	if pool, isInstance := node.Role.Pool(); isInstance {
		return scenario.Node{Role: scenario.Machine, Index: fleet.MachineOf(pool, node.Index)}
	}
	return node
}

// struck returns the nodes here that event i strikes, or for a broken link all of them.
func (in *injector) struck(i, leader int) []scenario.Node {
	return slices.DeleteFunc(in.Nodes(i, leader), func(node scenario.Node) bool {
		return in.hostOf(node) == nil && !in.Events[i].Kind().OnLinks()
	})
}

func (in *injector) run(ctx context.Context, events []int) error {
	faults, ctx := errgroup.WithContext(ctx)
	if in.MaySwitch() {
		in.followSwitches(ctx, faults)
	}
	for _, i := range events {
		faults.Go(func() error {
			if err := in.play(ctx, i); err != nil && ctx.Err() == nil {
				return fmt.Errorf("injecting %s at %g s: %w", in.Events[i].Kind(), in.Events[i].AtS, err)
			}
			return nil
		})
	}
	return faults.Wait()
}

// play takes event i from its start to its end.
func (in *injector) play(ctx context.Context, i int) error {
	event := &in.Events[i]
	if event.Kind() == scenario.Restore && in.sleepUntil(ctx, event.DiskFromS) {
		if err := in.copyDisks(i); err != nil {
			return err
		}
	}
	if !in.sleepUntil(ctx, event.AtS) {
		return nil
	}
	if event.Kind().Switches() {
		return in.playSwitchEvent(ctx, i)
	}
	leader := in.leader.last()
	if len(event.Targets()) > 0 && len(in.struck(i, leader)) == 0 {
		return nil
	}
	fault := record.DescribeFault(in.Scenario, i, in.struck(i, leader), leader)
	fault.AtS = in.nowS()
	in.sink.Fault(fault)
	reverse, err := in.strike(ctx, i, leader)
	if err != nil || event.BackAfterS == 0 || !in.sleepUntil(ctx, event.AtS+event.BackAfterS) {
		return err
	}
	if err := reverse(); err != nil {
		return err
	}
	fault.AtS, fault.Over = in.nowS(), true
	in.sink.Fault(fault)
	return nil
}

func (in *injector) strike(ctx context.Context, i, leader int) (undo, error) {
	event, nodes := &in.Events[i], in.struck(i, leader)
	if event.Kind().OnLinks() {
		heal := in.breakLinks(event, nodes, in.Peers(i, leader))
		if !event.CutsOff() || in.Engines.Tier() == nil {
			return heal, nil
		}
		rejoin, err := eachNode(nodes, func(node scenario.Node) (undo, error) { return in.hostOf(node).breakTier(ctx, event) })
		return func() error { return errors.Join(rejoin(), heal()) }, err
	}
	if event.Kind() == scenario.Meter || event.Kind() == scenario.OtherLoad {
		return in.meter.add(ctx, event)
	}
	return eachNode(nodes, func(node scenario.Node) (undo, error) { return in.strikeNode(ctx, i, node) })
}

// eachNode strikes all the nodes at once, and so does its undo.
func eachNode(nodes []scenario.Node, strike func(scenario.Node) (undo, error)) (undo, error) {
	undos := make([]undo, len(nodes))
	var striking errgroup.Group
	for n, node := range nodes {
		striking.Go(func() (err error) {
			undos[n], err = strike(node)
			return err
		})
	}
	return func() error {
		var undoing errgroup.Group
		for _, reverse := range undos {
			undoing.Go(reverse)
		}
		return undoing.Wait()
	}, striking.Wait()
}

func (in *injector) strikeNode(ctx context.Context, i int, node scenario.Node) (undo, error) {
	event, on := &in.Events[i], in.hostOf(node)
	if _, isInstance := node.Role.Pool(); isInstance || event.Kind() == scenario.Slow {
		return on.breakEngines(ctx, engineFault{event: event, instances: record.InstancesOf(in.Fleet, node)})
	}
	switch event.Kind() {
	case scenario.SlowTier, scenario.LoseTier:
		return on.breakTier(ctx, event)
	case scenario.Pause:
		return on.pause(ctx), nil
	case scenario.Stop:
		return on.stop(ctx), nil
	case scenario.Skew:
		return on.skew(in.cluster.SkewPath(on.node), in.clock.Real(event.ByS))
	case scenario.Wipe:
		return on.kill(ctx), replaceDisk(in.cluster.DataDir(on.node), "")
	case scenario.Restore:
		return on.kill(ctx), replaceDisk(in.cluster.DataDir(on.node), in.diskCopy(i, on))
	default:
		return on.kill(ctx), nil
	}
}
