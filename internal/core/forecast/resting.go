package forecast

// RestS is the time from a decision to rest a machine until its power has fallen: it must empty, clear, wait for its stage and shut down.
const RestS = 150.0

// Rest is what switching machines off has done to a pool, and could yet do.
type Rest struct {
	// Out counts its instances that rest, or are on their way there or back. They are not among its Instances.
	Out int
	// Spare of its Instances could rest too, and each would then draw SavedW less than it does idle.
	Spare  int
	SavedW float64
	// Lacking is how many more Instances it would take to have its reserve awake.
	Lacking int
}

// restingKW is the fall that is to come, by a time ahead, from the machines that are on their way to rest.
func (s *Site) restingKW(aheadS float64) float64 {
	if aheadS < RestS {
		return 0
	}
	return s.StoppingKW
}
