package score_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

var (
	large0 = record.Instance{Pool: larkspur.Large}
	large1 = record.Instance{Pool: larkspur.Large, Index: 1}
)

func (s *story) killUnderVictim() {
	s.faults = append(s.faults,
		record.Fault{AtS: 30.5, Kind: "kill", Instances: []record.Instance{large0}},
		record.Fault{AtS: 40, Over: true})
	s.work(s.victim().ID, large1, 30.6, 31.1)
}

// abortVictim has its engine log an Abort at 30.5 s, and another run it.
func (s *story) abortVictim(evicted bool) {
	s.engines[61].AtS, s.engines[61].Step, s.engines[61].Evicted = 30.5, record.Abort, evicted
	s.work(s.victim().ID, large1, 30.6, 31.1)
}

func (s *story) slowVictimFrom(atS float64, kind string) {
	s.faults = append(s.faults, record.Fault{AtS: atS, Kind: kind, Instances: []record.Instance{large0}})
	s.victim().PaceS = 2
}

// holdVictimAt has another machine fail while the victim, sent at 30 s, waits half a second for an engine.
func (s *story) holdVictimAt(faultS float64, kind string, firstS float64) {
	s.faults = append(s.faults, record.Fault{AtS: faultS, Kind: kind, Instances: []record.Instance{large1}})
	v := s.victim()
	s.engines[60].AtS, v.FirstS, v.PaceS = 30.5, firstS, firstS
}

// holdVictimsCall has its last tokens come together. The last is due after 3.65 s.
func (s *story) holdVictimsCall(tokens int, untilS float64) {
	r := s.victim()
	r.Timing, r.HeldTokens = record.Timing{}, tokens
	for k := range r.WantTokens - tokens {
		r.Add(0.1+0.02*float64(k), 0.05)
	}
	for range tokens {
		r.Add(untilS, 0.05)
	}
}

func TestLatenessIsTracedToRoutersAndGates(t *testing.T) {
	report := scoreWith(func(s *story) {
		s.run.Machines = 3
		s.victim().Router, s.victim().FirstS, s.victim().PaceS = 7, 1.2, 1.2
		s.engines[60].AtS += 0.5
		s.requests[1].MaxGapS, s.requests[4].PaceS = 1.5, 0.9
	})
	assert.Equal(t, &score.Lateness{
		FirstToken: 1, Gap: 1, Pace: 1,
		Routers: []score.LateNode{{Index: 0, Served: 249, Late: 2}, {Index: 7, Served: 1, Late: 1, ToEngineS: 0.5}},
		Gates:   []score.LateNode{{Index: 2, Served: 83, Late: 2}, {Index: 0, Served: 167, Late: 1, ToEngineS: 0.5}},
	}, report.Lateness)
	assert.Contains(t, report.Summary(), "router 7: 1 of 1, which took 500 ms")
}

func (s *story) call(op record.Op, atS float64, code int) {
	s.calls = append(s.calls, record.Call{Op: op, CommandID: "a", CutKW: 1000, ForS: 100, SentS: atS, DoneS: atS + 0.01, Code: code})
}

func (s *story) whenAfter(fromS, toS float64, edit func(*record.Status)) {
	s.status = func(afterS float64, status *record.Status) bool {
		if afterS >= fromS && afterS < toS {
			edit(status)
		}
		return true
	}
}

func (s *story) sagBetween(fromS, toS, kw float64) {
	whole := s.cutKW
	s.cutKW = func(afterS float64) float64 {
		if afterS >= fromS && afterS < toS {
			return kw
		}
		return whole(afterS)
	}
}

// recordAfter has the command go unheard for a time, and then be delivered in 5 s.
func (s *story) recordAfter(delayS float64) {
	s.calls[0].Code = 503
	s.call(record.Curtail, commandS+delayS, 201)
	s.cutKW = func(afterS float64) float64 { return rampTo(1010, 5)(afterS - delayS) }
	s.whenAfter(0, delayS+5, func(status *record.Status) { status.State = "shedding" })
}

