package attempt_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// A history is many minutes of a site whose gates change, in steps. Messages take no time, and none crosses a split.
// The routers, the registrars and the leader's rule are the product's. Nobody that it sends away is known to have stopped.
type history struct {
	// shared has the gates' memories, and the leader's roster.
	shared  *keeper
	random  *rand.Rand
	nowS    float64
	gates   []reach.Gate
	routers []*remoteRouter
	// runs has the leader's last word of each run of a router, by its Boot.
	runs []*runHeard
	// far has the gates that are beyond the split. The controllers never are, but they may be down.
	far, stopped map[reach.Gate]bool
	leaderless   bool
	gatesHave    map[reach.Gate]uint64
	wills        map[reach.Gate]*plan.Will
	// backup is an earlier roster of the leader's.
	backup plan.Roster
	// fencedS is when the leader's Fenced last moved.
	fencedS    float64
	forgetting plan.Forgetting
	answers    []answered
	trace      []string
	boots      uint64
}

type remoteRouter struct {
	*keeper
	*runHeard
	listing   plan.Router
	far, down bool
	ledS      float64
	// misses is a gate that it alone cannot reach.
	misses reach.Gate
	// ended has the earlier runs that it knows to have ended, and copied is a roster that it has had.
	ended []*runHeard
	// inherited has those whose seals it has.
	inherited []*runHeard
	copied    plan.Roster
	// earlier is the roster that it had before the controllers began afresh.
	earlier *plan.Roster
}

type runHeard struct {
	heardS        float64
	has, reminded uint64
	heir          *plan.Router
}

type answered struct {
	key attempt.Key
	atS float64
}

const historyStepS = 2.0

func newHistory(seed uint64, gates int) *history {
	h := &history{
		shared: newKeeper(gates), random: rand.New(rand.NewPCG(seed, 3)),
		far: map[reach.Gate]bool{}, stopped: map[reach.Gate]bool{}, gatesHave: map[reach.Gate]uint64{}, wills: map[reach.Gate]*plan.Will{},
	}
	roster := plan.Roster{Numbering: 1, Author: 1}.WithArbiters(arbiters(3))
	for _, arbiter := range roster.Arbiters {
		h.shared.restart(reach.Gate{Name: arbiter.Name, Arbiter: true})
	}
	h.shared.roster = roster
	for range gates {
		h.join("")
	}
	h.nowS = h.shared.nowS + 1000
	h.shared.roster = h.shared.roster.Settle(h.shared.roster.Revision)
	for id := range 3 {
		r := &remoteRouter{listing: plan.Router{Name: fmt.Sprint("router-", id)}}
		h.routers = append(h.routers, r)
		h.start(r, h.shared.roster)
	}
	h.pass(3*historyStepS, nil)
	h.backup = h.shared.roster
	for _, r := range h.routers {
		r.copied = r.roster
	}
	return h
}

func (h *history) start(r *remoteRouter, saved plan.Roster) { h.startWith(r, saved, nil) }

// restartCleanly has a router leave its seals to its next run.
func (h *history) restartCleanly(r *remoteRouter) {
	seals, whole := r.LeaveSeals(h.nowS)
	inherited := append(slices.Clone(r.inherited), r.runHeard)
	if h.startWith(r, r.roster, seals); whole {
		r.inherited = inherited
	}
}

func (h *history) startWith(r *remoteRouter, saved plan.Roster, seals []attempt.Witnessed) {
	r.keeper = &keeper{site: newSite(0, h.random.Uint64()), registrars: h.shared.registrars, memos: h.shared.memos}
	r.runs, r.roster, r.down, r.ledS = attempt.RunID(h.random.Uint32())<<16, saved, false, math.Inf(-1)
	r.inherited, r.earlier = nil, nil
	r.InheritSeals(h.nowS, 0, seals)
	r.SetRoster(saved)
	if r.runHeard != nil {
		r.ended = append(r.ended, r.runHeard)
	}
	r.listing.Boot, r.runHeard = uint64(len(h.runs)), &runHeard{heardS: h.nowS}
	h.runs = append(h.runs, r.runHeard)
}

// startFromCopy starts a router from an old copy of its directory, which knows of no run that has ended.
func (h *history) startFromCopy(r *remoteRouter) {
	r.runHeard, r.ended = nil, nil
	h.start(r, r.copied)
}

// join starts a gate on a new host, on the leader's side.
func (h *history) join(name string) {
	host := fmt.Sprint("host-", len(h.gates))
	if name == "" {
		name = host
	}
	gate := reach.Gate{Name: name, HostPort: host + ":1"}
	h.gates, h.shared.nowS = append(h.gates, gate), max(h.shared.nowS, h.nowS-1)
	h.shared.restart(gate)
	h.seat(gate)
}

func (h *history) seat(gate reach.Gate) {
	before := h.shared.roster
	h.shared.roster = before.Join(plan.Gate{Name: gate.Name, Address: gate.HostPort, Instances: []plan.Instance{bigInstance}}).
		WithOrigins(&before, map[string]uint64{gate.Name: h.beginMemory(gate)})
}

func (h *history) beginMemory(gate reach.Gate) (origin uint64) {
	h.boots++
	h.shared.registrars[gate].Memory = h.shared.registrars[gate].Memory.With(h.boots)
	return h.boots
}

func (h *history) GateHas(name, address string) uint64 {
	return h.gatesHave[reach.Gate{Name: name, HostPort: address}]
}

func (h *history) GateWill(name, address string) *plan.Will {
	return h.wills[reach.Gate{Name: name, HostPort: address}]
}

func (h *history) GateMemory(name, address string) (memory plan.Memory, whole bool) {
	gate := reach.Gate{Name: name, HostPort: address}
	if h.far[gate] || h.stopped[gate] {
		return "", false
	}
	return h.shared.registrars[gate].Memory, h.shared.registrars[gate].Whole(h.nowS)
}

// A leader that has just been recovered has heard nobody.
func (*history) GateAt(string) (address string, heard bool) { return "", false }

func (*history) HeardRouter(plan.Router) bool { return false }

func (h *history) RouterHas(router plan.Router) uint64 { return h.runs[router.Boot].has }

