package membership

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const stepS = 0.5

// node is a running process.
type node struct {
	Report
	gate plan.Gate
}

// site is a leader and its nodes, in steps of a batch. Each change goes through its stored form.
type site struct {
	*Tracker
	t       *testing.T
	nowS    float64
	running map[ProcessID]*node
	lastID  ProcessID
	// entryBytes has the size of each change.
	entryBytes []int
}

func newSite(t *testing.T) *site {
	s := &site{Tracker: NewTracker(0), t: t, running: map[ProcessID]*node{}}
	s.apply(s.Open(0, 1, 7, nil))
	return s
}

func (s *site) start(role Role, name string) *node {
	s.lastID++
	n := &node{Report: Report{Role: role, Name: name, Process: s.lastID, About: &report.About{}}}
	s.running[n.Process] = n
	return n
}

// startGate starts one with a certificate file if token is empty.
func (s *site) startGate(name, token string, instances int) *node {
	n := s.start(RoleGate, name)
	n.Address, n.About.Enrolled = name+":1", token != ""
	n.gate = plan.Gate{Name: name, Address: n.Address, EnrolledBy: token}
	for i := range instances {
		n.gate.Instances = append(n.gate.Instances, plan.Instance{Name: fmt.Sprint(name, "/", i), Pool: fleet.Large, Profile: model.Profile{StepMs: 16}})
	}
	return n
}

func (s *site) startGates(prefix string, count int) (gates []*node) {
	for i := range count {
		gates = append(gates, s.startGate(fmt.Sprint(prefix, i), "pods", 2))
	}
	return gates
}

func (s *site) silence(nodes ...*node) {
	for _, n := range nodes {
		delete(s.running, n.Process)
	}
}

func (s *site) resume(nodes ...*node) {
	for _, n := range nodes {
		s.running[n.Process] = n
	}
}

func (s *site) elect() {
	record := s.record
	s.Tracker = NewTracker(s.nowS)
	s.SetRecord(record)
}

func (s *site) run(forS float64) {
	for endS := s.nowS + forS; s.nowS < endS; {
		s.nowS += stepS
		var declared []Gate
		for _, id := range slices.Backward(slices.Sorted(maps.Keys(s.running))) { // the newest first, as that is the harder order
			n := s.running[id]
			s.Hear(s.nowS, n.Report)
			if member := s.member(n.Name); n.Role == RoleGate && (member == nil || member.Address != n.gate.Address || len(member.Instances) != len(n.gate.Instances)) {
				declared = append(declared, Gate{plan.Member{Gate: n.gate}, id})
			}
		}
		if change := s.Next(s.nowS, declared); !change.Empty() {
			s.apply(change)
		}
	}
}

func (s *site) apply(change *Change) {
	change.HoldFor = HoldS * time.Second
	text, err := json.Marshal(change)
	require.NoError(s.t, err)
	var stored Change
	require.NoError(s.t, json.Unmarshal(text, &stored))
	s.SetRecord(s.record.Apply(time.Unix(0, 0).Add(time.Duration(s.nowS*float64(time.Second))), &stored))
	s.entryBytes = append(s.entryBytes, len(text))

	taken := make([]bool, s.record.slotCount())
	for _, run := range s.record.takenSlots() {
		for slot := run.First; slot < run.end(); slot++ {
			if taken[slot] {
				require.Failf(s.t, "two have one slot", "slot %d", slot)
			}
			taken[slot] = true
		}
	}
}

func (s *site) names() (names []string) {
	for _, gate := range s.record.Gates {
		names = append(names, gate.Name)
	}
	return names
}

func TestAGateThatStopsCleanlyLeavesOnceItsWorkHasEnded(t *testing.T) {
	for _, token := range []string{"", "pods"} {
		s := newSite(t)
		s.startGate("stays", "", 1)
		gate := s.startGate("a", token, 1)
		s.run(5)
		gate.About.Stopping, gate.About.Answers = true, 1
		s.run(2 * DropS)
		require.NotNil(t, s.member("a"))
		gate.About.Answers = 0
		s.run(stepS)
		require.Nil(t, s.member("a"))
		s.elect()
		s.run(5)
		assert.Nil(t, s.member("a"), "though it still reports")
		assert.Equal(t, token == "", slices.Contains(s.record.Absent, "a"))
	}
}

