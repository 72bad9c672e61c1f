package gate

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// proofs are what an engine has been seen to do, on the path that serves clients.
type proofs struct {
	seams    chat.Seams
	adapters chat.AdapterNaming
	// seamOf and adaptersOf name the model that each was found for. They are empty while it is still to be found.
	seamOf, adaptersOf string
}

// forgetProofs has them found again, since an engine that has failed may come back with another template or build.
func (in *instance) forgetProofs() {
	proved := *in.proved.Load()
	proved.seamOf, proved.adaptersOf = "", ""
	in.proved.Store(&proved)
}

// prove finds out what is not yet known, and returns those of the listed adapters that the engine may be given.
func (in *instance) prove(ctx context.Context, model string, adapters []string) []string {
	proved := *in.proved.Load()
	var err error
	if proved.seamOf != model {
		in.callsAfterText.Store(false)
		proved.seams, err = in.engine.Seams(ctx, model)
		if err == nil {
			proved.seamOf = model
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
