//go:build long

package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// siteShape is how many nodes of each role an audited site has.
var siteShape = map[Role]int{Router: 4, Gate: 4, Sim: 4, Controller: 3}

// timetable is every fault of a run on separate hosts. It follows from the plan alone, so the hosts need not talk to each other.
func timetable(plan Plan) (faults []Fault) {
	type hit struct {
		kind string
		role Role
	}
	lane := func(part uint64, rounds [][]hit) {
		dice := rand.New(rand.NewPCG(plan.Seed, part))
		for atS := plan.FaultsFromS; atS < plan.ForS; {
			for _, round := range dice.Perm(len(rounds)) {
				span := Span{atS, atS + 0.2 + dice.Float64()*plan.LongestFaultS}
				draw := dice.IntN(1 << 20)
				for _, h := range rounds[round] {
					if span.ToS < plan.ForS {
						faults = append(faults, Fault{span, h.kind, h.role, draw % siteShape[h.role]})
					}
				}
				atS = span.ToS + plan.CalmS
			}
		}
	}
	lane(diceServingFaults, [][]hit{
		{{kill, Router}}, {{pause, Router}}, {{restart, Router}}, {{wipe, Router}},
		{{kill, Gate}}, {{pause, Gate}}, {{restart, Gate}}, {{kill, Sim}}, {{pause, Sim}},
		{{kill, Gate}, {kill, Sim}}, {{kill, Router}, {kill, Gate}}, {{kill, Router}, {pause, Gate}}, {{pause, Router}, {kill, Sim}},
	})
	lane(diceControlFaults, [][]hit{{{kill, Controller}}, {{pause, Controller}}, {{restart, Controller}}, {{wipe, Controller}}})
	return faults
}

// Keeper runs one node on its own host, and injects that node's share of the timetable.
type Keeper struct {
	Role  Role
	Index int
	// URL is where the node serves /readyz, and Command starts it. Dir gets its logs and faults, for Outside.NodesDir.
	URL, Dir string
	Command  []string
}

// Keep starts the node at once, and stops it when the run's last answers have had time to end.
func (k Keeper) Keep(ctx context.Context, plan Plan) error {
	name := filepath.Join(k.Dir, fmt.Sprintf("%s-%d", k.Role, k.Index))
	n := &node{role: k.Role, index: k.Index, url: k.URL, log: name + ".log", args: k.Command}
	if err := n.start(); err != nil {
		return err
	}
	defer func() { n.stop(syscall.SIGTERM) }()
	clock := &recorder{origin: plan.Start, clockScale: plan.ClockScale}
	unixS := func() float64 { return float64(time.Now().UnixMicro()) / 1e6 }
	var done []Fault
	var failed error
	for _, fault := range timetable(plan) {
		if fault.Role != k.Role || fault.Index != k.Index || failed != nil {
			continue
		}
		clock.sleep(fault.FromS - clock.nowS())
		down := clock.wall(fault.ToS - fault.FromS)
		fault.FromS = unixS()
		failed = (blow{kind: fault.Kind, node: n}).inflict(down)
		if failed == nil {
			failed = n.awaitReady(ctx)
		}
		fault.ToS = unixS()
		done = append(done, fault)
	}
	data, err := json.Marshal(done)
	err = errors.Join(failed, err, os.WriteFile(name+faultsSuffix, data, 0o600))
	const tailS = 30
	clock.sleep(plan.ForS + tailS - clock.nowS())
	return err
}
