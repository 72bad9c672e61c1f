package reach

// Timing out on most of a large fleet takes a second. The first pings are a random sample of it, and show an island sooner.
const (
	// A survey is the pings of the last surveyTicks. It needs leastSurveyed, and finds an island if under islandShare were answered.
	surveyTicks, leastSurveyed = 3, pingsPerLoss
	islandShare                = 0.25
	// Its finding holds until the timeouts have been counted.
	foundTicks = 5
)

// survey counts the recent pings to gates that were up, by the tick in which they were sent or answered.
type survey struct {
	sent, answered [surveyTicks]int
	at             int
	islandTicks    int
}

// tick judges the pings so far, and starts a new count.
func (s *survey) tick() {
	sent, answered := 0, 0
	for at := range surveyTicks {
		sent, answered = sent+s.sent[at], answered+s.answered[at]
	}
	switch {
	case sent < leastSurveyed:
		s.islandTicks = max(s.islandTicks-1, 0)
	case float64(answered) < islandShare*float64(sent):
		s.islandTicks = foundTicks
	default:
		s.islandTicks = 0
	}
	s.at = (s.at + 1) % surveyTicks
	s.sent[s.at], s.answered[s.at] = 0, 0
}
