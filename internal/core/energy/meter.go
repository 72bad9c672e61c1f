// Package energy shares out what one instance's accelerators use. It decides nothing, and docs/energy.md states its rule:
//
//   - Idle power is nobody's, even while the instance is busy.
//   - Above idle, the time spent reading a prompt is that request's alone.
//   - The rest of the time is shared equally among the sequences that are running.
//
// Power comes from the profile, scaled to what the accelerators' sensors read. They are a second or more behind, so
// sharing out their readings directly would give each request's energy to whoever ran next.
package energy

import (
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Meter is one instance's. Times must not go back.
type Meter struct {
	profile *model.Profile
	atS     float64
	// sequences are those of the running shares, and foreign those that came around the gate.
	sequences, foreign int
	// readUntilS is when the prompts that have been charged should have been read. Until then no time is shared.
	readUntilS float64
	// eachJ is what a sequence would have been charged if it had always run.
	eachJ float64
	// busySinceS and emptiedS are when it last got work after having none, and last lost all of it. The second is 0 until then.
	busySinceS, emptiedS float64
	// idleJ and foreignJ have yet to be taken.
	idleJ, foreignJ float64
	sensor          sensor
}

// Share is one run's part. Its owner may go on taking from it after it has ended.
type Share struct {
	// sequences is 0 once it has ended.
	sequences int
	// owedJ has yet to be taken, beside what eachJ has grown by since seenJ.
	owedJ, seenJ float64
	// promptS is the prompt work that it has been charged for, at promptW, and at most mostS once its first token has shown a bound.
	// That work holds up the other sequences for stall of its time, which should be over at readByS.
	promptS, promptW, mostS, stall, readByS float64
	beganS                                  float64
}

// NewMeter returns the meter of an idle instance. It follows changes to the profile.
func NewMeter(nowS float64, profile *model.Profile) *Meter {
	return &Meter{profile: profile, atS: nowS}
}

func (m *Meter) running() int { return m.sequences + m.foreign }

// decodeW is the power above idle of an instance that is busy, and reads no prompt.
func (m *Meter) decodeW() float64 {
	return max(m.sensor.busyGain()*m.profile.DecodeW(float64(m.running()))-m.sensor.idleGain()*m.profile.IdleW, 0)
}

func (m *Meter) advance(nowS float64) {
	elapsedS := nowS - m.atS
	if elapsedS <= 0 {
		return
	}
	idleJ := m.profile.IdleW * elapsedS
	if m.running() > 0 {
		m.share(elapsedS - numeric.Clamp(m.readUntilS-m.atS, 0, elapsedS))
		m.sensor.expectedJ += m.profile.DecodeW(float64(m.running())) * elapsedS
	} else {
		if m.emptiedS > 0 {
			idleJ += m.profile.LingerW * numeric.Clamp(m.emptiedS+m.profile.LingerS-m.atS, 0, elapsedS)
		}
		m.sensor.expectedJ += idleJ
	}
	m.idleJ += m.sensor.idleGain() * idleJ
	m.atS = nowS
}

// share charges the running sequences for so much time, which is negative if it was a prompt's after all.
func (m *Meter) share(forS float64) {
	if m.running() > 0 {
		eachJ := forS * m.decodeW() / float64(m.running())
		m.eachJ, m.foreignJ = m.eachJ+eachJ, m.foreignJ+eachJ*float64(m.foreign)
	}
}

func (m *Meter) setRunning(sequences, foreign int) {
	before := m.running()
	switch m.sequences, m.foreign = sequences, foreign; {
	case before == 0 && m.running() > 0:
		m.busySinceS = m.atS
	case before > 0 && m.running() == 0:
		m.emptiedS, m.readUntilS = m.atS, 0
	}
}

// Begin charges a run for the promptS that its prompt is expected to take. stall is 1, unless other ranks read prompts meanwhile.
func (m *Meter) Begin(nowS float64, sequences int, promptS, stall float64) *Share {
	m.advance(nowS)
	m.setRunning(m.sequences+sequences, m.foreign)
	m.readUntilS = max(m.readUntilS, m.atS) + stall*promptS
	s := &Share{sequences: sequences, seenJ: m.eachJ, stall: stall, readByS: m.readUntilS, beganS: m.atS}
	s.promptW = m.sensor.busyGain()*m.profile.PromptW(float64(m.running())) + stall*m.decodeW()
	m.charge(s, promptS)
	return s
}

func (m *Meter) charge(s *Share, promptS float64) {
	s.owedJ += (promptS - s.promptS) * s.promptW
	m.sensor.expectedJ += (promptS - s.promptS) * m.profile.PromptW(float64(m.running()))
	s.promptS = promptS
}

// Correct takes a better figure for the time of a run's prompt.
func (m *Meter) Correct(nowS float64, s *Share, promptS float64) {
	if s.sequences == 0 {
		return
	}
	m.advance(nowS)
	if s.mostS > 0 {
		promptS = min(promptS, s.mostS)
	}
	freedS := s.stall * (s.promptS - promptS)
	aheadS := numeric.Clamp(freedS, 0, m.unreadS(s))
	m.readUntilS, s.readByS = m.readUntilS-aheadS, s.readByS-aheadS
	m.share(freedS - aheadS)
	m.charge(s, promptS)
}

// unreadS is the time for which a prompt should still hold up the others.
func (m *Meter) unreadS(s *Share) float64 {
	return numeric.Clamp(min(s.readByS, m.readUntilS)-m.atS, 0, s.stall*s.promptS)
}

// Read says that a run's prompt has been read, so that it can have taken no longer than this.
func (m *Meter) Read(nowS float64, s *Share) {
	s.mostS = nowS - s.beganS
	m.Correct(nowS, s, s.promptS)
}

// End stops a run's share. If it has had no token, it is not charged for what should be left of its prompt.
func (m *Meter) End(nowS float64, s *Share) {
	m.advance(nowS)
	if s.mostS == 0 {
		m.Correct(nowS, s, s.promptS-numeric.Ratio(m.unreadS(s), s.stall))
	}
	s.owedJ = m.Take(nowS, s)
	m.setRunning(m.sequences-s.sequences, m.foreign)
	s.sequences = 0
}

// Take returns a run's energy since the last call. That is negative if a correction has outweighed the rest.
func (m *Meter) Take(nowS float64, s *Share) (joules float64) {
	m.advance(nowS)
	joules = s.owedJ + float64(s.sequences)*(m.eachJ-s.seenJ)
	s.owedJ, s.seenJ = 0, m.eachJ
	return joules
}

// TakeRest returns the energy that is no run's, since the last call.
func (m *Meter) TakeRest(nowS float64) (idleJ, foreignJ float64) {
	m.advance(nowS)
	idleJ, foreignJ = m.idleJ, max(m.foreignJ, 0)
	m.idleJ, m.foreignJ = 0, m.foreignJ-foreignJ
	return idleJ, foreignJ
}

// Observe takes the sensors' reading, or 0 if there is none, and the count of requests that have come around the gate.
func (m *Meter) Observe(nowS, measuredW float64, foreign int) {
	m.advance(nowS)
	levelW, settledS := m.profile.DecodeW(float64(m.running())), m.busySinceS
	if m.running() == 0 {
		levelW, settledS = m.profile.IdleW, m.emptiedS+m.profile.LingerS
	}
	m.sensor.observe(nowS, measuredW, levelW, m.running() > 0, nowS > settledS+sensorLagS)
	m.setRunning(m.sequences, foreign)
}