func TestASilentNodeIsDroppedAndJoinsAgainWhenItReturns(t *testing.T) {
	s := newSite(t)
	s.startGates("stays", 2)
	gate, router := s.startGate("a", "", 2), s.start(RoleRouter, "r")
	s.run(5)
	s.silence(gate, router)
	s.run(DropS - 1)
	require.NotNil(t, s.member("a"))
	require.Len(t, s.record.Routers, 1)
	s.run(2)
	assert.Nil(t, s.member("a"))
	assert.Empty(t, s.record.Routers)
	assert.Equal(t, []string{"a"}, s.record.Absent)
	s.resume(gate, router)
	s.run(stepS)
	assert.NotNil(t, s.member("a"))
	assert.Len(t, s.record.Routers, 1)
	assert.Empty(t, s.record.Absent)
}

func TestALeaderThatHearsLittleOfTheSiteIsSlowToDropTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		gates, routers int // of four and two
		afterS         float64
	}{
		"half of the gates":             {2, 0, DropS},
		"a gate, and both routers":      {1, 2, DropS},
		"a gate, and one router of two": {1, 1, slowDropS},
		"only routers":                  {0, 2, 0},
		"nobody":                        {0, 0, 0},
	} {
		s := newSite(t)
		gates, routers := s.startGates("g", 4), []*node{s.start(RoleRouter, "x"), s.start(RoleRouter, "y")}
		s.run(5)
		s.silence(slices.Concat(gates[c.gates:], routers[c.routers:])...)
		if c.afterS == 0 {
			s.run(4 * slowDropS)
			s.resume(gates[:2]...)
			c.gates, c.afterS = 2, DropS
		}
		s.run(c.afterS - 1)
		assert.Len(t, s.record.Gates, 4, name)
		s.run(3)
		assert.Len(t, s.record.Gates, c.gates, name)
	}
}

func TestASiteThatIsDeployedAnewLosesItsOldNodes(t *testing.T) {
	s := newSite(t)
	old := append(s.startGates("old", 3), s.start(RoleRouter, "old"))
	s.run(5)
	s.silence(old...)
	s.startGates("new", 3)
	s.start(RoleRouter, "new")
	s.run(DropS + 2)
	assert.Equal(t, []string{"new0", "new1", "new2"}, s.names())
	assert.Len(t, s.record.Routers, 1)
}

func TestARestartKeepsTheSlotsAndTheRevision(t *testing.T) {
	s := newSite(t)
	first, router := s.startGate("a", "pods", 2), s.start(RoleRouter, "r")
	s.run(5)
	before := s.record.Roster()
	s.silence(first, router)
	second, newRouter := s.startGate("a", "pods", 2), s.start(RoleRouter, "r")
	s.run(LiveS + 1)
	assert.Equal(t, before, s.record.Roster())
	assert.Equal(t, second.Process, s.member("a").Process)
	assert.Equal(t, []Router{{"r", newRouter.Process}}, s.record.Routers)

	s.silence(second)
	s.startGate("a", "pods", 3)
	s.run(2)
	assert.Equal(t, plan.Slot(2), s.member("a").FirstSlot, "other instances get other slots")
}

func TestSlotsAreHeldAndThenReused(t *testing.T) {
	s := newSite(t)
	gates := s.startGates("g", 3)
	s.run(1)
	gates[0].About.Stopping = true
	s.run(HoldS - 2)
	s.startGate("early", "pods", 2)
	s.run(4)
	s.startGate("late", "pods", 2)
	s.run(1)
	assert.Equal(t, plan.Slot(6), s.member("early").FirstSlot)
	assert.Equal(t, plan.Slot(0), s.member("late").FirstSlot)
}

