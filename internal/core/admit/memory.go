package admit

import "github.com/ebbgate/ebbgate/internal/core/plan"

const (
	// unlearnedReserveTokens stands in until a plan or a finished answer says more.
	unlearnedReserveTokens = 1024
	// reserveMargin is a reserve as a multiple of the mean final length of running answers.
	reserveMargin = 1.4
	// learningAnswers is how many finished answers it takes to move the reserve without a plan.
	learningAnswers = 30
	// ownGrowth: an answer that has outgrown the reserve is taken to grow by this factor.
	ownGrowth = 1.25
	// A surprise is answers of surpriseFactor times the reserve, which is about ten times their
	// mean. So that long answers can still be packed, one is at most mostSurpriseShare of KV memory.
	surpriseFactor    = 6
	mostSurpriseShare = 1.0 / 90
)

// memory predicts the KV memory that answers of unknown length will need. An
// engine that runs out evicts an answer, which is then late, so there are three guards:
//
//   - Every answer is reserved at a learned length, as if all would peak at once.
//   - If running answers are older than that length explains, it is raised for all of them.
//   - A change of lengths cannot show until answers fail to end. So those that no
//     later, finished answer vouches for must also fit if they are ten times longer.
type memory struct {
	reserveTokens float64
	// vouchers are the serials of the two latest requests to end at an ordinary
	// length, the earlier first. One alone could be a client that hung up.
	vouchers [2]uint64
}

// adopt prefers the whole pool's experience to this instance's own, while it is fresh.
func (m *memory) adopt(pool *plan.PoolPlan) {
	if pool.ReserveTokens > 0 {
		m.reserveTokens = float64(pool.ReserveTokens)
	}
}

func (m *memory) finished(t *Ticket) {
	length := float64(t.generated())
	if length <= 2*m.reserveTokens && t.serial > m.vouchers[0] {
		m.vouchers = [2]uint64{min(t.serial, m.vouchers[1]), max(t.serial, m.vouchers[1])}
	}
	// Weighted by length, since a long answer is running for longer.
	weight := length / (length + learningAnswers*m.reserveTokens/reserveMargin)
	m.reserveTokens += weight * (reserveMargin*length - m.reserveTokens)
}

// expectedTokens is the length to reserve, given the mean tokens so far of the
// running answers. In steady traffic an answer is on average half done.
func (m *memory) expectedTokens(meanGenerated float64) float64 {
	return m.reserveTokens + 2*max(0, 2*meanGenerated-m.reserveTokens)
}

func (m *memory) surpriseTokens(kvTokens float64) float64 {
	return min(surpriseFactor*m.reserveTokens, mostSurpriseShare*kvTokens)
}

func (m *memory) vouchedFor(t *Ticket) bool { return t.serial <= m.vouchers[0] }

// kvTokens is the memory that a request holds at its end, if answers have the given length.
func (t *Ticket) kvTokens(answerTokens float64) float64 {
	if grown := ownGrowth * float64(t.generated()); grown > answerTokens {
		answerTokens = grown
	}
	if t.maxTokens > 0 && float64(t.maxTokens) < answerTokens {
		answerTokens = float64(t.maxTokens)
	}
	return float64(t.promptTokens) + answerTokens*float64(t.sequences)
}
