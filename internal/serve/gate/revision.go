package gate

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// These suffixes keep answers from moving between engines whose revisions would otherwise have one name.
const (
	// markedSuffix is for an engine whose prompts are marked, since the model reads the mark.
	markedSuffix = "+marked"
	// changedSuffix is for weights that compute otherwise than those which the gate's own revision was given for.
	changedSuffix = "+changed"
)

// cacheName names the weights under which a run's prompt is cached. A tier may know a model only by its name, and would then
// give new weights the blocks of old ones. A moved answer keeps the name that it began with, and so its mark and its context.
func cacheName(propose *wire.Proposal, served wire.Model) string {
	if propose.Generated > 0 && propose.Only != nil && !propose.AnyRevision {
		return propose.Only.Revision
	}
	return served.Revision
}

// nameRevision brings the instance's revision up to date, and reports whether that has changed it. The caller holds mu.
func (in *instance) nameRevision() (changed bool) {
	if found := in.engine.Proved(); found.Isolations != nil {
		in.marks, in.fingerprint = found.Marks(), found.Fingerprint
		in.firstFingerprint = cmp.Or(in.firstFingerprint, in.fingerprint)
	}
	before := in.spec.Revision
	in.spec.Revision = in.revisionOf(in.running(in.weights))
	return in.spec.Revision != before
}

// revisionOf adds what the proofs have found to a name for the weights. The caller holds mu.
func (in *instance) revisionOf(running string) string {
	fingerprint := in.fingerprint
	switch {
	case in.gate.Revision == "":
	case fingerprint.Matches(in.firstFingerprint): // The operator's word stands, even for accelerators that round very differently.
		fingerprint = ""
	case running == in.gate.Revision:
		running += changedSuffix
	}
	if in.marks {
		running += markedSuffix
	}
	return fingerprint.In(fleet.Revision(in.gate.Machine.Engines[in.index].Revision, running))
}

// running names the weights that the engine has now. The gate's own revision names only those that it first found there. The caller holds mu.
func (in *instance) running(weights string) string {
	if fleet.Continues(in.firstWeights, weights) || in.firstWeights == "" {
		in.firstWeights = weights
	}
	if in.gate.Revision != "" && !fleet.Continues(weights, in.firstWeights) {
		return in.gate.Revision + "+" + weights
	}
	return cmp.Or(in.gate.Revision, weights)
}