func (h *history) RouterReminded(router plan.Router) uint64 { return h.runs[router.Boot].reminded }

func (h *history) RouterHeir(router plan.Router) (heir plan.Router, found bool) {
	if heir := h.runs[router.Boot].heir; heir != nil {
		return *heir, true
	}
	return heir, false
}

func (h *history) lead() {
	var heard []plan.Router
	for _, r := range h.routers {
		if !r.far && !r.down {
			heard, r.heardS, r.has = append(heard, r.listing), h.nowS, r.roster.Revision
			r.reminded = r.Reminded(h.nowS)
			for _, run := range r.ended {
				run.has = attempt.Stopped
			}
			for _, run := range r.inherited {
				run.heir = new(r.listing)
			}
		}
	}
	for _, gate := range h.gates {
		if !h.far[gate] && !h.stopped[gate] {
			h.gatesHave[gate] = h.shared.registrars[gate].Edition().Revision
		}
	}
	before := h.shared.roster
	roster := before.WithRouters(heard, func(r plan.Router) bool { return h.nowS > h.runs[r.Boot].heardS+plan.TrustS })
	roster = attempt.Fence(h.forgetting.Apply(h.nowS, roster, false), h)
	if roster.Fenced != before.Fenced {
		h.fencedS = h.nowS
	} else if h.nowS > h.fencedS+plan.SettleS {
		roster = roster.Settle(roster.Fenced)
	}
	h.shared.roster = roster
}

func (h *history) tick(r *remoteRouter) {
	r.nowS, r.silentUntilS = h.nowS, map[reach.Gate]float64{}
	if !r.far && !h.leaderless {
		if r.ledS = h.nowS - 0.1; r.roster.Edition() != h.shared.roster.Edition() {
			if r.roster.Lineage() != h.shared.roster.Lineage() {
				r.earlier = new(r.roster)
			}
			r.roster = h.shared.roster
			r.SetRoster(r.roster.After(r.earlier))
		}
	}
	r.Trust(r.ledS, r.roster.Lists(r.listing))
	for gate := range h.shared.registrars {
		if h.far[gate] != r.far || h.stopped[gate] || gate == r.misses || gate.Arbiter && h.leaderless {
			r.silence(math.Inf(1), gate)
		}
	}
	for _, gate := range h.gates {
		switch silent := r.silentUntilS[gate] != 0; {
		case !r.Reach.Lists(gate), silent == r.Reach.IsDown(gate):
		case silent:
			r.Avoid(h.nowS, gate, reach.DialRefused)
		default:
			r.Ponged(h.nowS, gate, 0)
		}
	}
	for range 2 {
		if p := r.Survey(h.nowS); p != nil {
			r.hold(p)
			r.Counted(h.nowS, p)
		}
	}
	for gate, legacies := r.Reminder(h.nowS); len(legacies) > 0; gate, legacies = r.Reminder(h.nowS) {
		if r.silentUntilS[gate] != 0 || r.registrars[gate].Outdates(r.Membership()) {
			r.ReminderEnded(gate, false)
			break
		}
		for _, legacy := range legacies {
			r.memo(gate, legacy.Key).Inherit(h.nowS, &legacy)
		}
		r.ReminderEnded(gate, true)
	}
}

// runsAnew reports whether a request that does not wait gets the end of a new run. Every earlier run seems lost.
func (r *remoteRouter) runsAnew(key attempt.Key) bool {
	request, sealing := r.begin(attempt.Spec{Key: key}), false
	defer func() {
		claim, gates := request.Farewell(attempt.Progress{})
		for _, gate := range gates {
			r.vote(gate, &claim)
		}
	}()
	for range 20 {
		switch {
		case request.State == attempt.Proposing:
			r.reply(request, fleet.Admitted)
		case request.State == attempt.Polling:
			r.hold(request.Poll)
			request.Polled(r.nowS)
		case request.State == attempt.Attaching:
			request.Attached(r.nowS, attempt.Lost)
		case request.State == attempt.Streaming && !sealing:
			sealing = true
			request.Seal(r.nowS, attempt.Progress{Model: &big, Tokens: 1})
		default:
			whole := request.State == attempt.Streaming
			request.Cancel()
			return whole
		}
	}
	return false
}

// pass lets time go by. Unless second is nil, each router is sent a new key and a repeat at each step, and it is called for a second answer.
func (h *history) pass(forS float64, second func()) {
	for endS := h.nowS + forS; h.nowS < endS; {
		if h.nowS += historyStepS; !h.leaderless {
			h.lead()
		}
		h.answers = slices.DeleteFunc(h.answers, func(a answered) bool { return h.nowS > a.atS+attempt.KeepS-historyStepS })
		live := slices.DeleteFunc(slices.Clone(h.routers), func(r *remoteRouter) bool { return r.down })
		for _, r := range live {
			h.tick(r)
		}
		for _, r := range live {
			if second == nil {
				break
			}
			if len(h.answers) > 0 && r.runsAnew(h.answers[h.random.IntN(len(h.answers))].key) {
				h.log("a second answer at %s", r.listing.Name)
				second()
			}
			if r != h.routers[0] || r.far {
				h.serves(r)
			}
		}
	}
}

func (h *history) serves(r *remoteRouter) bool {
	id := h.random.Uint32()
	key := attempt.Key{byte(id), byte(id >> 8), byte(id >> 16), byte(id >> 24), 1}
	served := r.runsAnew(key)
	if served {
		h.answers = append(h.answers, answered{key, h.nowS})
	}
	return served
}

func (h *history) log(format string, args ...any) {
	h.trace = append(h.trace, fmt.Sprintf("%.0f ", h.nowS)+fmt.Sprintf(format, args...))
}

func (h *history) split(r *remoteRouter, gates ...reach.Gate) {
	for _, gate := range gates {
		h.far[gate] = true
	}
	if r.far = true; r.down {
		h.start(r, r.roster)
	}
	h.log("%s and %v are split off", r.listing.Name, gates)
}

func (h *history) heal() {
	clear(h.far)
	for _, r := range h.routers {
		if r.far = false; r.down {
			h.start(r, r.roster)
		}
	}
	h.leaderless = false
	h.log("all is mended")
}

