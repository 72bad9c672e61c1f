package router

// Surveyed reports whether the router has the list of every gate that it can reach, as it does a moment after it starts.
func (rt *Router) Surveyed() (surveyed bool) {
	rt.decide(func(nowS float64) { surveyed = rt.core.Survey(nowS) == nil })
	return surveyed
}
