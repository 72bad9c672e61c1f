package timeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// site has one large instance on each machine, all closed and busy. Its clock reads 100 at noon.
type site struct {
	Book
	next Sent
}

func newSite(machines int) *site {
	gates := make([]plan.Gate, machines)
	for i := range gates {
		gates[i] = plan.Gate{Name: gateName(i), Instances: []plan.Instance{{Name: "engine", Pool: "large"}}}
	}
	return &site{next: Sent{
		ClockScale: 1, Leader: "first", Roster: new(plan.Roster{}.Join(gates...)), Gates: machines, Routers: 1, State: planner.Shedding,
		Loads: slices.Repeat(plan.Loads{9}, machines),
		Plan:  &plan.Plan{Version: plan.Version{Term: 1, Seq: 7}, Roles: slices.Repeat([]plan.Role{plan.Closed}, machines), Cut: &plan.Cut{CommandID: "cut", LeftS: 60}},
	}}
}

func gateName(i int) string { return fmt.Sprint("gate-", i) }

func (s *site) plan(atS float64) {
	s.next.Plan.Version.Seq++
	s.next.AtS, s.next.At = atS, noon.Add(realTime(atS-100, 1))
	s.Sent(s.next)
}

func (s *site) busy(gate int, atS float64, agoS float32) {
	instance := report.Instance{Up: true, Running: []report.Answer{1}}
	s.Gate(atS, &report.Gate{Name: gateName(gate), PlanVersion: s.next.Plan.Version, TurnAgoS: agoS, Instances: []report.Instance{instance}})
}

func (s *site) empty(gate int, atS float64) {
	answer := report.Finished{Growth: estimate.Growth{ToTokens: 101}, FirstTokenS: 0.5, PerTokenS: 0.03125}
	s.Gate(atS, &report.Gate{Name: gateName(gate), PlanVersion: s.next.Plan.Version, Instances: []report.Instance{{Up: true, Finished: []report.Finished{answer}}}})
}

// held reports an instance with so many answers, the oldest of which is a key's and began 50 s before noon.
func (s *site) held(gate int, atS float64, key string, answers int) {
	holder := &report.Holder{APIKey: key, RequestID: fmt.Sprintf("req_%026d", gate), Tokens: uint32(10 * atS), AgeS: float32(atS) - 50}
	s.Gate(atS, &report.Gate{Name: gateName(gate), Instances: []report.Instance{{Up: true, Running: make([]report.Answer, answers), Slowdown: 1.25, Holder: holder}}})
}

func (s *site) handOver(t *testing.T) (bytes int) {
	t.Helper()
	left, err := cbor.Marshal(s.Book)
	require.NoError(t, err)
	s.Book = Book{}
	require.NoError(t, cbor.Unmarshal(left, &s.Book))
	return len(left)
}

func times(p Progress) []*float64 { return []*float64{p.HalfS, p.P90S, p.AllS} }

func TestATimelineCountsFromTheCommandsArrival(t *testing.T) {
	s := newSite(10)
	s.plan(100)
	s.Recorded("cut", Path{ReceivedS: 99.97, DurableS: 99.99, AcknowledgedS: 100.005})
	s.Recorded("cut", Path{ReceivedS: 130, DurableS: 131, AcknowledgedS: 132}) // its release
	for gate := range 9 {
		hadS := 100.01 + 0.01*float64(gate)
		s.busy(gate, 100.45, float32(100.15-hadS)) // This report took 0.3 s.
		s.busy(gate, 100.5, float32(100.5-hadS))
	}
	s.Gate(100.5, &report.Gate{Name: gateName(9), PlanVersion: plan.Version{Term: 1, Seq: 7}, TurnAgoS: 5})
	s.Router(100.25, &report.Router{Name: "of 0.7.0", PlanVersion: s.next.Plan.Version})
	s.plan(100.6)

	got := s.Timeline("cut", 1)
	assert.Equal(t, noon.Add(-30*time.Millisecond), got.From)
	assert.Equal(t, []float64{0.02, 0.03, 0.035}, []float64{*got.DurableS, got.PlannedS, *got.AcknowledgedS})
	assert.Equal(t, []*float64{new(0.08), new(0.12), nil}, times(got.Gates.Progress), "one gate still has the plan before")
	assert.Equal(t, Arrival{"gate-8", 0.12}, got.Gates.Last[0])
	assert.Equal(t, new(0.28), got.Routers.AllS, "a node that does not say when had it by its report")
	assert.Nil(t, s.Timeline("another", 1))
}