// restart gives a gate a new process. One that has rebooted has its seals, but cannot be sure of it. One with a new disk has nothing.
func (h *history) restart(gate reach.Gate, how string) {
	k := h.shared
	k.nowS = h.nowS + 0.5
	standing, memory, memos := k.registrars[gate].Standing, k.registrars[gate].Memory, k.memos[gate]
	switch how {
	case "restart":
		k.restartWithDiary(gate)
		k.registrars[gate].Memory = memory
	case "reboot", "return":
		k.restart(gate)
		if how == "return" { // it had said that it was leaving
			k.registrars[gate].Memory = memory
		}
		k.registrars[gate].Succeed(k.nowS, standing.AfterGap())
		k.memos[gate] = memos
	default:
		k.restart(gate)
	}
	h.beginMemory(gate)
}

func (h *history) arbiter(at int) reach.Gate {
	return reach.Gate{Name: h.shared.roster.Arbiters[at].Name, Arbiter: true}
}

func (h *history) retireAndReturn(gate reach.Gate, how string) {
	h.shared.roster = h.shared.roster.Retire(gate.Name)
	h.restart(gate, how)
	h.seat(gate)
}

// moveWithGaps gives most gates new addresses after a loss of power, which has emptied their diaries.
func (h *history) moveWithGaps() {
	for _, member := range h.shared.roster.Members {
		if gate := attempt.GateOf(&member); !h.far[gate] && h.random.IntN(4) > 0 {
			h.join(gate.Name)
			h.wills[gate], h.stopped[gate] = &plan.Will{Began: h.shared.registrars[h.gates[len(h.gates)-1]].YoungMemory(h.nowS)}, true
		}
	}
}

// loseDisks also restarts every router, so that none reminds the gates.
func (h *history) loseDisks(gates ...reach.Gate) {
	for _, gate := range gates {
		h.restart(gate, "wipe")
	}
	for _, r := range h.routers {
		h.start(r, r.roster)
	}
}

func (h *history) sealedAt(gate reach.Gate) (keys []attempt.Key) {
	for key, memo := range h.shared.memos[gate] {
		if memo.Sealed(h.nowS) {
			keys = append(keys, key)
		}
	}
	return keys
}

// handOver passes a gate's seals to one other, if the one that it tries is in reach.
func (h *history) handOver(gate reach.Gate) (will plan.Will) {
	k, keys := h.shared, h.sealedAt(gate)
	heir := attempt.GateOf(&k.roster.Members[h.random.IntN(len(k.roster.Members))])
	if !k.registrars[gate].Whole(h.nowS) {
		will.Began = k.registrars[gate].Memory
	}
	if heir == gate || h.far[heir] {
		will.Unpassed = attempt.PackUnpassed(keys)
		return will
	}
	for _, key := range keys {
		k.memo(heir, key).Inherit(h.nowS, k.memo(gate, key).Legacy(h.nowS, key))
	}
	if k.registrars[gate].Whole(h.nowS) {
		will.Heirs = attempt.PackHeirs([]string{heir.Name})
	}
	return will
}

var (
	strikes = []string{
		"split", "split", "heal", "join", "join", "replace", "retire", "drop", "leave", "killed as it drains",
		"restart", "reboot", "wipe", "stop a router", "lose the controllers",
	}
	moreStrikes   = append(slices.Clone(strikes), "stop, and start on both sides", "stop, and start on both sides", "back up", "recover")
	routerStrikes = append(slices.Clone(moreStrikes), "join", "replace", "split", "cut gates off", "cut gates off", "restart a router", "retire a router", "retire a router",
		"copy a router", "start from the copy", "start from the copy", "start a clone", "start a clone")
	diskStrikes = append(slices.Clone(strikes), "leave", "restart a router", "lose a disk", "lose a disk", "lose a disk", "lose most disks", "lose most disks",
		"leave and return", "leave and return", "move", "move", "move with a gap", "cut one off", "cut one off", "retire and return", "retire and return")
	hostStrikes = []string{
		"cut a controller off", "cut others off", "cut others off", "cut others off", "lose a host", "lose a host", "lose a disk",
		"heal", "join", "leave", "restart", "restart a router", "lose the controllers",
	}
	recoveryStrikes = []string{
		"split", "split", "cut gates off", "heal", "join", "join", "join", "replace", "retire", "drop", "leave", "move", "restart a router",
		"back up", "back up", "recover", "recover", "recover and go on", "recover and go on", "recover and go on",
	}
	deployStrikes = append(slices.Clone(strikes), "restart a router", "restart a router cleanly", "restart a router cleanly", "redeploy", "redeploy", "redeploy",
		"cut one off", "replace", "retire a router, and restore it")
)

// nearSide is what a leader has heard once it has led for a moment.
type nearSide struct{ *history }

func (n nearSide) GateAt(name string) (address string, heard bool) {
	for _, gate := range slices.Backward(n.gates) {
		if gate.Name == name && !n.far[gate] && !n.stopped[gate] {
			return gate.HostPort, true
		}
	}
	return "", false
}

// recoverAfter has a leader start from the backup, and revise that before a router tells it what it has lost.
func (h *history) recoverAfter(revise func()) {
	lost, roster := h.shared.roster, &h.shared.roster
	*roster = h.backup.By(h.random.Uint64() | 2)
	h.log("a leader starts from revision %d, and not %d", roster.Revision, lost.Revision)
	revise()
	if lacks := roster.Lacks(&lost); lacks != nil {
		*roster = roster.Regain(lacks, nearSide{h})
	}
	for _, member := range roster.Members { // one that has left since is back, until the leader drops it
		if h.stopped[attempt.GateOf(&member)] {
			*roster = roster.Drop(member.Name)
		}
	}
	if len(roster.Members) == 0 {
		h.join("")
	}
}