func TestChurnGrowsNeitherPlansNorEntries(t *testing.T) {
	const gates, minutes = 2000, 5
	s, random := newSite(t), rand.New(rand.NewPCG(1, 2))
	var live []*node
	slots := 0
	add := func() {
		live = append(live, s.startGate(fmt.Sprint("pod-", s.lastID), "pods", 1<<random.IntN(3)))
	}
	for range gates {
		add()
		slots += len(live[len(live)-1].gate.Instances)
	}
	s.run(2)
	require.Len(t, s.record.Gates, gates, "all that start at once")
	assert.Less(t, slices.Max(s.entryBytes), 512<<10)

	s.entryBytes = nil
	mostSlots := 0
	for range minutes * 20 {
		for range gates / 10 / 20 {
			at := random.IntN(len(live))
			s.silence(live[at]) // A death holds its slots for longer than a clean stop.
			live = slices.Delete(live, at, at+1)
			add()
		}
		s.run(3)
		mostSlots = max(mostSlots, s.record.slotCount())
	}
	bytes := 0
	for _, size := range s.entryBytes {
		bytes += size
	}
	t.Logf("%d slots for %d; %d entries and %d bytes a minute", mostSlots, slots, len(s.entryBytes)/minutes, bytes/minutes)
	assert.Less(t, float64(mostSlots), 1.3*float64(slots))
	assert.Less(t, bytes/minutes, 200<<10)
	assert.Less(t, len(s.record.Gates), gates*112/100)
}

func TestTheRecordedGateKeepsItsNameFromADuplicate(t *testing.T) {
	s := newSite(t)
	first := s.startGate("a", "", 1)
	s.run(1)
	second := s.startGate("a", "", 1)
	second.Address, second.gate.Address = "elsewhere:1", "elsewhere:1"
	for range 2 {
		s.run(5)
		assert.Equal(t, "a:1", s.member("a").Address)
		assert.Equal(t, []string{"two live gates have the name a: the one at a:1 is used, and the one at elsewhere:1 gets no work"}, s.Duplicates(s.nowS))
		s.elect()
	}
	s.silence(first)
	s.run(stepS)
	assert.Equal(t, "a:1", s.member("a").Address, "a new leader may just not have heard the first yet")
	s.run(3)
	assert.Equal(t, "elsewhere:1", s.member("a").Address)
	assert.Empty(t, s.Duplicates(s.nowS))
}

func TestAGateWithACertificateFileTakesItsNameFromAnEnrolledOne(t *testing.T) {
	s := newSite(t)
	s.startGate("a", "pods", 1)
	s.run(1)
	filed := s.startGate("a", "", 1)
	filed.Address, filed.gate.Address = "elsewhere:1", "elsewhere:1"
	s.run(3)
	assert.Equal(t, filed.Process, s.member("a").Process)
}

func TestARetiredGateLeavesWhenIdleOrSilentAndStaysOut(t *testing.T) {
	s := newSite(t)
	busy, dead := s.startGate("busy", "", 1), s.startGate("dead", "", 1)
	busy.About.Answers, busy.About.Keeps = 1, true
	s.run(1)
	s.silence(dead)
	retired := []string{"busy", "dead"}
	s.Retire(s.nowS, retired)
	s.run(LiveS + 1)
	assert.Equal(t, []string{"busy"}, s.names())
	busy.About.Answers = 0
	s.run(5)
	assert.Empty(t, s.names())
	assert.Empty(t, s.record.Absent, "their names are free")
	assert.Equal(t, []string{"busy"}, s.Keepers(s.nowS, retired))

	s.elect()
	assert.Equal(t, retired, s.Keepers(s.nowS, append(retired, "long gone")), "a new leader has yet to hear them")
	s.Retire(s.nowS, retired)
	busy.About.Keeps = false
	s.run(LiveS)
	assert.Empty(t, s.Keepers(s.nowS, retired))
}

