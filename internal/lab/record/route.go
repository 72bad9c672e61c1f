package record

// Router is the Sink of one site's witnesses. It also passes on what other sites' histories need, as fleet.go lists it.
type Router struct {
	Sink
	// Run is the site's own, and Index its position among Run.Sites.
	Run   *Run
	Index int
	// Pass has write called with the sink of the site at that position.
	Pass func(to int, write func(Sink))
}

// Engine implements Sink.
func (r Router) Engine(e Engine) {
	r.Sink.Engine(e)
	if home := HomeOf(e.RequestID); home != r.Index && home < len(r.Run.Sites) && e.RequestID != 0 {
		abroad := e
		abroad.Site = r.Run.Site
		r.Pass(home, func(sink Sink) { sink.Engine(abroad) })
	}
}

// Fault implements Sink.
func (r Router) Fault(f Fault) {
	r.Sink.Fault(f)
	abroad, matters := f.Abroad(r.Run.Site)
	for to := range r.Run.Sites {
		if matters && to != r.Index {
			r.Pass(to, func(sink Sink) { sink.Fault(abroad) })
		}
	}
}
