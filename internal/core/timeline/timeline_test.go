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
		ClockScale: 1, Leader: "first", Roster: new(plan.Roster{}.Join(gates...)), Gates: machines, Routers: 1, Shedding: true,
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
	s.next.Shedding, s.next.Plan.Roles[12], s.next.Plan.Roles[8] = false, plan.Open, plan.Open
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
	assert.Equal(t, Emptied{Machine: "gate-9", Instance: "engine", AtS: 9, Tokens: 101, BeganS: new(5.375)}, closed.Last[0])
	require.Len(t, got.Takeovers, 1)
	next := got.Takeovers[0]
	assert.Equal(t, []any{"second", 2.1, 2.5, new(2.625)}, []any{next.Leader, next.LastPlanS, next.PlannedS, next.Gates.AllS})
	assert.Nil(t, s.Draining)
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
			s.empty(gate, atS+float64(gate)/40)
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