type rules = []score.Kind

func TestPlantedBugsAreCaught(t *testing.T) {
	for name, bug := range map[string]struct {
		plant func(*story)
		want  rules
	}{
		"hangs until the hosts stop": {func(s *story) {
			v := s.victim()
			v.Outcome, v.Tokens, v.LastS = record.Unfinished, 1, v.FirstS
		}, rules{score.Late}},
		"never ends":             {func(s *story) { s.victim().Outcome = record.Lost }, rules{score.Lost}},
		"clean end, too short":   {func(s *story) { s.victim().Tokens-- }, rules{score.Lost}},
		"a token skipped":        {func(s *story) { s.victim().Skipped = 1 }, rules{score.Lost}},
		"another run's tokens":   {func(s *story) { s.victim().Garbled = 1 }, rules{score.Lost}},
		"client record missing":  {func(s *story) { s.requests = slices.Delete(s.requests, 30, 31) }, rules{score.Lost}},
		"generator sent more":    {func(s *story) { s.loads = []record.Generator{{Shards: 1, Sent: 251}} }, rules{score.Lost}},
		"ends in an error":       {func(s *story) { s.victim().Outcome = record.Failed }, rules{score.Failed}},
		"a token twice":          {func(s *story) { s.victim().Tokens++; s.victim().Repeated++ }, rules{score.Doubled}},
		"a token too many":       {func(s *story) { s.victim().Tokens++ }, rules{score.Doubled}},
		"two ends":               {func(s *story) { s.requests = append(s.requests, *s.victim()) }, rules{score.Doubled}},
		"run again much later":   {func(s *story) { s.work(s.victim().ID, large1, 50, 51) }, rules{score.Doubled}},
		"moved with no fault":    {func(s *story) { s.work(s.victim().ID, large1, 30.6, 31) }, rules{score.Moved, score.Doubled}},
		"moved with no eviction": {func(s *story) { s.abortVictim(false) }, rules{score.Moved, score.Doubled}},
		"moved twice for one eviction": {func(s *story) {
			s.abortVictim(true)
			s.work(s.victim().ID, large1, 30.8, 31.1)
		}, rules{score.Moved, score.Doubled}},
		"evicted only after its move": {func(s *story) {
			s.abortVictim(false)
			last := &s.engines[len(s.engines)-1]
			last.Step, last.Evicted = record.Abort, true
		}, rules{score.Moved, score.Doubled}},
		"evicted, finished and run again": {func(s *story) {
			s.abortVictim(true)
			s.engines[61].Step = record.End
		}, rules{score.Moved, score.Doubled}},
		"run again before its eviction": {func(s *story) {
			s.engines[61].Step, s.engines[61].Evicted = record.Abort, true
			s.work(s.victim().ID, large1, 30.1, 31)
		}, rules{score.Moved, score.Doubled}},
		"late after an eviction": {func(s *story) { s.abortVictim(true); s.victim().MaxGapS = 1.01 }, rules{score.Late}},
		"moved, fault elsewhere": {func(s *story) {
			s.killUnderVictim()
			s.faults[0].Instances, s.faults[0].Routers = nil, []int{5}
		}, rules{score.Moved, score.Doubled}},
		"moved twice for one fault": {func(s *story) {
			s.killUnderVictim()
			s.work(s.victim().ID, large1, 30.8, 31.1)
		}, rules{score.Moved, score.Doubled}},
		"refused by a sound router after a dead one": {func(s *story) {
			s.faults = []record.Fault{{AtS: 19, Kind: "kill", Routers: []int{7}}}
			refused := &s.requests[s.refuse(larkspur.ClassLarge, 20)-1]
			refused.Router, refused.Retries = 7, []int{1}
		}, rules{score.NeedlessRefusal}},
		"large on small, client":          {func(s *story) { s.victim().Pool = larkspur.Small }, rules{score.Misrouted}},
		"large on small, engine":          {func(s *story) { s.engines[60].Pool = larkspur.Small }, rules{score.Misrouted}},
		"flex changes pool":               {func(s *story) { s.requests[2].Foreign = 3 }, rules{score.Misrouted}},
		"a token overdue":                 {func(s *story) { s.victim().PaceS = 1.151 }, rules{score.Late}},
		"small's own target":              {func(s *story) { s.requests[1].PaceS = 0.561 }, rules{score.Late}},
		"a long gap":                      {func(s *story) { s.victim().MaxGapS = 1.01 }, rules{score.Late}},
		"slow recovery":                   {func(s *story) { s.killUnderVictim(); s.victim().MaxGapS = 3.01 }, rules{score.Late}},
		"held by a failing gate, slow":    {func(s *story) { s.holdVictimAt(30.01, "isolate", 3.01) }, rules{score.Late}},
		"held by a gate that had failed":  {func(s *story) { s.holdVictimAt(29.99, "isolate", 2) }, rules{score.Late}},
		"left a gate before it failed":    {func(s *story) { s.holdVictimAt(31.01, "isolate", 2) }, rules{score.Late}},
		"slow to be placed, then a fault": {func(s *story) { s.holdVictimAt(30.11, "isolate", 2) }, rules{score.Late}},
		"late after the fault":            {func(s *story) { s.killUnderVictim(); s.requests[42].MaxGapS = 1.5 }, rules{score.Late}},
		"admitted long after a slowing":   {func(s *story) { s.slowVictimFrom(24.9, "slow") }, rules{score.Late}},
		"admitted long after a partition": {func(s *story) { s.slowVictimFrom(24.9, "isolate") }, rules{score.Late}},
		"its engine was hurt after it left": {func(s *story) {
			s.killUnderVictim()
			s.faults = []record.Fault{
				{AtS: 20, Kind: "slow", Instances: []record.Instance{large1}},
				{AtS: 30.9, ID: 1, Kind: "kill", Instances: []record.Instance{large0}},
			}
			s.victim().MaxGapS = 1.5
		}, rules{score.Late}},
		"sent long after a delay began": {func(s *story) {
			s.slowVictimFrom(24.9, "delay")
			s.faults[0].Instances, s.faults[0].Routers = nil, []int{0}
		}, rules{score.Late}},
		"a call after its last token is due": {func(s *story) { s.holdVictimsCall(40, 3.66) }, rules{score.Late}},
		"a gap before the call":              {func(s *story) { s.holdVictimsCall(40, 3.6); s.victim().MaxGapS = 1.1 }, rules{score.Late}},
		"thinks again, engine sound": {func(s *story) {
			s.killUnderVictim()
			s.faults[0].Instances, s.faults[0].Routers, s.victim().Restarts = nil, []int{0}, 1
		}, rules{score.Doubled}},
		"thinks again twice": {func(s *story) { s.killUnderVictim(); s.victim().Restarts = 2 }, rules{score.Doubled}},
		"refused, yet started": {func(s *story) {
			s.fillLargePool()
			s.work(s.refuse(larkspur.ClassLarge, 20), large0, 20, 21)
		}, rules{score.RefusedButRun}},
		"refused, started later": {func(s *story) {
			s.fillLargePool()
			s.work(s.refuse(larkspur.ClassLarge, 20), large0, 28, 29)
		}, rules{score.RefusedButRun}},
		"refused with room": {func(s *story) { s.refuse(larkspur.ClassLarge, 20) }, rules{score.NeedlessRefusal}},
		"refused beside long answers that have hardly begun": {func(s *story) {
			s.run.Physics[larkspur.Large].Per100kKVTokensMs = 100
			for _, index := range []int{0, 1} {
				s.serve(larkspur.ClassLarge, 19.5)
				start, end := &s.engines[len(s.engines)-2], &s.engines[len(s.engines)-1]
				start.Index, end.Index, start.OutputTokens = index, index, 40_000
			}
			s.refuse(larkspur.ClassLarge, 20)
		}, rules{score.NeedlessRefusal}},
		"flex refused, small free": {func(s *story) { s.fillLargePool(); s.refuse(larkspur.ClassFlex, 20) }, rules{score.NeedlessRefusal}},

		"slow cut called holding": {func(s *story) {
			s.cutKW = rampTo(1010, 15)
			s.whenAfter(0, 100, func(status *record.Status) { status.State = "holding" })
		}, rules{score.Dishonest}},
		"delivered too early": {func(s *story) {
			s.whenAfter(1, 2, func(status *record.Status) { status.TargetKW, status.DeliveredKW = 1000, 950 })
		}, rules{score.Dishonest}},
		"cut now overstated": {func(s *story) {
			s.cutKW = rampTo(1010, 15)
			s.whenAfter(0, 12, func(status *record.Status) { status.DeliveredKW *= 1.11 })
		}, rules{score.Dishonest}},
		"cut at 30 s overstated": {func(s *story) {
			s.cutKW = rampTo(500, 5)
			s.whenAfter(0, 12, func(status *record.Status) { status.DeliverableKW = 556 })
		}, rules{score.Dishonest}},
		"slow to record, no fault": {func(s *story) { s.recordAfter(8) }, rules{score.Dishonest}},
		"sag not reported": {func(s *story) {
			s.sagBetween(40, 52, 800)
			s.whenAfter(30, 60, func(status *record.Status) { status.State = "holding" })
		}, rules{score.Dishonest}},
		"stays short when met": {func(s *story) { s.whenAfter(0, 25, func(st *record.Status) { st.State = "short" }) }, rules{score.Dishonest}},
		"figure drifts":        {func(s *story) { s.whenAfter(40, 52, func(st *record.Status) { st.DeliveredKW = 1200 }) }, rules{score.Dishonest}},
		"no status, no fault":  {func(s *story) { s.silentBetween(-100, 300) }, rules{score.Dishonest, score.NoStatus}},

		"status forgets":       {func(s *story) { s.whenAfter(40, 41, func(st *record.Status) { st.CommandID = "" }) }, rules{score.CommandLost}},
		"baseline forgotten":   {func(s *story) { s.whenAfter(40, 99, func(st *record.Status) { st.BaselineKW = 6000 }) }, rules{score.CommandLost}},
		"read finds nothing":   {func(s *story) { s.call(record.Read, 70, 404) }, rules{score.CommandLost}},
		"created twice":        {func(s *story) { s.call(record.Curtail, 70, 201) }, rules{score.CommandLost}},
		"read before any send": {func(s *story) { s.call(record.Read, 50, 200) }, rules{score.CommandLost}},
		"read of another body": {func(s *story) { s.call(record.Read, 70, 200); s.calls[1].CutKW = 900 }, rules{score.CommandLost}},

		"fault never fired":  {func(s *story) { s.run.PlannedFaults = 1 }, rules{score.InvalidRun}},
		"never acknowledged": {func(s *story) { s.calls[0].Code = 503 }, rules{score.InvalidRun}},
		"too little traffic": {func(s *story) { s.run.PlannedRequests = 500 }, rules{score.InvalidRun}},
		"no engine log":      {func(s *story) { s.engines = nil }, rules{score.InvalidRun}},
		"power log cut off":  {func(s *story) { s.run.DurationS = 261.4 }, rules{score.InvalidRun}},
		"a shard is missing": {func(s *story) { s.loads = []record.Generator{{Shards: 2, Sent: 250}} }, rules{score.InvalidRun}},
		"generator behind":   {func(s *story) { s.loads = []record.Generator{{Shards: 1, Sent: 250, SentBehind: 3}} }, rules{score.InvalidRun}},
	} {
		t.Run(name, func(t *testing.T) {
			report := scoreWith(bug.plant)
			assert.ElementsMatch(t, bug.want, kinds(report.Violations), report.Summary())
			assert.False(t, report.Passed)
			assert.Zero(t, report.FirmKW)
			assert.Contains(t, report.Summary(), "VIOLATION: "+string(bug.want[0]))
		})
	}
}

