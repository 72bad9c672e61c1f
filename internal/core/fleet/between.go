package fleet

// BetweenCuts is what a site does while no command is in force.
type BetweenCuts string

// The choices. The empty one is Ready.
const (
	// Ready draws what plain spreading would, arranged so that most of it can be cut in seconds.
	Ready BetweenCuts = "ready"
	// Save packs the work, and keeps only the readiness that a commitment or a scheduled cut needs.
	Save BetweenCuts = "save"
)

// Allowances are those of a site that states none.
func (b BetweenCuts) Allowances() Allowances {
	if b == Save {
		return Allowances{Median: 1.6, Long: 1.6, Tail: 1.6}
	}
	return DefaultAllowances()
}

// ReadyForKW is the firm cut that a site keeps on offer, given the commitment that it states, if any. nil is as much as can be.
func (b BetweenCuts) ReadyForKW(commitmentKW *float64) *float64 {
	if b == Save && commitmentKW == nil {
		return new(0.0)
	}
	return commitmentKW
}
