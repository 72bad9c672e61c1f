package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

const halvedFleet = "faults/production-with-faults at 0.02"

// shippedRun is one seed of a shipped scenario.
type shippedRun struct {
	scenario string
	seed     uint64
}

// everySeed stands for each seed of a scenario.
const everySeed = 0

// openBug is a kind of finding that a run is expected to have, and the known issue that causes it.
type openBug struct {
	id   string
	kind score.Kind
}

var tooDeep = openBug{"X1004", score.TooDeep}

// openBugs are the runs that still fail. Every other finding of theirs is judged as usual.
// A change that shifts the seeds moves them: trace each new one before it goes in here.
var openBugs = map[shippedRun][]openBug{
	{"predictions/new-keys", 3}:          {{"C6", score.NotFirm}},   // 90 kW are asked where 75 are on offer, and take 11.4 s
	{"workloads/long-answers", 2}:        {{"C5", score.Dishonest}}, // 51.2 kW are promised, and 57.1 come
	{"conditions/prefill-slows", 5}:      {tooDeep},                 // just over the bound of 131.1
	{"faults/peak-with-faults", 4}:       {tooDeep},                 // 134.9, as machines die
	{"workloads/bursty-keys", everySeed}: {tooDeep},                 // 134 to 140 as it first passes 131.1
	{halvedFleet, 3}:                     {{"C5", score.Dishonest}}, // 21.8 kW are promised, and 19.1 come
	{halvedFleet, 6}:                     {{"C5", score.Dishonest}}, // 21.1 and 18.9
	{"production", 3}:                    {{"C5", score.Dishonest}}, // 21.8 and 19.0, on 100 instances
	{"production", 4}:                    {{"C5", score.Dishonest}}, // 20.8 and 18.0
}

// butForOpenBugs returns the kinds of finding that a run is not expected to have.
func butForOpenBugs(t *testing.T, played shippedRun, kinds []score.Kind) []score.Kind {
	t.Helper()
	for _, bug := range slices.Concat(openBugs[played], openBugs[shippedRun{played.scenario, everySeed}]) {
		knownbug.Expect(t, bug.id, func(t knownbug.T) { assert.NotContains(t, kinds, bug.kind) })
		kinds = slices.DeleteFunc(kinds, func(kind score.Kind) bool { return kind == bug.kind })
	}
	return kinds
}