func TestANewLeaderGoesOnWithTheClosedInstances(t *testing.T) {
	s := newSite(13)
	s.next.Loads[10], s.next.Plan.Roles[11] = 0, plan.Open
	s.plan(100)
	for gate := range 5 {
		s.empty(gate, 101+0.25*float64(gate))
	}
	s.next.State, s.next.Plan.Roles[12], s.next.Plan.Roles[8] = planner.Holding, plan.Open, plan.Open
	s.plan(102)
	for _, gate := range []int{7, 12} { // The first is closed, and takes overflow. Gate 8 is open, and takes nothing.
		s.Gate(102.05, &report.Gate{Name: gateName(gate), Instances: []report.Instance{{Up: true, Running: []report.Answer{1}, Started: []report.Started{{}}}}})
	}
	s.plan(102.1)
	s.handOver(t)

	const aheadS = 1000 // the new leader's clock
	s.Resume(aheadS+102.5, aheadS, aheadS+102.1)
	s.next.Leader, s.next.Plan.Version, s.next.Plan.Roles[9], s.next.Plan.Roles[11] = "second", plan.Version{Term: 2}, plan.Out, plan.Closed
	s.plan(aheadS + 102.5)
	for gate := range 13 {
		s.busy(gate, aheadS+102.75, 0.125)
	}
	for gate := range 12 {
		s.empty(gate, aheadS+100+float64(gate))
	}
	s.plan(aheadS + 112)

	got := s.Timeline("cut", 1)
	closed := got.Closed["large"]
	assert.Equal(t, []int{10, 10, 1}, []int{closed.Count, closed.Done, closed.Reopened}, "one had no work, and one was closed only after the shedding")
	assert.Equal(t, []*float64{new(2.0), new(8.0), new(9.0)}, times(closed.Progress))
	assert.Equal(t, Held{Machine: "gate-9", Instance: "engine", AtS: 9, Tokens: 101, BeganS: new(5.375)}, closed.Last[0])
	require.Len(t, got.Takeovers, 1)
	next := got.Takeovers[0]
	assert.Equal(t, []any{"second", 2.1, 2.5, new(2.625)}, []any{next.Leader, next.LastPlanS, next.PlannedS, next.Gates.AllS})
	assert.Equal(t, []bool{true, false}, []bool{got.CutShort, next.CutShort}, "no node had told the first leader")
	assert.Nil(t, s.Draining)
}

func TestATimelineSaysWhoseAnswersHeldACut(t *testing.T) {
	s := newSite(5)
	s.plan(100)
	s.held(0, 104, "prompt", 0)
	s.held(1, 112, "chat", 0)
	s.held(2, 115, "essays", 0)
	s.held(3, 115, "chat", 1)
	s.plan(116)
	s.handOver(t)
	s.Resume(117, 0, 116)
	s.next.Plan.Version.Term++
	s.plan(117)
	s.held(3, 118, "chat", 0)
	s.held(4, 130, "essays", 3)
	s.plan(131)
	s.next.Plan.Cut.LeftS = -1 // What was known at its end stays.
	s.plan(140)

	got := s.Timeline("cut", 1)
	assert.Equal(t, []Share{{"essays", 2, 25, 1300, "", 0}, {"chat", 2, 10, 1180, "", 0}}, got.HeldBy)
	assert.Equal(t, []Held{{"gate-4", "engine", 30, 3, 1.25, "essays", "req_00000000000000000000000004", 1300, new(-50.0)}}, got.Busy)
	assert.Equal(t, "chat", got.Closed["large"].Last[0].APIKey)
	assert.InDelta(t, 31, got.FollowedS, 0)
}

func TestAKeyIsNotBlamedForASlowMachineOrALateStart(t *testing.T) {
	key := func(overS float64) Share { return Share{APIKey: "dune", Instances: 1, OverS: overS} }
	machine := func(overS float64, slowdown float32) Share {
		return Share{Machine: "gate-4", Instances: 1, OverS: overS, Slowdown: slowdown}
	}
	for name, c := range map[string]struct {
		beganS, emptyS float64
		slowdown       float32
		want           []Share
	}{
		"on time":                         {-1, 9, 2, nil},
		"a long answer":                   {-1, 60, 1.1, []Share{key(50)}},
		"a slow machine":                  {-1, 12, 2, []Share{machine(2, 2)}},
		"a long answer on a slow machine": {-1, 60, 2, []Share{machine(30, 2), key(20)}},
		"begun in the cut":                {10, 16, 1, []Share{machine(6, 0)}},
	} {
		held := Held{Machine: "gate-4", APIKey: "dune", BeganS: &c.beganS, AtS: c.emptyS, Slowdown: c.slowdown}
		assert.Equal(t, c.want, blame{}.with(held).largest(), name)
	}
}

func TestManySmallTenantsDoNotHideALargeOne(t *testing.T) {
	var counted blame
	for i := range 1000 {
		counted = counted.with(Held{APIKey: fmt.Sprint("tenant-", i), AtS: 11})
		if i >= 500 && i%100 == 0 {
			counted = counted.with(Held{APIKey: "essays", AtS: 70})
		}
	}
	assert.Len(t, counted.Keys, mostShares)
	assert.Equal(t, Share{APIKey: "essays", Instances: 5, OverS: 300}, counted.largest()[0])
}

