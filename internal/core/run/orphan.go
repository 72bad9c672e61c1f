package run

// OrphanLifeS is the longest that a keyed run goes on once its router's link has broken, at a gate that is as busy as this one.
// It has a second to spare, since two gates do not see a link break at the same moment.
func (n Now) OrphanLifeS(routerCongested bool) float64 { return n.orphanS(routerCongested) + 1 }

// orphanS allows for a congested router, whose clients hear late that they must go to another.
func (n Now) orphanS(routerCongested bool) float64 {
	if routerCongested {
		return orphanS + strainGraceS
	}
	return orphanS + n.graceS()
}

// LeftBy says whether the reader that is about to be detached is on a congested router.
func (r *Run) LeftBy(routerCongested bool) { r.leftCongested = routerCongested }

// Unread reports whether the run has been committed, and has had no reader for so long.
func (r *Run) Unread(now Now, forS float64) bool {
	return r.state != Reserved && r.readers == 0 && now.AwakeS-r.leftS >= forS
}