// strike does one thing.
func (h *history) strike(kinds []string) {
	roster, r := &h.shared.roster, h.routers[h.random.IntN(len(h.routers)-1)]
	gate := attempt.GateOf(&roster.Members[h.random.IntN(len(roster.Members))])
	what := kinds[h.random.IntN(len(kinds))]
	spare := len(roster.Members) > 1
	switch {
	case what == "split":
		h.split(r, slices.DeleteFunc(slices.Clone(h.gates), func(reach.Gate) bool { return h.random.IntN(3) == 0 })...)
		return
	case what == "heal":
		h.heal()
		return
	case what == "stop a router":
		r.down = true
	case what == "cut gates off":
		for _, gate := range h.gates {
			h.far[gate] = h.far[gate] || h.random.IntN(3) > 0
		}
	case what == "lose a disk":
		h.restart(gate, "wipe")
	case what == "lose most disks":
		h.loseDisks(slices.DeleteFunc(slices.Clone(h.gates), func(reach.Gate) bool { return h.random.IntN(4) == 0 })...)
	case what == "restart a router":
		h.start(r, r.roster)
	case what == "restart a router cleanly":
		h.restartCleanly(r)
	case what == "copy a router":
		r.copied = r.roster
	case what == "start from the copy":
		r.far = h.random.IntN(3) > 0
		h.startFromCopy(r)
	case what == "start a clone":
		clone := &remoteRouter{listing: r.listing, copied: r.copied, far: h.random.IntN(2) == 0}
		h.startFromCopy(clone)
		h.routers = slices.Insert(h.routers, 1, clone)
	case what == "cut a controller off":
		h.far[h.arbiter(h.random.IntN(3))] = true
	case what == "lose a host": // of a gate and a controller
		h.loseDisks(gate, h.arbiter(h.random.IntN(3)))
	case what == "cut others off":
		clear(h.far)
		h.far[h.arbiter(h.random.IntN(3))], h.far[gate] = true, h.random.IntN(2) == 0
	case what == "lose the controllers":
		h.leaderless = true
	case what == "restart", what == "reboot", what == "wipe" && len(h.sealedAt(gate)) == 0:
		h.restart(gate, what)
	case h.leaderless:
		return
	case what == "join":
		h.join("")
	case what == "replace" && h.far[gate]:
		h.join(gate.Name)
	case what == "stop, and start on both sides" && !h.far[gate]:
		h.wills[gate] = &plan.Will{Unpassed: attempt.PackUnpassed(h.sealedAt(gate))}
		h.shared.registrars[gate].StopVouching()
		h.split(r, gate)
		how := []string{"restart", "reboot", "wipe"}[h.random.IntN(3)]
		if how == "wipe" && len(h.sealedAt(gate)) > 0 {
			how = "reboot"
		}
		h.restart(gate, how)
		h.join(gate.Name)
	case what == "retire a router": // it has truly stopped, and starts again beyond the split
		r.down = true
		h.pass([]float64{0, 30}[h.random.IntN(2)], nil)
		r.has = attempt.Stopped
		h.pass(historyStepS, nil)
		h.split(r)
	case what == "leave and return" && !h.far[gate]:
		will := plan.Will{Unpassed: plan.AnyUnpassed}
		if h.random.IntN(4) > 0 {
			will = h.handOver(gate)
		}
		*roster = roster.LeaveWith(will, gate.Name)
		h.restart(gate, []string{"return", "reboot", "wipe"}[h.random.IntN(3)])
		h.seat(gate)
	case what == "retire and return" && !h.far[gate]:
		h.retireAndReturn(gate, []string{"return", "return", "reboot", "wipe"}[h.random.IntN(4)])
	case what == "move" && !h.far[gate]:
		h.wills[gate], h.stopped[gate] = new(h.handOver(gate)), true
		h.join(gate.Name)
	case what == "move with a gap":
		h.moveWithGaps()
	case what == "cut one off":
		h.far[gate] = true
	case what == "retire a router, and restore it":
		for _, run := range append(r.ended, r.runHeard) {
			run.has = attempt.Stopped
		}
		h.startFromCopy(r)
	case what == "redeploy":
		h.redeploy(h.random.IntN(2) == 0)
	case what == "back up":
		h.backup = *roster
	case what == "recover" && h.backup.Revision < roster.Revision:
		*roster = h.backup.Regain(h.backup.Lacks(roster), h)
	case what == "recover and go on":
		h.recoverAfter(func() {
			for range h.random.IntN(4) {
				h.strike([]string{"join", "join", "replace", "retire", "leave"})
			}
		})
	case what == "retire" && spare:
		*roster = roster.Retire(gate.Name)
	case what == "drop" && spare && h.far[gate]:
		*roster = roster.Drop(gate.Name)
	case what == "leave" && spare && !h.far[gate]:
		*roster, h.stopped[gate] = roster.LeaveWith(h.handOver(gate), gate.Name), true
	case what == "killed as it drains" && spare:
		*roster = roster.LeaveWith(plan.Will{Unpassed: plan.AnyUnpassed}, gate.Name)
	default:
		return
	}
	h.log("%s (%v, %s)", what, gate, r.listing.Name)
}

func TestAKeyHasOneAnswerThroughAnyChangesOfTheGates(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][]string{strikes, moreStrikes, routerStrikes, diskStrikes, deployStrikes, hostStrikes, recoveryStrikes} {
		t.Run(fmt.Sprint(len(kinds), " faults"), func(t *testing.T) {
			t.Parallel()
			playHistories(t, kinds)
		})
	}
}

func playHistories(t *testing.T, kinds []string) {
	t.Helper()
	for seed := range *schedules / 8 {
		h, seconds := newHistory(seed, []int{1, 2, 3, 5}[seed%4]), 0
		for range 14 {
			h.strike(kinds)
			h.pass([]float64{0, 0, 2, 2, 10, 30, 200}[h.random.IntN(7)], func() { seconds++ })
		}
		h.heal()
		h.pass(160, func() { seconds++ })
		assert.Zero(t, seconds, "seed %d:\n%s", seed, strings.Join(h.trace, "\n"))
		for _, r := range h.routers {
			assert.True(t, h.serves(r), "seed %d refuses keys for good:\n%s", seed, strings.Join(h.trace, "\n"))
		}
	}
}

