//go:build long

package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// blow is one fault to inject, afterS into its round.
type blow struct {
	kind   string
	node   *node
	afterS float64
}

// breaker injects rounds of faults, and lets each round heal before the next.
type breaker struct {
	*run
	local *Local
	dice  *rand.Rand
}

// inject causes the plan's faults until the run's traffic ends.
func (l *Local) inject(ctx context.Context, r *run) error {
	switch b := (breaker{r, l, r.dice(diceServingFaults)}); {
	case r.plan.Upgrade:
		return b.upgrade(ctx)
	case r.plan.OutageS > 0:
		return b.outage(ctx)
	case r.plan.Starve:
		return b.rounds(ctx, b.starvingRounds())
	}
	var group sync.WaitGroup
	var serving, control error
	if r.plan.ServingFaults {
		b := breaker{r, l, r.dice(diceServingFaults)}
		group.Go(func() { serving = b.rounds(ctx, b.servingRounds()) })
	}
	if r.plan.ControlFaults {
		b := breaker{r, l, r.dice(diceControlFaults)}
		group.Go(func() { control = b.rounds(ctx, b.controlRounds()) })
	}
	group.Wait()
	return errors.Join(serving, control)
}

// rounds goes through all kinds of round in a seeded order, again and again.
func (b breaker) rounds(ctx context.Context, kinds []func() []blow) error {
	b.sleep(b.plan.FaultsFromS)
	for {
		for _, kind := range b.dice.Perm(len(kinds)) {
			if b.over(ctx) {
				return nil
			}
			if err := b.strike(ctx, kinds[kind](), 0.2+b.dice.Float64()*b.plan.LongestFaultS); err != nil {
				return err
			}
			b.sleep(b.plan.CalmS * (0.5 + b.dice.Float64()))
		}
	}
}

func (b breaker) upgrade(ctx context.Context) error {
	b.sleep(b.plan.FaultsFromS)
	nodes := slices.Concat(b.local.nodes[Controller], b.local.nodes[Gate], b.local.nodes[Router])
	for i := 0; !b.over(ctx); i++ {
		if err := b.strike(ctx, []blow{{restart, nodes[i%len(nodes)], 0}}, 0); err != nil {
			return err
		}
		b.sleep(b.plan.CalmS)
	}
	return nil
}

func (b breaker) outage(ctx context.Context) error {
	b.sleep(b.plan.FaultsFromS)
	var blows []blow
	for _, sim := range b.local.nodes[Sim] {
		blows = append(blows, blow{outage, sim, 0})
	}
	return b.strike(ctx, blows, b.plan.OutageS)
}

func (b breaker) starvingRounds() []func() []blow {
	return []func() []blow{
		func() []blow { return []blow{{starve, b.any(Router), 0}} },
		func() []blow { return []blow{{starve, b.any(Gate), 0}} },
		func() []blow { return []blow{{starve, b.any(Router), 0}, {starve, b.any(Gate), 0}} },
	}
}

func (b breaker) any(role Role) *node {
	return b.local.nodes[role][b.dice.IntN(len(b.local.nodes[role]))]
}

func (b breaker) next(n *node) *node {
	peers := b.local.nodes[n.role]
	return peers[(n.index+1)%len(peers)]
}

// routerAt waits until some client sees the moment, and returns that client's router.
func (b breaker) routerAt(moment <-chan int) *node {
	select {
	case router := <-moment:
		return b.local.nodes[Router][router]
	case <-time.After(b.wall(2)):
		return b.any(Router)
	}
}

