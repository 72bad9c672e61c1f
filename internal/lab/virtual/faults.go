package virtual

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/rest"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
)

// fault is a scenario's event while it is in force.
type fault struct {
	*scenario.Event
	kind  scenario.Kind
	nodes []scenario.Node
	link  *linkFault
	// engines are those of the machines and instances among nodes.
	engines []*instance
}

func (f *fault) strikes(n scenario.Node) bool {
	_, found := slices.BinarySearchFunc(f.nodes, n, scenario.CompareNodes)
	return found
}

func (w *world) scheduleEvents() {
	for i := range w.scenario.Events {
		event := &w.scenario.Events[i]
		kind := event.Kind()
		switch {
		case event.ForArea: // The area's operator sends the whole of it.
		case kind == scenario.Curtail:
			w.at(event.AtS, func() { w.curtail(event.Curtail, event.FeedName()) })
		case kind == scenario.Release:
			w.at(event.AtS, func() { w.release(event.FeedName()) })
		case kind.Switches():
			w.at(event.AtS, func() { w.playSwitchEvent(i) })
		case kind.IsFault():
			w.at(event.AtS, func() { w.inject(i) })
		}
	}
}

func (w *world) inject(i int) {
	leader := 0
	if w.control.leader != nil {
		leader = w.control.leader.index
	}
	event := &w.scenario.Events[i]
	f := &fault{Event: event, kind: event.Kind(), nodes: w.scenario.Nodes(i, leader)}
	for _, n := range f.nodes {
		if !f.kind.OnTier() {
			f.engines = append(f.engines, w.enginesOf(n)...)
		}
	}
	cuts := f.kind == scenario.Isolate || f.kind == scenario.Kill && f.Outside
	if cuts || f.kind == scenario.Delay || f.kind == scenario.Loss {
		f.link = &linkFault{
			struck: w.mark(f.nodes), peers: w.mark(w.scenario.Peers(i, leader)), delayS: f.DelayMs / 1000, lossShare: f.Percent / 100,
			cutOut: cuts && f.OneWay != "in", cutIn: cuts && f.OneWay != "out",
		}
	}
	note := record.DescribeFault(w.scenario, i, f.nodes, leader)
	note.AtS = w.nowS
	w.sink.Fault(note)
	w.change(f, 1)
	if f.BackAfterS > 0 {
		w.after(f.BackAfterS, func() {
			w.change(f, -1)
			note.AtS, note.Over = w.nowS, true
			w.sink.Fault(note)
		})
	}
}

func (w *world) enginesOf(n scenario.Node) []*instance {
	if pool, ok := n.Role.Pool(); ok {
		return w.byPool[pool][n.Index : n.Index+1]
	}
	if n.Role == scenario.Machine {
		return w.machines[n.Index].instances
	}
	return nil
}

// nodeOf returns nil for an instance.
func (w *world) nodeOf(n scenario.Node) *node {
	switch n.Role {
	case scenario.Router:
		return &w.routers[n.Index].node
	case scenario.Machine:
		return &w.machines[n.Index].node
	case scenario.Controller:
		return &w.control.members[n.Index].node
	default:
		return nil
	}
}

func (w *world) mark(nodes []scenario.Node) []bool {
	marked := make([]bool, w.nodeCount)
	for _, n := range nodes {
		marked[w.nodeOf(n).id] = true
	}
	return marked
}

// change begins a fault if step is 1, and undoes it if step is -1.
func (w *world) change(f *fault, step int) {
	for _, in := range w.instances {
		in.catchUp()
		in.now()
	}
	w.collectAll()
	if step > 0 {
		w.faults = append(w.faults, f)
	} else {
		w.faults = slices.DeleteFunc(w.faults, func(other *fault) bool { return other == f })
	}
	for _, n := range f.nodes {
		w.changeNode(f, n, step)
	}
	w.linkFaults, w.meter.Disturbance = nil, facility.Disturbance{}
	for _, active := range w.faults {
		if active.link != nil {
			w.linkFaults = append(w.linkFaults, active.link)
		}
		w.meter.Disturbance = active.Disturb(w.meter.Disturbance)
	}
	for _, in := range f.engines {
		in.faults += step
		w.settleEngine(in)
	}
	for _, n := range f.nodes {
		if n.Role == scenario.Machine {
			w.settleTier(w.machines[n.Index])
		}
	}
	for _, r := range w.routers {
		r.wake()
	}
	w.member.severStreams()
	w.reviewAll()
}

// collectAll gives each client the tokens that have been made for it so far.
func (w *world) collectAll() {
	for _, r := range w.live {
		r.call.collect()
	}
}

func (w *world) reviewAll() {
	for _, r := range slices.Clone(w.live) {
		r.review()
	}
}

func (w *world) changeNode(f *fault, n scenario.Node, step int) {
	process := w.nodeOf(n)
	if process != nil && !process.silent() {
		process.silentFromS = w.nowS
	}
	switch {
	case f.CutsOff():
		process.cutOff += step
	case f.kind.OnLinks() || f.kind.OnTier() || f.kind == scenario.Slow:
	case f.kind == scenario.Skew:
		// Only a controller reads the wall clock.
		if n.Role == scenario.Controller {
			w.control.members[n.Index].skewS += float64(step) * f.ByS
		}
	case f.kind == scenario.SlowDisk:
		w.settleDisk(n)
	case process == nil && f.kind == scenario.Pause:
		w.enginesOf(n)[0].paused += step
	case process == nil:
		w.enginesOf(n)[0].killed += step
	case f.kind == scenario.Pause:
		process.paused += step
	case f.kind == scenario.Stop && n.Role != scenario.Controller:
		process.stopped += step
	default:
		process.killed += step
		w.forget(n, f.kind == scenario.Wipe || f.kind == scenario.Restore)
	}
}

// forget drops what a node held in memory.
func (w *world) forget(n scenario.Node, diskToo bool) {
	switch n.Role {
	case scenario.Router:
		w.startRouter(w.routers[n.Index])
	case scenario.Machine:
		m := w.machines[n.Index]
		m.forget()
		m.contexts, m.latch = prefix.Directory{}, rest.Latch{}
		for _, in := range m.instances {
			in.crash()
			in.boot()
		}
	default:
		w.restartController(w.control.members[n.Index], diskToo)
	}
}

// settleDisk makes a controller's disk as slow as the worst of the faults now in force.
func (w *world) settleDisk(n scenario.Node) {
	member := w.control.members[n.Index]
	member.writeS, member.slowedS = 0, w.nowS
	for _, f := range w.faults {
		if f.kind == scenario.SlowDisk && slices.Contains(f.nodes, n) {
			member.writeS = max(member.writeS, f.DelayMs/1000)
		}
	}
}

// settleEngine puts an engine in the state that the faults now in force call for.
func (w *world) settleEngine(in *instance) {
	factor := 1.0
	for _, f := range w.faults {
		if f.kind == scenario.Slow && slices.Contains(f.engines, in) {
			factor *= f.Factor
		}
	}
	in.ranks.Slow(w.nowS, factor)
	switch {
	case in.killed > 0 || in.machine.killed > 0:
		in.crash()
	case in.paused > 0 || in.machine.paused > 0:
		in.engine.Pause(w.nowS)
	default:
		in.engine.Resume(w.nowS)
	}
	in.state.SetStopping(in.machine.stopped > 0)
	in.attend()
	in.watch()
}
