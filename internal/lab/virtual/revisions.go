package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// giveRevisions changes the roster before the run begins. Only routers have read it by then.
func (w *world) giveRevisions(revisions map[record.Instance]string) {
	for _, in := range w.instances {
		in.declared.Revision = revisions[in.Instance]
	}
	w.gates = local.NewGates(w.roster)
	for _, r := range w.routers {
		r.core.SetGates(w.gates)
	}
}