func (b breaker) servingRounds() []func() []blow {
	one := func(kind string, role Role) func() []blow {
		return func() []blow { return []blow{{kind, b.any(role), 0}} }
	}
	at := func(kind string, moment <-chan int) func() []blow {
		return func() []blow { return []blow{{kind, b.routerAt(moment), 0}} }
	}
	both := func(routerKind, machineKind string, role Role) func() []blow {
		return func() []blow { return []blow{{routerKind, b.routerAt(b.accepted), 0}, {machineKind, b.any(role), 0}} }
	}
	return []func() []blow{
		at(kill, b.accepted), at(kill, b.lastToken), at(pause, b.accepted), at(pause, b.lastToken),
		one(wipe, Router), one(restart, Router),
		one(kill, Gate), one(pause, Gate), one(restart, Gate), one(kill, Sim), one(pause, Sim),
		both(kill, kill, Gate), both(kill, kill, Sim), both(kill, pause, Gate), both(pause, kill, Gate),
		func() []blow { // a whole machine
			gate := b.any(Gate)
			return []blow{{kill, gate, 0}, {kill, b.local.nodes[Sim][gate.index], 0}}
		},
		func() []blow { // a second machine, while it takes over from the first
			gate := b.any(Gate)
			return []blow{{kill, gate, 0}, {kill, b.next(gate), 0.05}}
		},
		func() []blow { // a second router, while clients move to it
			router := b.any(Router)
			return []blow{{kill, router, 0}, {kill, b.next(router), 0.01}}
		},
	}
}

// leaderAt waits until the operator starts a write, if one comes soon, and returns the last known leader.
func (b breaker) leaderAt() *node {
	select {
	case <-b.writing:
		b.sleep(b.dice.Float64() * 0.01)
	case <-time.After(b.wall(1)):
	}
	name := b.latest.Load().Leader
	index := slices.IndexFunc(b.site.Controllers, func(c Endpoint) bool { return c.Name == name })
	return b.local.nodes[Controller][max(index, 0)]
}

func (b breaker) controlRounds() []func() []blow {
	leader := func(kind string) func() []blow {
		return func() []blow { return []blow{{kind, b.leaderAt(), 0}} }
	}
	// While one follower lags, the other loses what it acknowledged and the leader dies: only the leader's disk has it all.
	forget := func(kind string) func() []blow {
		return func() []blow {
			first := b.leaderAt()
			return []blow{{kill, b.next(first), 0}, {kind, b.next(b.next(first)), 1}, {kill, first, 1}}
		}
	}
	return []func() []blow{
		leader(kill), leader(pause), leader(restart), leader(wipe), leader(rollBack), forget(wipe), forget(rollBack),
		func() []blow {
			first := b.leaderAt()
			return []blow{{kill, first, 0}, {kill, b.next(first), 0}, {kill, b.next(b.next(first)), 0}}
		},
	}
}

// strike injects the blows, undoes each downS later, and waits until the nodes are ready.
func (b breaker) strike(ctx context.Context, blows []blow, downS float64) error {
	errs := make([]error, len(blows))
	var group sync.WaitGroup
	for i, blow := range blows {
		group.Go(func() {
			b.sleep(blow.afterS)
			fault := Fault{Span{FromS: b.nowS()}, blow.kind, blow.node.role, blow.node.index}
			errs[i] = blow.inflict(b.wall(downS))
			if errs[i] == nil {
				errs[i] = blow.node.awaitReady(ctx)
			}
			fault.ToS = b.nowS()
			b.add(func(h *History) { h.Faults = append(h.Faults, fault) })
		})
	}
	group.Wait()
	err := errors.Join(errs...)
	if err != nil {
		b.abort(err) // a node is gone for good, so nothing more may be sent to its port
	}
	return err
}

func (b blow) inflict(down time.Duration) error {
	switch b.kind {
	case pause:
		return b.node.freeze(down)
	case starve:
		return b.node.throttle(down)
	case restart:
		b.node.stop(syscall.SIGTERM)
	default:
		b.node.stop(syscall.SIGKILL)
	}
	if err := b.alterDisk(); err != nil {
		return err
	}
	time.Sleep(down)
	return b.node.start()
}

// alterDisk acts on a stopped node. A death that leaves the disk alone takes the backup for a later rollback.
func (b blow) alterDisk() error {
	dir := b.node.dataDir()
	if dir == "" {
		return nil
	}
	backup := dir + ".backup"
	switch b.kind {
	case wipe:
		return os.RemoveAll(dir)
	case rollBack:
		return replaceDir(dir, backup)
	default:
		return replaceDir(backup, dir)
	}
}

// replaceDir makes dir a copy of source, or removes it if there is no source.
func replaceDir(dir, source string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if _, err := os.Stat(source); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return os.CopyFS(dir, os.DirFS(source))
}