func TestEveryChangeOfTheGatesInASplitIsGuarded(t *testing.T) {
	for name, c := range map[string]struct {
		gates, far int
		change     func(h *history)
	}{
		"gates join":                       {3, 2, func(h *history) { h.join(""); h.join("") }},
		"every gate is replaced":           {1, 1, func(h *history) { h.join(h.gates[0].Name) }},
		"gates that still run are retired": {3, 2, func(h *history) { h.shared.roster = h.shared.roster.Retire(h.gates[0].Name, h.gates[1].Name) }},
		"every gate drains": {1, 1, func(h *history) {
			h.shared.roster = h.shared.roster.LeaveWith(plan.Will{Unpassed: plan.AnyUnpassed}, h.gates[0].Name)
			h.join("")
		}},
	} {
		h := newHistory(1, c.gates)
		h.split(h.routers[0], h.gates[:c.far]...)
		c.change(h)
		h.pass(600, func() { t.Fatal(name) })
		assert.True(t, h.serves(h.routers[0]), "%s: the side with most gates goes on", name)
		assert.Equal(t, []string{"router-0"}, h.routers[1].AwaitedRouters(), name)

		h.routers[0].down, h.routers[0].has = true, attempt.Stopped // an operator retires it
		h.pass(plan.TrustS+attempt.KeepS+10, func() { t.Fatal(name) })
		assert.True(t, h.serves(h.routers[1]), name)
	}
}

func TestARecoveryInASplitFencesEachRosterSinceItsBackup(t *testing.T) {
	h := newHistory(1, 1)
	h.join("")
	h.join("")
	h.pass(10, nil)
	h.split(h.routers[0], h.gates[1:]...)
	h.shared.roster = h.shared.roster.Retire(h.gates[1].Name, h.gates[2].Name)
	h.shared.roster = h.backup.Regain(h.backup.Lacks(&h.shared.roster), h)
	h.pass(300, func() { t.Fatal("a second answer") })
}

func TestARecoveredLeadersOwnRevisionsHideNoRosterThatItHasLost(t *testing.T) {
	for joins := 1; joins < 8; joins++ {
		h := newHistory(1, 1)
		h.join("")
		h.join("")
		h.pass(10, nil)
		h.split(h.routers[0], h.gates[1:]...)
		h.recoverAfter(func() {
			for range joins {
				h.join("")
			}
		})
		h.pass(300, func() { require.Fail(t, "a second answer", "%d gates joined", joins) })
		h.heal()
		h.pass(3*historyStepS, nil)
		assert.True(t, h.serves(h.routers[1]))
	}
}

func TestGatesThatJoinARecoveredLeaderEmptyAreNotTakenForNew(t *testing.T) {
	h, second := newHistory(1, 1), func() { require.Fail(t, "a second answer") }
	h.join("")
	h.join("")
	h.pass(2*plan.SettleS, nil)
	h.far[h.gates[0]] = true
	h.pass(10, second)
	h.loseDisks(h.gates[1:]...)
	clear(h.far)
	h.recoverAfter(func() {
		h.seat(h.gates[1])
		h.seat(h.gates[2])
	})
	h.pass(attempt.KeepS+3*historyStepS, second)
	assert.True(t, h.serves(h.routers[0]))
}

func TestARecoveryCostsNoKeyThoughRetiredGatesHaveStopped(t *testing.T) {
	h := newHistory(1, 6)
	h.shared.roster = h.shared.roster.Retire(h.gates[0].Name, h.gates[1].Name)
	h.pass(10, nil)
	h.stopped[h.gates[0]], h.stopped[h.gates[1]] = true, true
	for range 2 {
		h.recoverAfter(func() { h.pass(historyStepS, nil) })
		h.pass(3*historyStepS, nil)
		for range 100 {
			require.True(t, h.serves(h.routers[0]))
		}
	}
}

func TestAGateGivesNoVoteByARosterThatDoesNotFollowItsOwn(t *testing.T) {
	h := newHistory(1, 1)
	h.join("")
	h.pass(10, nil)
	lost := h.shared.roster
	h.shared.roster = h.backup.By(2)
	h.shared.roster.Revision += 20
	h.pass(10, nil)
	assert.False(t, h.serves(h.routers[0]))
	assert.True(t, h.shared.roster.Misses(h.shared.registrars[h.gates[0]].Edition()), "it tells the leader")
	h.shared.roster = h.shared.roster.Regain(h.shared.roster.Lacks(&lost), h)
	h.pass(10, nil)
	assert.True(t, h.serves(h.routers[0]))
}

func TestARouterThatWasDownAsGatesJoinedSealsNothingBeyondASplit(t *testing.T) {
	for _, how := range []string{"restart", "reboot", "wipe"} {
		h := newHistory(1, 1)
		h.routers[0].down = true
		h.join("")
		h.join("")
		h.pass(10, nil)
		h.split(h.routers[0], h.gates[0])
		h.restart(h.gates[0], how)
		for range 40 {
			h.pass(10, nil)
			require.False(t, h.serves(h.routers[0]), how)
		}
		assert.True(t, h.serves(h.routers[1]), how)
	}
}

func TestKeysAreServedWithNoControllerThoughEveryNodeRestarts(t *testing.T) {
	h := newHistory(1, 3)
	h.leaderless = true
	for _, gate := range h.gates {
		h.restart(gate, "restart")
	}
	h.start(h.routers[0], h.routers[0].roster)
	for range 30 {
		h.pass(10, nil)
		require.True(t, h.serves(h.routers[0]))
	}
}

func TestKeysAreServedWithOneGateDownAndOneMovedWithItsDisk(t *testing.T) {
	h := newHistory(1, 3)
	h.stopped[h.gates[0]], h.stopped[h.gates[1]] = true, true
	h.join(h.gates[1].Name)
	k, moved := h.shared, h.gates[3]
	k.registrars[moved], k.memos[moved] = k.registrars[h.gates[1]], k.memos[h.gates[1]]
	h.restart(moved, "restart")
	h.pass(3*historyStepS, nil)
	for range 30 {
		require.True(t, h.serves(h.routers[0]))
		h.pass(10, nil)
	}
}

func TestAReplacedGateIsNotExcusedUntilEveryRouterHasRemindedItsSuccessor(t *testing.T) {
	h := newHistory(1, 1)
	h.split(h.routers[0], h.gates[0])
	h.join(h.gates[0].Name)
	h.pass(10, nil)
	require.True(t, h.serves(h.routers[0]))
	h.routers[0].far, h.routers[0].misses = false, h.gates[1]
	h.pass(10, nil)
	assert.False(t, h.routers[1].runsAnew(h.answers[0].key))
	h.routers[0].misses = reach.Gate{}
	h.pass(10, nil)
	assert.False(t, h.routers[1].runsAnew(h.answers[0].key))
	assert.True(t, h.serves(h.routers[1]))
}

