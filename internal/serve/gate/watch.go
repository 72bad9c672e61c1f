package gate

import "github.com/ebbgate/ebbgate/internal/serve/gatelink"

// watchS is how often a watched run is looked at. The first look waits too, since the watcher's own reader is only just leaving.
const watchS = 0.05

// serveWatch returns once a run has ended, or has a reader again.
func (g *Gate) serveWatch(stream *gatelink.Stream, watch *gatelink.Watch) {
	r := g.answers.find(watch.Run, watch.Key)
	if r != nil && watch.Prolongs {
		g.answers.prolong(g.Clock.NowS(), r)
	}
	if r == nil || stream.Send(watch) != nil {
		return
	}
	for going := true; going; {
		going = g.Clock.Sleep(g.life, watchS) && r.orphaned()
	}
}

func (r *run) orphaned() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.ended && len(r.readers) == 0
}