func TestACutThatIsShortAtOnceCountsTheInstancesThatItClosesLater(t *testing.T) {
	s := newSite(3)
	s.next.State, s.next.Plan.Roles[1], s.next.Plan.Roles[2] = planner.Short, plan.Open, plan.Open
	s.plan(100)
	s.next.Plan.Roles[1] = plan.Closed
	s.plan(105)
	s.plan(140)
	s.next.Plan.Roles[2] = plan.Closed
	s.plan(141)
	assert.Equal(t, 2, s.Timeline("cut", 1).Closed["large"].Count, "one that stays short only trims after a while")
}

func TestAPartKeepsItsTimelineWhenItsCallIsDividedAgain(t *testing.T) {
	s := newSite(1)
	s.next.Plan.Cut.CommandID = "area:south:peak"
	s.plan(100)
	s.next.Plan.Cut.CommandID = "area-1:south:peak"
	s.plan(105)
	s.empty(0, 120)
	s.plan(121)
	got := s.Timeline("area:south:peak", 1)
	assert.Equal(t, new(20.0), got.Closed["large"].AllS)
	assert.Empty(t, got.Takeovers)
	assert.Equal(t, got, s.Timeline("area-1:south:peak", 1))
}

func TestAnIDThatARecoveryHasFreedGetsANewTimeline(t *testing.T) {
	s := newSite(1)
	s.plan(100)
	s.next.Plan.Version.Epoch, s.next.Plan.Schedule = 1, &plan.Schedule{Starts: []plan.Start{{CommandID: "cut", AtS: 600}}}
	s.plan(600)
	assert.Equal(t, noon.Add(500*time.Second), s.Timeline("cut", 1).From)
}

func TestAGateNamesTheAnswerThatHoldsAClosedInstance(t *testing.T) {
	var teller Teller
	held, nowS := &plan.Plan{}, 0.0
	busy, started := &report.Instance{Running: []report.Answer{1}}, &report.Instance{Running: []report.Answer{1}, Started: []report.Started{{}}}
	// tell reports four times a second, and returns the ages that were told.
	tell := func(count int, role plan.Role, state *report.Instance) (agesS []float32) {
		for range count {
			nowS += 0.25
			if told := teller.Tell(nowS, held, role, state, func() *report.Holder { return &report.Holder{AgeS: float32(nowS)} }); told != nil {
				agesS = append(agesS, told.AgeS)
			}
		}
		return agesS
	}
	assert.Empty(t, tell(20, plan.Closed, busy), "no command is in force")
	held.Cut = &plan.Cut{}
	assert.Empty(t, tell(20, plan.Open, busy))
	assert.Equal(t, []float32{12.25, 14.25}, tell(20, plan.Closed, started), "overflow does not reopen it")
	assert.Equal(t, []float32{16.25}, tell(8, plan.Open, busy), "nor does a plan that gives it no work")
	assert.Equal(t, []float32{17.25}, tell(20, plan.Closed, &report.Instance{}), "its last answer is told once")
	tell(1, plan.Closed, busy)
	assert.Empty(t, append(tell(1, plan.Open, started), tell(20, plan.Open, busy)...))
}

func TestACommandThatStartedUnseenHasNoTimeline(t *testing.T) {
	s := newSite(1)
	s.next.Plan.Schedule = &plan.Schedule{Starts: []plan.Start{{CommandID: "cut", AtS: 10}}}
	s.plan(100)
	assert.Nil(t, s.Timeline("cut", 1))
}

func TestTheBookOfACampusStaysSmall(t *testing.T) {
	const machines = 12_000
	s := newSite(machines)
	for command := range mostKept + 2 {
		atS := 100 + 1000*float64(command)
		s.next.Plan.Cut.CommandID = fmt.Sprint("cut-", command)
		s.plan(atS)
		for gate := range machines - 1 {
			s.held(gate, atS+float64(gate)/40, fmt.Sprint("gateway/tenant-", gate), gate%2)
		}
		for range mostTakeovers + 2 {
			s.next.Plan.Version.Term++
			s.plan(atS + 400)
		}
	}
	assert.Len(t, s.Entries, mostKept)
	assert.Less(t, s.handOver(t), 64<<10)
}

func TestANodeTellsOfATurnForAWhile(t *testing.T) {
	quiet, cut := &plan.Plan{}, &plan.Plan{Cut: &plan.Cut{CommandID: "cut"}}
	w := Witness{}.Saw(1, quiet)
	assert.Zero(t, w.AgoS(2, quiet))
	assert.Zero(t, w.AgoS(2, cut), "it has yet to see that plan")
	w = w.Saw(3, cut).Saw(4, &plan.Plan{Version: plan.Version{Seq: 1}, Cut: cut.Cut})
	assert.InDelta(t, 2, w.AgoS(5, cut), 0)
	assert.Zero(t, w.AgoS(4+tellS, cut))
	next := &plan.Plan{Version: plan.Version{Term: 1}, Cut: cut.Cut}
	assert.InDelta(t, 1, w.Saw(20, next).AgoS(21, next), 0)
}