func routerOneRevisionBehind() *history {
	h := newHistory(1, 3)
	h.routers[0].down = true
	h.start(h.routers[1], h.routers[1].roster)
	h.pass(10, nil)
	h.leaderless = true
	h.start(h.routers[0], h.routers[0].roster)
	h.pass(2*plan.TrustS, nil)
	return h
}

func TestARouterThatHasMissedARevisionIsNotPreferredWhileNobodyLeads(t *testing.T) {
	h := routerOneRevisionBehind()
	for _, r := range h.routers {
		assert.Equal(t, !h.serves(r), r.Outdated(h.nowS), r.listing.Name)
	}
}

func TestARouterThatStartsFromAnOldCopyOfItsDirectorySealsNothingBeyondASplit(t *testing.T) {
	h := newHistory(1, 3)
	r := h.routers[0]
	h.far[h.gates[0]], h.far[h.gates[1]] = true, true
	for range 3 {
		h.join("")
	}
	h.pass(10, nil)
	h.startFromCopy(r)
	h.split(r)
	h.pass(300, func() { require.Fail(t, "a second answer") })
	assert.True(t, h.serves(h.routers[1]))
}

func TestARetiredRouterThatStartsAgainSealsNothingBeyondASplit(t *testing.T) {
	h := newHistory(1, 3)
	r := h.routers[0]
	r.down, h.far[h.gates[0]], h.far[h.gates[1]] = true, true, true
	for range 3 {
		h.join("")
	}
	h.pass(30, nil)
	r.has = attempt.Stopped // it is retired
	h.pass(5, nil)
	h.start(r, r.roster)
	h.split(r)
	h.pass(300, func() { require.Fail(t, "a second answer") })
	assert.True(t, h.serves(h.routers[1]))
}

func TestAKeyHasOneAnswerAfterEveryGateThatKnewItLosesItsDisk(t *testing.T) {
	for gates := 1; gates <= 5; gates++ {
		h := newHistory(1, gates)
		second := func() { require.Fail(t, "a second answer", "%d gates", gates) }
		h.pass(10, second)
		h.loseDisks(h.gates...)
		h.pass(attempt.KeepS+3*historyStepS, second)
		assert.True(t, h.serves(h.routers[0]), "%d gates", gates)
	}
}

// beginAfresh has the controllers start empty, and list the gates that they hear.
func (h *history) beginAfresh() {
	for at := range 3 {
		h.restart(h.arbiter(at), "wipe")
	}
	h.shared.roster = plan.Roster{Numbering: 2}.WithArbiters(arbiters(3))
	for _, gate := range h.gates {
		if h.gatesHave[gate] = 0; !h.far[gate] {
			h.seat(gate)
		}
	}
}

func TestAKeyHasOneAnswerAfterTheControllersStartEmpty(t *testing.T) {
	for name, strike := range map[string]func(h *history){
		"every gate loses its disk": func(h *history) { h.loseDisks(h.gates...) },
		"the gates are cut off, and another joins": func(h *history) {
			h.loseDisks()
			for _, gate := range h.gates {
				h.far[gate] = true
			}
			h.join("")
		},
	} {
		for gates := 1; gates <= 5; gates++ {
			h, second := newHistory(1, gates), func() { require.Fail(t, "a second answer", "%s: %d gates", name, gates) }
			h.pass(10, second)
			strike(h)
			h.beginAfresh()
			h.pass(plan.TrustS+attempt.KeepS+3*historyStepS, second)
			assert.True(t, h.serves(h.routers[0]), "%s: %d gates", name, gates)
		}
	}
}

func TestControllersThatStartEmptyBesideEveryGateRefuseNoKey(t *testing.T) {
	for gates := 1; gates <= 5; gates++ {
		h := newHistory(1, gates)
		h.restart(h.gates[0], "restart")
		h.beginAfresh()
		for range 100 {
			h.pass(historyStepS, nil)
			require.True(t, h.serves(h.routers[0]), "%d gates", gates)
		}
	}
}

func TestOneLostDiskRefusesNoKeyOnASiteOfSeveralGates(t *testing.T) {
	for gates := 2; gates <= 5; gates++ {
		h := newHistory(1, gates)
		h.loseDisks(h.gates[0])
		h.restart(h.gates[1], "restart")
		for range 20 {
			h.pass(historyStepS, nil)
			require.True(t, h.serves(h.routers[0]), "%d gates", gates)
		}
	}
}

func TestGatesThatMeantToLeaveAndReturnWithTheirDiariesRefuseNoKey(t *testing.T) {
	for _, heard := range []bool{false, true} {
		h := newHistory(1, 3)
		for _, gate := range slices.Concat(h.gates, h.gates) {
			if heard {
				h.shared.roster = h.shared.roster.LeaveWith(h.handOver(gate), gate.Name)
			}
			if h.restart(gate, "return"); heard {
				h.seat(gate)
			}
			h.pass(historyStepS, nil)
		}
		h.pass(3*historyStepS, nil)
		assert.True(t, h.serves(h.routers[0]), "a leader heard them: %v", heard)
	}
}

func TestGatesThatAreRetiredAndReturnWithTheirDiariesRefuseNoKey(t *testing.T) {
	h := newHistory(1, 3)
	for _, gate := range slices.Concat(h.gates, h.gates) {
		h.retireAndReturn(gate, "return")
		h.pass(3*historyStepS, nil)
		assert.True(t, h.serves(h.routers[0]))
	}
}

func TestARouterThatStartsAfterARetiredGateHasStoppedRefusesNoKey(t *testing.T) {
	for name, prepare := range map[string]func(h *history){
		"the gate has been replaced, and nobody took a census": func(h *history) {
			h.join("")
			h.pass(10, nil)
			h.stopped[h.gates[0]] = true
		},
		"the site is young and busy": func(h *history) { h.beYoung(5000) },
	} {
		h := newHistory(1, 6)
		prepare(h)
		assert.Zero(t, h.refusedAfterARetirementAndARestart(), name)
	}
}

