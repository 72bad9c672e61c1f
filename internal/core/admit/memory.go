package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// UnlearnedTokens stands in for an answer's length until something is known of it.
	UnlearnedTokens = 1024
	// learningAnswers is how many finished answers it takes to move the instance's own estimate.
	learningAnswers = 30
	// ownMargin allows for that estimate resting on few answers, and on the first to end.
	ownMargin = 1.3
	// An answer of over unusualFactor times the usual length suggests that traffic has changed.
	unusualFactor = 2
	// So does a reserve of over warningFactor times it, which answers all of one length just stay under.
	warningFactor = 1.6
	// An answer that ends within vouchingFactor times it shows that traffic has not.
	vouchingFactor = 1.2
	// Running answers are expected to have reached explainedShare of the reserve, on
	// average. Each token beyond that raises the reserve by catchUpFactor.
	explainedShare = 0.8
	catchUpFactor  = 3
	// A surprise is answers of surpriseFactor times the usual length. So that long
	// answers can still be packed, each is at most mostSurpriseShare of KV memory.
	surpriseFactor    = 10
	mostSurpriseShare = 1.0 / 80
)

// memory predicts the KV memory that answers of unknown length will need. An
// engine that runs out evicts an answer, which is then late, so there are three guards:
//
//   - Every answer has a reserve, learned from the whole pool or else from this instance.
//   - If running answers are older than the reserve explains, it is raised for all of them.
//   - A change of lengths cannot show until answers fail to end. So those that no
//     later, finished answer vouches for must also fit if they are ten times longer.
type memory struct {
	reserveTokens float64
	// usualTokens is the mean length of the answers that have ended here, each weighted by its length.
	usualTokens float64
	// vouchers are the serials of the two latest requests to end at a usual
	// length, the earlier first. One alone could be a client that hung up.
	vouchers [2]uint64
}

func newMemory() memory { return memory{reserveTokens: UnlearnedTokens, usualTokens: UnlearnedTokens} }

// adopt prefers the whole pool's experience to this instance's own, while it is fresh.
func (m *memory) adopt(nowS float64, current plan.Held, pool fleet.Pool) {
	m.reserveTokens = ownMargin * m.usualTokens
	if !current.Stale(nowS) && current.Plan.Pools[pool].ReserveTokens > 0 {
		m.reserveTokens = float64(current.Plan.Pools[pool].ReserveTokens)
	}
}

func (m *memory) unusual(tokens float64) bool { return tokens > unusualFactor*m.usualTokens }

// warned reports whether the pool has seen longer answers than this instance has.
func (m *memory) warned() bool { return m.reserveTokens > warningFactor*m.usualTokens }

func (m *memory) finished(t *Ticket) {
	length := float64(t.generated())
	if length <= vouchingFactor*m.usualTokens && t.serial > m.vouchers[0] {
		m.vouchers = [2]uint64{min(t.serial, m.vouchers[1]), max(t.serial, m.vouchers[1])}
	}
	m.usualTokens += (length - m.usualTokens) * length / (length + learningAnswers*m.usualTokens)
}

// expectedTokens is the length to reserve, given the mean tokens so far of the running answers.
func (m *memory) expectedTokens(meanGenerated float64) float64 {
	return m.reserveTokens + catchUpFactor*max(0, meanGenerated-explainedShare*m.reserveTokens)
}

func (m *memory) surpriseTokens(kvTokens float64) float64 {
	return min(surpriseFactor*m.usualTokens, mostSurpriseShare*kvTokens)
}

func (m *memory) vouchedFor(t *Ticket) bool {
	return t.serial <= m.vouchers[0] && !m.unusual(float64(t.generated()))
}

// kvTokens is the memory that a request holds at its end, if answers have the given length.
func (t *Ticket) kvTokens(answerTokens float64) float64 {
	if grown := float64(t.generated()); grown > answerTokens {
		answerTokens = grown
	}
	if t.maxTokens > 0 && float64(t.maxTokens) < answerTokens {
		answerTokens = float64(t.maxTokens)
	}
	return float64(t.promptTokens) + answerTokens*float64(t.sequences)
}
