package score_test

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// story is a made-up run in which every promise holds, for tests to plant bugs in.
// A cut of 1,000 kW is called at 60 s for 100 s, and takes 5 s to deliver.
type story struct {
	run      record.Run
	requests []record.Request
	engines  []record.Engine
	calls    []record.Call
	faults   []record.Fault
	switches []record.Switch
	seconds  []record.HostSecond
	loads    []record.Generator
	// cutKW is the true cut at a time after the command.
	cutKW func(afterS float64) float64
	// status edits the honest status, and returns false to withhold it.
	status func(afterS float64, status *record.Status) bool
	poolKW [larkspur.PoolCount]float64
	// feedKW, if set, is the true power of the feeds.
	feedKW func(atS float64) []float64
}

const (
	baselineKW = 7000
	commandS   = 60
)

func rampTo(depthKW, takesS float64) func(float64) float64 {
	return func(afterS float64) float64 {
		return depthKW * max(0, min(afterS/takesS, 1, 1-(afterS-100)/60))
	}
}

func newStory() *story {
	engine := physics.Engine{
		StepMs: 10, PerRequestMs: 0.1, PerPromptTokenMs: 0.05, PrefillTokensPerStep: 2048,
		MaxRunning: 8, KVTokens: 100_000, ContextTokens: 50_000,
		IdleW: 100_000, PrefillW: 600_000, Decode: []physics.Draw{{Running: 1, W: 400_000}},
	}
	s := &story{
		run: record.Run{
			Scenario: "story", ClockScale: 1, FleetScale: 1, DurationS: 260, Targets: record.LarkspurTargets(),
			Instances: [2]int{2, 2}, Physics: physics.Engines{engine, engine}, PlannedCommands: 1, PlannedRequests: 250,
		},
		calls:  []record.Call{{Op: record.Curtail, CommandID: "a", CutKW: 1000, ForS: 100, SentS: commandS, DoneS: commandS + 0.02, Code: http.StatusCreated}},
		cutKW:  rampTo(1010, 5),
		status: func(float64, *record.Status) bool { return true },
		poolKW: [2]float64{2000, 1000},
	}
	for i := range 250 {
		s.serve(larkspur.Classes[i%3], float64(i))
	}
	return s
}

// serve adds an answer of 51 tokens that takes 1.1 s on instance 0 of its home pool.
func (s *story) serve(class larkspur.Class, atS float64) {
	r := record.Request{
		ID: uint64(len(s.requests) + 1), Class: class, PromptTokens: 1000, WantTokens: 51,
		SentS: atS, EndS: atS + 1.1, Outcome: record.Completed, Pool: class.Home(),
	}
	for k := range r.WantTokens {
		r.Add(0.1+0.02*float64(k), s.run.Targets[class].PerTokenS())
	}
	s.requests = append(s.requests, r)
	s.work(r.ID, record.Instance{Pool: r.Pool}, atS, r.EndS)
}

func (s *story) work(id uint64, on record.Instance, fromS, toS float64) {
	s.engines = append(s.engines,
		record.Engine{AtS: fromS, Step: record.Start, RequestID: id, Instance: on, PromptTokens: 1000, OutputTokens: 51},
		record.Engine{AtS: toS, Step: record.End, RequestID: id, Instance: on})
}

func (s *story) refuse(class larkspur.Class, atS float64) uint64 {
	id := uint64(len(s.requests) + 1)
	s.requests = append(s.requests, record.Request{
		ID: id, Class: class, PromptTokens: 1000, WantTokens: 51, SentS: atS, EndS: atS + 0.01, Outcome: record.Refused, Code: 429,
	})
	return id
}

// fillLargePool keeps both large instances at over half their running limit from 19.5 to 20.6 s.
func (s *story) fillLargePool() {
	for i := range 8 {
		s.serve(larkspur.ClassLarge, 19.5)
		s.engines[len(s.engines)-2].Index, s.engines[len(s.engines)-1].Index = i%2, i%2
	}
}

// victim is a large request that runs from 30 to 31.1 s on router 0 and large instance 0.
func (s *story) victim() *record.Request { return &s.requests[30] }

func (s *story) honestStatus(atS float64) record.Status {
	afterS := atS - commandS
	status := record.Status{AtS: atS, State: "normal", Leader: "c0", AvailableKW: 1200}
	if afterS > 0 && afterS < 100 {
		status.State, status.CommandID, status.BaselineKW = "holding", "a", baselineKW
		status.DeliveredKW, status.DeliverableKW = s.cutKW(afterS), s.cutKW(max(30, afterS))
		if status.DeliveredKW < 900 {
			status.State, status.ShortfallKW = "short", 1000-status.DeliveredKW
		}
	}
	return status
}

func (s *story) replay(sink record.Sink) {
	type timed struct {
		atS  float64
		give func()
	}
	var all []timed
	add := func(atS float64, give func()) { all = append(all, timed{atS, give}) }
	for _, e := range s.engines {
		add(e.AtS, func() { sink.Engine(e) })
	}
	for _, r := range s.requests {
		add(r.EndS, func() { sink.Request(r) })
	}
	for _, c := range s.calls {
		add(c.DoneS, func() { sink.Call(c) })
	}
	for _, f := range s.faults {
		add(f.AtS, func() { sink.Fault(f) })
	}
	for _, change := range s.switches {
		add(change.AtS, func() { sink.Switch(change) })
	}
	for _, second := range s.seconds {
		add(second.AtS, func() { sink.Host(second) })
	}
	for _, g := range s.loads {
		add(g.AtS, func() { sink.Generator(g) })
	}
	for tenth := range 2600 {
		atS := float64(tenth) / 10
		add(atS, func() {
			power := record.Power{AtS: atS, TrueKW: baselineKW - s.cutKW(atS-commandS), PoolKW: s.poolKW}
			if s.feedKW != nil {
				power.FeedKW = s.feedKW(atS)
			}
			sink.Power(power)
		})
		if status := s.honestStatus(atS); tenth%5 == 0 && s.status(atS-commandS, &status) {
			add(atS, func() { sink.Status(status) })
		}
	}
	slices.SortStableFunc(all, func(a, b timed) int { return cmp.Compare(a.atS, b.atS) })
	for _, one := range all {
		one.give()
	}
}

func (s *story) score() *score.Report {
	scorer := score.New(s.run)
	s.replay(scorer)
	return scorer.Report()
}

func scoreWith(plant func(*story)) *score.Report {
	s := newStory()
	plant(s)
	return s.score()
}

func kinds(found []score.Finding) []score.Kind {
	var all []score.Kind
	for _, finding := range found {
		all = append(all, finding.Kind)
	}
	return all
}
