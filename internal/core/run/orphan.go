package run

// OrphanLifeS is the longest that a keyed run goes on once its router's link has broken, at a gate that is as busy as this one.
// It has a second to spare, since two gates do not see a link break at the same moment.
func (n Now) OrphanLifeS() float64 { return orphanS + n.graceS() + 1 }
