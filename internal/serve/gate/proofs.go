package gate

import (
	"context"
	"errors"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// proofs are what an engine has been seen to do, on the path that serves clients.
type proofs struct {
	seams    chat.Seams
	adapters chat.AdapterNaming
	// seamOf and adaptersOf name the model that each was found for. They are empty while it is still to be found.
	seamOf, adaptersOf string
	// failures counts the proofs of the seam that the engine has answered with an error other than a refusal.
	failures int
}

// maxProofFailures are taken for an engine's last word. Some give a 500 for a message that their template cannot continue.
const maxProofFailures = 3

// pending reports whether it is not yet known if the engine continues a message, and asking again soon should tell.
func (p *proofs) pending() bool { return p.seamOf == "" && p.failures < maxProofFailures }

// takesMoved reports whether the engine should get an answer that has begun. One that cannot continue it would
// have to write the same text again, so others are tried first. While that is unknown, the answer had better wait.
func (p *proofs) takesMoved(lastResort bool) bool {
	return !p.pending() && (lastResort || p.seams.Default.Text)
}

// forgetProofs has them found again, since an engine that has failed may come back with another template or build.
func (in *instance) forgetProofs() {
	proved := *in.proved.Load()
	proved.seamOf, proved.adaptersOf, proved.failures = "", "", 0
	in.proved.Store(&proved)
}

// prove finds out what is not yet known, and returns those of the listed adapters that the engine may be given.
func (in *instance) prove(ctx context.Context, model string, adapters []string) []string {
	proved := *in.proved.Load()
	var err error
	if proved.seamOf != model {
		in.callsAfterText.Store(false)
		proved.seams, err = in.engine.Seams(ctx, model)
		proved.seamOf = ""
		if err == nil {
			proved.seamOf, proved.failures = model, 0
		} else if told, answered := errors.AsType[*chat.Error](err); answered && !told.Refusal() {
			proved.failures++
		}
		if err == nil && !proved.seams.Default.Text {
			in.gate.Log.Warn("an engine is not seen to continue a chat message, so answers that move to it start again", "engine", in.name())
		}
	}
	if len(adapters) > 0 && proved.adaptersOf != model {
		proved.adapters, err = in.engine.AdapterNaming(ctx, model, adapters[0])
		if err == nil {
			proved.adaptersOf = model
		}
		if err == nil && proved.adapters == chat.AdapterUnproved {
			in.gate.Log.Warn("an engine lists adapters but is not seen to apply them, so it gets none of their requests", "engine", in.name())
		}
	}
	in.proved.Store(&proved)
	if proved.adapters == chat.AdapterUnproved {
		return nil
	}
	return adapters
}