// beYoung has the gates join anew, and then seal so many keys.
func (h *history) beYoung(keys int) {
	h.shared.roster = h.shared.roster.WithArbiters(arbiters(1))
	for _, gate := range h.gates[1:] {
		h.shared.roster = h.shared.roster.LeaveWith(plan.Will{}, gate.Name)
		h.seat(gate)
	}
	for id := range keys {
		key := attempt.Key{byte(id), byte(id >> 8), 0, 0, 2}
		for _, gate := range h.routers[0].Registrars.Of(key) {
			h.shared.memo(gate, key).Inherit(h.nowS, &attempt.Legacy{Seal: &attempt.Seal{}})
		}
	}
}

// refusedAfterARetirementAndARestart counts those of 100 new keys.
func (h *history) refusedAfterARetirementAndARestart() (refused int) {
	h.shared.roster = h.shared.roster.Retire(h.gates[0].Name)
	h.pass(3*historyStepS, nil)
	h.stopped[h.gates[0]] = true
	h.restartCleanly(h.routers[0])
	h.pass(2*historyStepS, nil)
	return h.refusedOf100(h.routers[0])
}

func (h *history) refusedOf100(r *remoteRouter) (refused int) {
	for range 100 {
		if !h.serves(r) {
			refused++
		}
	}
	return refused
}

func TestARouterThatStartsAfterARetirementOnAVeryBusyYoungSiteRefusesNoKey(t *testing.T) {
	h := newHistory(1, 6)
	h.beYoung(attempt.MostListedKeys / 2) // three gates list each
	require.Zero(t, h.refusedOf100(h.routers[0]))
	refused := h.refusedAfterARetirementAndARestart()
	require.Zero(t, h.refusedOf100(h.routers[1]), "it ran at the time")
	knownbug.Expect(t, "X4702", func(t knownbug.T) { assert.Zero(t, refused) })
}

func TestKeysAreServedAfterOneGateLosesItsDiaryAndAnotherIsRetired(t *testing.T) {
	refused := func(wipes, retires bool) int {
		h := newHistory(1, 3)
		if wipes {
			h.restart(h.gates[1], "wipe")
		}
		h.pass(10, nil)
		if retires {
			h.shared.roster = h.shared.roster.Retire(h.gates[0].Name)
			h.pass(3*historyStepS, nil)
			h.stopped[h.gates[0]] = true
		}
		h.pass(60, nil)
		return h.refusedOf100(h.routers[0])
	}
	require.Zero(t, refused(true, false))
	require.Zero(t, refused(false, true))
	knownbug.Expect(t, "X4784", func(t knownbug.T) { assert.Zero(t, refused(true, true)) })
}

func TestARouterThatHasLatelyRestartedRefusesNoMoreKeysThanTheOthers(t *testing.T) {
	h := newHistory(1, 1)
	for range 7 {
		h.join("")
	}
	h.pass(130, nil)
	h.restartCleanly(h.routers[0])
	h.pass(10, nil)
	h.shared.roster = h.shared.roster.Retire(h.gates[0].Name)
	h.pass(3*historyStepS, nil)
	h.stopped[h.gates[0]] = true
	h.restart(h.gates[1], "wipe")
	h.pass(30, nil)
	const mostRefused = 25 // X4784 alone costs about a tenth
	restarted, other := h.refusedOf100(h.routers[0]), h.refusedOf100(h.routers[1])
	require.LessOrEqual(t, other, mostRefused)
	knownbug.Expect(t, "X5402", func(t knownbug.T) { assert.LessOrEqual(t, restarted, mostRefused) })
}

func TestALossOfMemoryThatHasLapsedRefusesNoKey(t *testing.T) {
	h := newHistory(1, 3)
	for _, gate := range h.gates {
		h.restart(gate, "reboot")
	}
	h.pass(attempt.KeepS+3*historyStepS, nil)
	for _, gate := range h.gates {
		h.restart(gate, "return")
	}
	h.pass(3*historyStepS, nil)
	assert.True(t, h.serves(h.routers[0]))
}

func TestACensusNeedsTheControllersThatAloneMayHaveASeal(t *testing.T) {
	for name, strike := range map[string]func(h *history){
		"one loses its disk, and one is away": func(h *history) {
			h.loseDisks(h.gates[0], h.arbiter(0))
			h.far[h.arbiter(1)] = true
		},
		"a third gate joins, and two are away": func(h *history) {
			h.join("")
			h.loseDisks(h.gates[0])
			h.far[h.arbiter(0)], h.far[h.arbiter(1)] = true, true
		},
	} {
		h, second := newHistory(1, 2), func() { require.Fail(t, "a second answer", name) }
		h.far[h.gates[1]], h.far[h.arbiter(2)] = true, true
		h.pass(10, second)
		require.NotEmpty(t, h.answers)
		clear(h.far)
		strike(h)
		h.pass(60, second)
		h.heal()
		h.pass(3*historyStepS, second)
		assert.True(t, h.serves(h.routers[0]), name)
	}
}

func TestAGateThatReturnsEmptyAndThenMovesGivesNoSecondAnswer(t *testing.T) {
	for _, killed := range []bool{false, true} {
		h, second := newHistory(1, 1), func() { require.Fail(t, "a second answer", "killed: %v", killed) }
		h.pass(10, second)
		gate := h.gates[0]
		will := h.handOver(gate)
		if killed {
			will = plan.Will{Unpassed: plan.AnyUnpassed}
		}
		h.shared.roster = h.shared.roster.LeaveWith(will, gate.Name)
		h.loseDisks(gate)
		h.seat(gate)
		h.wills[gate], h.stopped[gate] = new(h.handOver(gate)), true
		h.join(gate.Name)
		h.pass(60, second)
	}
}

func TestARouterThatHasALeaderSignsNoPass(t *testing.T) {
	h := newHistory(1, 3)
	starting := h.routers[0]
	h.start(starting, starting.roster)
	h.leaderless = true
	h.tick(starting) // just before its first plan
	h.leaderless = false
	for range 100 {
		h.tick(h.routers[1])
	}
	for _, r := range h.routers {
		_, whole := r.LeaveSeals(h.nowS)
		assert.True(t, whole, "its reminders would excuse no gate")
	}
}

