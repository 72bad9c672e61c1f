package run

// OrphanLifeS is the longest that a keyed run goes on once its router's link has broken, at a gate that is as busy as this one.
// It has a second to spare, since two gates do not see a link break at the same moment.
func (n Now) OrphanLifeS() float64 { return orphanS + n.graceS() + 1 }

// Unread reports whether the run has been committed, and has had no reader for so long.
func (r *Run) Unread(now Now, forS float64) bool {
	return r.state != Reserved && r.readers == 0 && now.AwakeS-r.leftS >= forS
}
