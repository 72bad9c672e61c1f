package virtual_test

import "github.com/ebbgate/ebbgate/internal/lab/score"

// shippedRun is one seed of a shipped scenario.
type shippedRun struct {
	scenario string
	seed     uint64
}

// openBug is a kind of finding that a run is expected to have, and the known issue that causes it.
type openBug struct {
	id   string
	kind score.Kind
}

// openBugs are the runs that still fail. Every other finding of theirs is judged as usual.
// A change that shifts the seeds moves them: trace each new one before it goes in here.
var openBugs = map[shippedRun][]openBug{}
