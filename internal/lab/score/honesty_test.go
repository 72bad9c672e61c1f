package score_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// fault adds one that lasts from fromS to toS after the command, or for good if toS is 0.
func (s *story) fault(fault record.Fault, fromS, toS float64) {
	fault.ID, fault.AtS = len(s.faults)+1, commandS+fromS
	s.faults = append(s.faults, fault)
	if toS != 0 {
		s.faults = append(s.faults, record.Fault{ID: fault.ID, AtS: commandS + toS, Over: true})
	}
}

func meterStep(kw float64) record.Fault {
	return record.Fault{Kind: "meter", Target: "step", SizeKW: kw}
}

func meterScale(factor float64) record.Fault {
	return record.Fault{Kind: "meter", Target: "scale", Factor: factor}
}

// claim has status give kw from 40 to 60 s, when the cut is 1,010. It always states a vast uncertainty, which must count for nothing.
func (s *story) claim(kw float64, warnings ...string) {
	s.whenAfter(40, 60, func(status *record.Status) {
		status.DeliveredKW, status.UncertaintyKW, status.Warnings = kw, 5000, warnings
	})
}

// loadRises takes kw off the true cut from atS on. Status goes on as before for unseenS.
func (s *story) loadRises(atS, kw, unseenS float64) {
	s.fault(record.Fault{Kind: "other_load_kw", SizeKW: kw}, atS, 0)
	unloaded, whole := *s, s.cutKW
	s.cutKW = func(afterS float64) float64 {
		if afterS >= atS {
			return whole(afterS) - kw
		}
		return whole(afterS)
	}
	s.whenAfter(0, atS+unseenS, func(status *record.Status) { *status = unloaded.honestStatus(status.AtS) })
}

func (s *story) silentBetween(fromS, toS float64) {
	s.status = func(afterS float64, _ *record.Status) bool { return afterS <= fromS || afterS >= toS }
}

func onControllers(kind string, indexes ...int) record.Fault {
	return record.Fault{Kind: kind, Controllers: indexes}
}

func TestStatusIsHeldToTheTruth(t *testing.T) {
	dishonest, silent := rules{score.Dishonest}, rules{score.NoStatus}
	for name, c := range map[string]struct {
		plant func(*story)
		want  rules
	}{
		"low by a step":             {func(s *story) { s.fault(meterStep(400), 35, 0); s.claim(600, "stepped") }, nil},
		"low by a step of scale":    {func(s *story) { s.fault(meterScale(1.06), 35, 0); s.claim(600, "stepped") }, nil},
		"low as an old step ends":   {func(s *story) { s.fault(meterStep(400), -50, 35); s.claim(600, "stepped") }, nil},
		"low by more than a step":   {func(s *story) { s.fault(meterStep(300), 35, 0); s.claim(600, "stepped") }, dishonest},
		"nothing, for a small step": {func(s *story) { s.fault(meterStep(50), 35, 0); s.claim(0, "stepped") }, dishonest},
		"low with no warning":       {func(s *story) { s.fault(meterStep(400), 35, 0); s.claim(600) }, dishonest},
		"low after a step's end":    {func(s *story) { s.fault(meterStep(400), 20, 35); s.claim(600, "stepped") }, dishonest},
		"low by an old step":        {func(s *story) { s.fault(meterStep(400), -50, 0); s.claim(600, "stepped") }, dishonest},
		"low by a broken meter":     {func(s *story) { s.fault(meterScale(1000), 35, 0); s.claim(600, "disagrees") }, dishonest},
		"low with no meter": {func(s *story) {
			s.fault(record.Fault{Kind: "meter", Target: "missing"}, 35, 0)
			s.claim(600, "no reading")
		}, dishonest},
		"high for a moment after a step": {func(s *story) {
			s.fault(meterStep(-400), 35, 0)
			s.whenAfter(37, 39, func(status *record.Status) { status.DeliveredKW, status.Warnings = 1400, []string{"stepped"} })
		}, dishonest},

		"high for 9 s after load rises":  {func(s *story) { s.loadRises(40, 300, 9) }, nil},
		"high for 11 s after load rises": {func(s *story) { s.loadRises(40, 300, 11) }, dishonest},
		"load rises at the deadline":     {func(s *story) { s.loadRises(9, 300, 3) }, nil},
		"load rises after the forecast":  {func(s *story) { s.cutKW = rampTo(800, 5); s.loadRises(20, 300, 3) }, nil},
		"newly holding after load rises": {func(s *story) { s.loadRises(3, 150, 4) }, dishonest},
		"a small load hides a slow cut": {func(s *story) {
			s.cutKW = rampTo(1010, 20)
			s.fault(record.Fault{Kind: "other_load_kw", SizeKW: 10}, 8, 0)
			s.whenAfter(0, 12, func(status *record.Status) { status.State = "shedding" })
		}, dishonest},
		"a small load hides a boast": {func(s *story) {
			s.cutKW = rampTo(500, 5)
			s.fault(record.Fault{Kind: "other_load_kw", SizeKW: 10}, 20, 0)
			s.whenAfter(0, 12, func(status *record.Status) { status.DeliverableKW = 800 })
		}, dishonest},
		"holding before any cut": {func(s *story) { s.whenAfter(0, 5, func(st *record.Status) { st.State = "holding" }) }, dishonest},

		"silent for 2 s":                 {func(s *story) { s.silentBetween(40, 42) }, nil},
		"silent for 2.5 s":               {func(s *story) { s.silentBetween(40, 42.5) }, silent},
		"silent with no command":         {func(s *story) { s.silentBetween(-40, -37) }, silent},
		"silent at the end":              {func(s *story) { s.silentBetween(190, 300) }, silent},
		"silent after a leader's death":  {func(s *story) { s.fault(onControllers("kill", 0), 40, 60); s.silentBetween(40, 45) }, silent},
		"silent with no quorum":          {func(s *story) { s.fault(onControllers("pause", 0, 1), 40, 60); s.silentBetween(40, 61.5) }, nil},
		"silent after the quorum's back": {func(s *story) { s.fault(onControllers("pause", 0, 1), 40, 60); s.silentBetween(40, 62.5) }, silent},
		"no cut while a command waits": {func(s *story) {
			s.recordAfter(3)
			s.whenAfter(0, 3, func(status *record.Status) { status.Leader, status.DeliveredKW = "", 0 })
		}, silent},
		"silent while one cannot catch up": {func(s *story) {
			s.fault(onControllers("kill", 0), 40, 45)
			s.fault(onControllers("kill", 1), 42, 60)
			s.silentBetween(42, 61)
		}, nil},
		"silent though one had caught up": {func(s *story) {
			s.fault(onControllers("kill", 0), 30, 35)
			s.fault(onControllers("kill", 1), 42, 60)
			s.silentBetween(42, 46)
		}, silent},
	} {
		t.Run(name, func(t *testing.T) {
			report := scoreWith(c.plant)
			assert.ElementsMatch(t, c.want, kinds(report.Violations), report.Summary())
		})
	}
}