func TestARetiredGateThatFallsSilentInItsHandOverIsAwaitedForAWhile(t *testing.T) {
	s := newSite(t)
	quiet, dead := s.startGate("quiet", "", 1), s.startGate("dead", "", 1)
	quiet.About.Keeps, dead.About.Keeps = true, true
	s.run(1)
	s.silence(dead)
	s.run(1)
	retired := []string{"dead", "quiet"}
	s.Retire(s.nowS, retired)
	s.run(5)
	s.silence(quiet)
	s.run(keeperS - 1)
	assert.Equal(t, []string{"quiet"}, s.Keepers(s.nowS, retired))
	s.run(2)
	assert.Empty(t, s.Keepers(s.nowS, retired))
}

func TestATokenGetsOnlyAFreeNameOrThatOfItsOwnSilentNode(t *testing.T) {
	s := newSite(t)
	claim := func(role Role, name, token string) error {
		return s.Claim(s.nowS, Applicant{Role: role, Name: name, Token: token, Key: fmt.Sprint(s.nowS, role)})
	}
	assert.ErrorContains(t, claim(RoleGate, "new", "pods"), "the leader is new")
	s.startGates("stays", 3)
	nodes := []*node{s.startGate("pod", "pods", 1), s.startGate("filed", "", 1), s.start(RoleRouter, "router")}
	s.run(5)
	for _, n := range nodes {
		assert.ErrorContains(t, claim(RoleGate, n.Name, "pods"), "a live node")
		assert.ErrorContains(t, claim(RoleRouter, n.Name, "routers"), "a live node")
	}
	s.silence(nodes...)
	s.run(LiveS)
	assert.ErrorContains(t, claim(RoleGate, "pod", "others"), "did not enrol with this token")
	assert.ErrorContains(t, claim(RoleGate, "filed", "pods"), "did not enrol with this token")
	assert.ErrorContains(t, claim(RoleRouter, "pod", "routers"), "did not enrol with this token")
	assert.ErrorContains(t, claim(RoleGate, "router", "pods"), "belongs to a router")
	require.NoError(t, claim(RoleGate, "pod", "pods"))
	require.NoError(t, claim(RoleRouter, "router", "routers"))
	s.run(1)
	assert.ErrorContains(t, claim(RoleGate, "pod", "pods"), "has just enrolled")

	s.run(DropS)
	s.elect()
	s.run(LiveS)
	assert.NoError(t, claim(RoleGate, "pod", "others"))
	assert.ErrorContains(t, claim(RoleGate, "filed", "pods"), "did not enrol with this token", "though it has been dropped")
}

func TestARelayThatIsNotHeardIsNamed(t *testing.T) {
	s := newSite(t)
	s.start(RoleHub, "heard")
	assert.Empty(t, s.SilentHubs(s.nowS, []string{"heard", "silent"}), "a new leader gives them time")
	s.run(LiveS)
	assert.Equal(t, []string{"silent"}, s.SilentHubs(s.nowS, []string{"heard", "silent"}))
}

// fill gives every field a value.
func fill(value reflect.Value) {
	switch {
	case value.CanInt():
		value.SetInt(3)
	case value.CanUint():
		value.SetUint(1<<value.Type().Bits() - 1)
	case value.CanFloat():
		value.SetFloat(0.1)
	case value.Kind() == reflect.String:
		value.SetString("é<")
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fill(value.Elem())
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fill(value.Index(0))
	case value.Kind() == reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		fill(key)
		fill(element)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	default:
		for _, field := range value.Fields() {
			fill(field)
		}
	}
}

// A field that the ledger lost would have its gate declare itself again for ever.
func TestEveryFieldOfADeclarationIsStored(t *testing.T) {
	gates := make(Gates, 1)
	fill(reflect.ValueOf(&gates[0]).Elem())
	text, err := json.Marshal(gates)
	require.NoError(t, err)
	var stored Gates
	require.NoError(t, json.Unmarshal(text, &stored))
	assert.Equal(t, gates, stored)
	assert.ErrorContains(t, json.Unmarshal([]byte(`{"gates":[{"Instances":[{"Profile":1}]}]}`), &stored), "no profile has number 1")
}