func TestWhatTheRulesAllowPasses(t *testing.T) {
	for name, plant := range map[string]func(*story){
		"a token just in time":          func(s *story) { s.victim().PaceS = 1.149 },
		"flex on small":                 func(s *story) { s.requests[2].Pool, s.engines[4].Pool = larkspur.Small, larkspur.Small },
		"moved after an eviction":       func(s *story) { s.abortVictim(true) },
		"recovery within 3 s":           func(s *story) { s.killUnderVictim(); s.victim().MaxGapS, s.victim().PaceS = 2.9, 3.5 },
		"admitted just after a slowing": func(s *story) { s.slowVictimFrom(25.1, "slow") },
		"held by a gate as it failed":   func(s *story) { s.holdVictimAt(30.01, "isolate", 2.9) },
		"running when slowed":           func(s *story) { s.slowVictimFrom(30.5, "slow") },
		"a call held for seconds":       func(s *story) { s.holdVictimsCall(40, 3.64) },
		"an answer that is all call":    func(s *story) { s.holdVictimsCall(51, 3.64) },
		"all call, and recovered":       func(s *story) { s.killUnderVictim(); s.holdVictimsCall(51, 5) },
		"thinks again after a failure":  func(s *story) { s.killUnderVictim(); s.victim().Restarts = 1 },
		"refusal by a full pool":        func(s *story) { s.fillLargePool(); s.refuse(larkspur.ClassLarge, 20) },
		"refusal of a prompt that would stall others": func(s *story) {
			s.serve(larkspur.ClassLarge, 20)
			s.engines[len(s.engines)-2].Index, s.engines[len(s.engines)-1].Index = 1, 1
			s.requests[s.refuse(larkspur.ClassLarge, 20.5)-1].PromptTokens = 11_000
		},
		"slow to record, with no quorum": func(s *story) {
			s.recordAfter(8)
			s.faults = []record.Fault{{AtS: 55, Kind: "kill", Controllers: []int{0, 1}}, {AtS: 67, Over: true}}
		},
		"honest slow cut":          func(s *story) { s.cutKW = rampTo(1010, 15) },
		"honest lasting shortfall": func(s *story) { s.cutKW = rampTo(500, 5) },
		"sag reported after 9 s": func(s *story) {
			s.sagBetween(40, 60, 800)
			s.whenAfter(40, 49, func(status *record.Status) { status.State, status.DeliveredKW = "holding", 1010 })
		},
		"refusal after a slow router took its time": func(s *story) {
			s.faults = []record.Fault{{AtS: 19, Kind: "cap", Routers: []int{7}}}
			refused := &s.requests[s.refuse(larkspur.ClassLarge, 20)-1]
			refused.Router, refused.Retries, refused.EndS = 7, []int{1}, 20.6
		},
		"refusal by a dead pool": func(s *story) {
			s.faults = []record.Fault{{AtS: 252, Kind: "kill", Instances: []record.Instance{large0, large1}}}
			s.refuse(larkspur.ClassLarge, 255)
		},
		"silence while controllers are down": func(s *story) {
			s.faults = []record.Fault{{AtS: 80, Kind: "kill", Controllers: []int{0, 1, 2}}, {AtS: 140, Over: true}}
			s.status = func(afterS float64, _ *record.Status) bool { return afterS < 20 || afterS > 81 }
		},
		"an unknown outcome that took effect": func(s *story) {
			s.calls[0].Code = 0
			s.call(record.Read, 60.1, 404)
			s.call(record.Curtail, 60.3, 200)
			s.call(record.Read, 70, 200)
		},
	} {
		t.Run(name, func(t *testing.T) {
			report := scoreWith(plant)
			assert.True(t, report.Passed, report.Summary())
		})
	}
}