func TestAPassLapsesOnceNoListedRouterRuns(t *testing.T) {
	h := newHistory(1, 3)
	h.leaderless, h.routers[2].down = true, true
	r := h.routers[0]
	h.start(r, r.roster)
	h.pass(10, nil)
	require.True(t, h.serves(r))
	h.start(h.routers[1], h.routers[1].roster)
	h.pass(plan.TrustS, nil)
	assert.False(t, h.serves(r), "the leader may have counted out every run that the roster lists")
	assert.True(t, r.Outdated(h.nowS))
}

func TestRemindersExcuseNoGateAtWhichARouterHasSealedWithAPass(t *testing.T) {
	h := newHistory(1, 1)
	guest := &remoteRouter{listing: plan.Router{Name: "unknown"}, copied: h.shared.roster, far: true}
	h.startFromCopy(guest)
	h.routers = append(h.routers, guest)
	h.split(h.routers[0], h.gates[0])
	h.join(h.gates[0].Name)
	h.pass(12, nil)
	require.True(t, h.serves(guest))
	h.routers[0].far = false
	h.pass(10, nil)
	assert.False(t, h.routers[1].runsAnew(h.answers[0].key))
}

func TestKeysAreServedAfterARouterAndMostGatesHaveVanished(t *testing.T) {
	knownbug.Expect(t, "X3100", func(t knownbug.T) {
		h := newHistory(1, 1)
		h.routers[0].down, h.stopped[h.gates[0]] = true, true
		h.join(h.gates[0].Name)
		h.pass(600, nil)
		assert.True(t, h.serves(h.routers[1]))
	})
}

// redeploy replaces every gate, with no last word from any, and restarts every router. The leader drops the gates as package feed does.
// They may only have been cut off.
func (h *history) redeploy(cutOff bool) {
	var names []string
	for _, member := range h.shared.roster.Members {
		gate := attempt.GateOf(&member)
		names, h.far[gate] = append(names, gate.Name), true
		h.stopped[gate] = h.stopped[gate] || !cutOff
	}
	for _, r := range h.routers {
		h.restartCleanly(r)
	}
	for range names {
		h.join("")
	}
	h.pass(10, nil)
	h.shared.roster = h.shared.roster.Drop(names...)
}

func TestKeysAreServedAfterEveryGateIsReplacedWhileNobodyLeads(t *testing.T) {
	h, second := newHistory(1, 3), func() { require.Fail(t, "a second answer") }
	h.pass(30, second)
	h.redeploy(false)
	h.pass(3*historyStepS, second)
	for range 30 {
		assert.True(t, h.serves(h.routers[0]))
		h.pass(historyStepS, second)
	}
}

func TestKeysAreServedAtOnceAfterEveryNodeCrashesAndIsReplaced(t *testing.T) {
	h := newHistory(1, 3)
	h.start(h.routers[0], h.routers[0].roster)
	h.redeploy(false)
	h.pass(10, nil)
	knownbug.Expect(t, "X3109", func(t knownbug.T) { assert.True(t, h.serves(h.routers[0])) })
}

func TestKeysAreServedWithNoControllerAfterEveryRouterRestarts(t *testing.T) {
	h := newHistory(1, 3)
	h.leaderless = true
	for _, r := range h.routers {
		h.start(r, r.roster)
	}
	h.pass(10, nil)
	knownbug.Expect(t, "X3105", func(t knownbug.T) { assert.True(t, h.serves(h.routers[0])) })
}

func TestKeysAreServedWithNoControllerAtARouterThatMissedItsLastRoster(t *testing.T) {
	knownbug.Expect(t, "X3105", func(t knownbug.T) {
		h := routerOneRevisionBehind()
		assert.True(t, h.serves(h.routers[0]))
	})
}

func TestARouterThatNoRosterListsIsNotPreferredWhileNobodyLeads(t *testing.T) {
	k := newKeeper(3)
	k.Trust(k.nowS, false)
	assert.False(t, k.Outdated(k.nowS))
	assert.True(t, k.Outdated(k.nowS+plan.TrustS))
}

func TestARouterThatRestartsDoesNotProlongTheRefusalsAfterALoss(t *testing.T) {
	h := newHistory(1, 3)
	for _, gate := range h.gates[:2] {
		h.restart(gate, "wipe")
		h.shared.roster = h.shared.roster.LeaveWith(h.handOver(gate), gate.Name)
		h.restart(gate, "return")
		h.seat(gate)
	}
	h.pass(100, nil)
	h.restartCleanly(h.routers[0])
	h.pass(60, nil)
	require.True(t, h.serves(h.routers[1]))
	knownbug.Expect(t, "X4302", func(t knownbug.T) { assert.True(t, h.serves(h.routers[0])) })
}

func TestAKeyHasOneAnswerThoughARouterThatStillRunsIsRetired(t *testing.T) {
	h, seconds := newHistory(1, 3), 0
	h.split(h.routers[0], h.gates[:2]...)
	h.shared.roster = h.shared.roster.Retire(h.gates[0].Name, h.gates[1].Name)
	h.pass(60, func() { require.Fail(t, "a second answer before the router is retired") })
	h.routers[0].has = attempt.Stopped
	h.pass(600, func() { seconds++ })
	knownbug.Expect(t, "X4700", func(t knownbug.T) { assert.Zero(t, seconds) })

	h.heal()
	h.pass(160, func() { require.Fail(t, "a second answer after the split") })
}

func TestAGateIsNotExcusedByTheLastWordOfAnEarlierProcess(t *testing.T) {
	h, seconds := newHistory(1, 1), 0
	gate, r := h.gates[0], h.routers[0]
	h.wills[gate] = &plan.Will{}
	h.shared.registrars[gate].StopVouching()
	h.restart(gate, "restart")
	h.nowS += historyStepS
	h.tick(r)
	require.True(t, h.serves(r), "a router has reached it before the leader has heard it")
	h.split(r, gate)
	h.join(gate.Name)
	h.pass(60, func() { seconds++ })
	knownbug.Expect(t, "X4754", func(t knownbug.T) { assert.Zero(t, seconds) })
}
