package report

// mostTimings bounds a report that has gathered for long, as while no controller is in reach.
const mostTimings = 1024

// Served is what the clients of one class saw at one router.
type Served struct {
	// Answers counts those that ended, and Late those of them that missed a target.
	Answers uint32 `cbor:"1,keyasint,omitempty"`
	Late    uint32 `cbor:"2,keyasint,omitempty"`
	// Timings leaves out the answers that were interrupted.
	Timings []Timing `cbor:"3,keyasint,omitempty"`
}

// Timing is one answer's pace at its client. FirstTokenS is 0 for one that was held back, and PerTokenS for one of a single token.
type Timing struct {
	_                      struct{} `cbor:",toarray"`
	FirstTokenS, PerTokenS float32
}

// Time adds an answer whose first token took firstTokenS, and whose later steps took restS in all.
func (s *Served) Time(firstTokenS, restS float64, steps int) {
	if len(s.Timings) == mostTimings {
		return
	}
	timing := Timing{FirstTokenS: float32(max(firstTokenS, 0))}
	if steps > 0 {
		timing.PerTokenS = float32(max(restS, 0) / float64(steps))
	}
	s.Timings = append(s.Timings, timing)
}
