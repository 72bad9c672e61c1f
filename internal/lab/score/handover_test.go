package score_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

var worker = record.Instance{Pool: larkspur.Large, Index: 2}

// readAtWorker has the victim's prompt read by a prefill worker, which frees it at freeS, or never if that is 0.
func (s *story) readAtWorker(fromS, freeS float64) {
	s.run.Instances[larkspur.Large], s.run.Prefill = 3, 1
	id := s.victim().ID
	for at := range s.engines {
		if e := &s.engines[at]; e.RequestID == id && e.Step == record.Start && !e.Worker {
			e.AtS, e.Handed = 30.08, true
		}
	}
	s.engines = append(s.engines,
		record.Engine{AtS: fromS, Step: record.Start, RequestID: id, Instance: worker, Worker: true, PromptTokens: 1000, OutputTokens: 1},
		record.Engine{AtS: fromS + 0.02, Step: record.End, RequestID: id, Instance: worker, Worker: true})
	if freeS > 0 {
		s.engines = append(s.engines, record.Engine{AtS: freeS, Step: record.Free, RequestID: id, Instance: worker, Worker: true})
	}
}

func TestBothLegsAreScored(t *testing.T) {
	readTwice := func(s *story) {
		s.readAtWorker(30, 30.08)
		s.readAtWorker(30.04, 40)
	}
	// The first reading is for decoder, if that is not nil.
	readTwiceAsDies := func(dead record.Instance, atS float64, decoder *int) func(*story) {
		return func(s *story) {
			readTwice(s)
			s.engines[slices.IndexFunc(s.engines, func(e record.Engine) bool { return e.Worker })].Decoder = decoder
			s.fault(record.Fault{Kind: "kill", Instances: []record.Instance{dead}}, atS-commandS, 35-commandS)
		}
	}
	twice := []score.Kind{score.Moved, score.Doubled}
	for name, c := range map[string]struct {
		plant func(*story)
		want  []score.Kind
	}{
		"a context that is fetched":  {func(s *story) { s.readAtWorker(30, 30.08) }, nil},
		"one that is never freed":    {func(s *story) { s.readAtWorker(30, 0) }, []score.Kind{score.BlocksHeld}},
		"one that is left to lapse":  {func(s *story) { s.readAtWorker(30, 60) }, []score.Kind{score.BlocksHeld}},
		"a prompt read twice":        {readTwice, twice},
		"the same as a decoder dies": {readTwiceAsDies(large1, 30.01, nil), nil},
		"as its own decoder dies":    {readTwiceAsDies(large1, 30.01, new(1)), nil},
		"as another's decoder dies":  {readTwiceAsDies(large1, 30.01, new(0)), twice},
		"long after a decoder died":  {readTwiceAsDies(large1, 15, nil), twice},
		"well before a decoder dies": {readTwiceAsDies(large1, 31.5, nil), twice},
		"a gap as the worker dies, after the handover": {func(s *story) {
			s.readAtWorker(30, 30.08)
			s.fault(record.Fault{Kind: "kill", Instances: []record.Instance{worker}}, 30.5-commandS, 35-commandS)
			s.victim().MaxGapS = 2
		}, []score.Kind{score.Late}},
		"a refusal beside an idle worker and full decoders": {func(s *story) {
			s.readAtWorker(30, 30.08)
			s.fillLargePool()
			s.refuse(larkspur.ClassLarge, 20)
		}, nil},
		"a refusal of a prompt that only the idle worker could read": {func(s *story) {
			s.readAtWorker(30, 30.08)
			s.fault(record.Fault{Kind: "kill", Instances: []record.Instance{large1}}, 10-commandS, 25-commandS)
			id := s.refuse(larkspur.ClassLarge, 21.5)
			s.requests[id-1].PromptTokens = 20_000
		}, []score.Kind{score.NeedlessRefusal}},
	} {
		assert.ElementsMatch(t, c.want, kinds(scoreWith(c.plant).Violations), name)
	}
}
