package attempt

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A registrar keeps a key's pointer, its seal, and a line on each request that may be reading its answer. The seal keeps the
// key to one answer. The lines spare other clients an error: a new run waits for those that still read the old one, or have more of its text.

const (
	// KeepS is how long a gate keeps a finished answer, and a registrar its seal. The key is then free.
	KeepS = 120.0
	// RememberS is how long a registrar keeps a memo after its last claim.
	RememberS = 180.0
	// A reader repeats its claim each pulseS, and is taken for dead after liveS. That of a private key holds nobody back, and takes reclaimS.
	pulseS, liveS = 1.0, 1.7
	reclaimS      = RememberS - KeepS
	freshS        = pulseS + 0.2
	// returnS is how long a run that would start afresh waits for a dead reader's client to come back with its text.
	returnS = 10.0
	// A seal that is asked for again is dated anew at most each redateS, since that waits for the disk.
	redateS = 1.0
	// maxReaders bounds a memo. Past it, the reader that was heard longest ago is forgotten.
	maxReaders = 32
)

// Memo is what a registrar keeps of one key. The zero value knows nothing.
type Memo struct {
	Pointer *Pointer
	seal    sealed
	readers []heardReader
	heardS  float64
	// It has heard readers since listensS. first is the key's first run, if it saw that begin.
	listensS float64
	first    *Pointer
}

// sealed is a Seal as a node keeps it. It lapses KeepS after atS.
type sealed struct {
	Seal
	atS float64
	set bool
}

// at returns the seal, or nil if there is none.
func (s *sealed) at(nowS float64) *Seal {
	if s == nil || !s.set || nowS > s.atS+KeepS {
		return nil
	}
	seal := s.Seal
	seal.AgeS = nowS - s.atS
	return &seal
}

// add takes a seal, unless it has one of another run that some client may still have.
func (s *sealed) add(nowS float64, seal Seal) {
	switch {
	case s.at(nowS) == nil, s.Run != seal.Run && seal.overrules(&s.Seal):
		*s = sealed{Seal: seal, atS: nowS - seal.AgeS, set: true}
	case s.Run != seal.Run:
		return
	case s.Try.Call != seal.Try.Call:
		s.Try = Try{}
	default:
		s.Try.Number = max(s.Try.Number, seal.Try.Number)
	}
	if !s.Upheld { // a client may get the end only now, however long ago a router first asked
		atS := nowS - seal.AgeS
		firstS := min(s.atS-s.WaitedS, atS-seal.WaitedS)
		if atS > s.atS+redateS || seal.Upheld {
			s.atS = max(s.atS, atS)
		}
		s.WaitedS = s.atS - firstS
	}
	s.Upheld, s.Revision = s.Upheld || seal.Upheld, min(s.Revision, seal.Revision)
	s.follow(&seal.Pointer)
}

// overrules reports whether another run's seal has lost to this one, or was had only by a try that this one's client has given up.
func (s *Seal) overrules(other *Seal) bool {
	return s.Try.replaces(other.Try) || s.Upheld && !other.Upheld && !other.Try.replaces(s.Try)
}

// follow takes note if the sealed answer has been passed on.
func (s *sealed) follow(run *Pointer) {
	if s.Run == run.Run && run.Moves > s.Moves {
		s.Pointer = *run
	}
}

// Empty reports whether there is nothing to keep.
func (m *Memo) Empty() bool { return m.Pointer == nil && !m.seal.set && len(m.readers) == 0 }

// Differs reports whether a memo's pointer or seal is not that of an earlier copy.
func (m *Memo) Differs(earlier *Memo) bool {
	return m.Pointer != earlier.Pointer || m.seal != earlier.seal
}

// Sealed reports whether the key has its answer.
func (m *Memo) Sealed(nowS float64) bool { return m.seal.at(nowS) != nil }

// free reports whether the memo is only of an answer whose seal has lapsed.
func (m *Memo) free(nowS float64) bool {
	return m.seal.set && !m.Sealed(nowS) && m.Pointer != nil && m.Pointer.Run == m.seal.Run
}

type heardReader struct {
	Reader
	// It was first heard at firstS, and last at heardS.
	firstS, heardS float64
}

// apply takes a claim, and reports whether a new run must wait.
func (m *Memo) apply(nowS float64, c *Claim) (wait bool) {
	if m.Pointer != nil && slices.Contains(c.Void, m.Pointer.Run) {
		m.Pointer = m.Pointer.Prior
	}
	if m.Empty() && c.Pointer == nil && c.LastTurn == 0 && (c.Reader.Events == 0 || c.Key.Private()) { // there is no answer to read
		return false
	}
	m.heardS = nowS
	if len(m.readers) == 0 {
		m.listensS = nowS
	}
	if !c.Key.Private() && !m.note(nowS, c.Reader) {
		return true
	}
	if (c.Verb == Close || c.Verb == Uphold) && c.SealAgeS <= KeepS {
		m.seal.add(nowS, Seal{Pointer: *c.Pointer, Try: c.Reader.Try, AgeS: c.SealAgeS, Upheld: c.Verb == Uphold, Revision: c.Membership.Revision})
	}
	again := c.Pointer != nil && m.Pointer != nil && c.Pointer.Run == m.Pointer.Run
	won := again && c.Pointer.Turn <= m.Pointer.Turn
	wait = c.Verb == Ask && !won && m.holdsBack(nowS, c)
	if c.Pointer != nil && !wait && !won && (m.Pointer == nil || again || slices.Contains(c.Replaces, m.Pointer.Run)) {
		m.Pointer = c.Pointer
		if c.Verb == Ask && c.Pointer.Turn == 1 {
			m.first = c.Pointer
		}
	}
	return wait
}

// fresh reports whether a claimant would take over from a run whose other readers have not had time to be heard.
func (m *Memo) fresh(nowS float64, c *Claim) bool {
	sawItBegin := m.first != nil && slices.Contains(c.Replaces, m.first.Run) && !slices.Contains(c.Void, m.first.Run)
	return c.LastTurn > 0 && c.Last != Spent && nowS < m.listensS+freshS && !sawItBegin
}

// note keeps what a reader says. It reports false for a claim that the reader's farewell has overtaken.
func (m *Memo) note(nowS float64, reader Reader) bool {
	at, firstS := slices.IndexFunc(m.readers, func(heard heardReader) bool { return heard.ID == reader.ID }), nowS
	switch {
	case at >= 0 && m.readers[at].Gone:
		return false
	case at >= 0:
		firstS = m.readers[at].firstS
		m.readers = slices.Delete(m.readers, at, at+1)
	case len(m.readers) == maxReaders:
		m.readers = slices.Delete(m.readers, 0, 1)
	}
	m.readers = append(m.readers, heardReader{reader, firstS, nowS})
	return true
}

// holdsBack reports whether a run from the claimant's text could differ from what another client has. The claimant has just been noted.
func (m *Memo) holdsBack(nowS float64, c *Claim) bool {
	if seal := m.seal.at(nowS); seal != nil && !c.Reader.Try.replaces(seal.Try) {
		return true
	}
	if c.Last == Spent { // the claimant has all that was written
		return false
	}
	return slices.ContainsFunc(m.readers, func(other heardReader) bool {
		if other.ID == c.Reader.ID || c.Reader.Try.replaces(other.Try) {
			return false
		}
		reading := !other.Gone && other.LeftTurn < c.LastTurn
		ahead := other.Events > c.Reader.Events
		patienceS := liveS
		// One that names another call, or was heard beside the claimant, is no earlier try of its client, and may be reading on beyond a split.
		beside := c.Patient && !other.Gone && (other.Try.differs(c.Reader.Try) || other.heardS >= m.readers[len(m.readers)-1].firstS)
		if beside || c.Reader.Events == 0 && (ahead || !c.Reader.Returning) {
			patienceS = returnS
		}
		return (reading || ahead) && nowS < other.heardS+patienceS
	})
}

// Registrar is what a gate knows beside its memos.
type Registrar struct {
	// It knows of the claims since sinceS, which is before its process's start if an earlier one left them on disk.
	startedS, sinceS float64
	// Memory has lost no seal that its processes gave.
	Memory plan.Memory
	Standing
	// ledS is when a leader last had a roster of that lineage.
	ledS float64
	// silenced is set once it vouches for no roster.
	silenced bool
	board    board
}

// Standing is what a registrar has been told of the site.
type Standing struct {
	// Membership is the latest that a router has named.
	Membership Membership
	// Sure is set once a router has named one that a leader had after the last gap in the gate's memory. It has then forgotten no later one.
	Sure      bool       `cbor:",omitempty"`
	Clearance *Clearance `cbor:",omitempty"`
	// Leaving is set once the gate may leave the roster by itself. Its next process must then count as new: no census
	// tells it of the new roster, so it could otherwise make a quorum for a router that has the old one.
	Leaving bool `cbor:",omitempty"`
}

// AfterGap is what holds of a standing that may be out of date.
func (s Standing) AfterGap() Standing { return Standing{Membership: s.Membership} }

// Edition is for the gate's reports.
func (s Standing) Edition() plan.Edition {
	return plan.Edition{Lineage: s.Membership.Numbering, Revision: s.Membership.Revision, Gates: s.Membership.Gates, Author: s.Membership.Author}
}

// NewRegistrar returns the registrar of a gate that starts at nowS.
func NewRegistrar(nowS float64) Registrar {
	return Registrar{startedS: nowS, sinceS: nowS, ledS: math.Inf(-1)}
}

// Succeed says that the memos have every seal that earlier processes gave since sinceS, and what those were last told.
func (h *Registrar) Succeed(sinceS float64, standing Standing) {
	h.sinceS, h.Standing = sinceS, standing
}

// StopVouching also binds the next process, until a leader's word reaches that.
func (h *Registrar) StopVouching() { h.Sure, h.silenced = false, true }

// Whole reports whether the registrar has had no gap in its memory for as long as a seal lasts.
func (h *Registrar) Whole(nowS float64) bool { return nowS > h.sinceS+KeepS }

// YoungMemory is its Memory, until that is Whole.
func (h *Registrar) YoungMemory(nowS float64) plan.Memory {
	if h.Whole(nowS) {
		return ""
	}
	return h.Memory
}

// Outdates reports whether the registrar knows of a later roster, with other gates. It then takes no claim or legacy. Otherwise a router
// that has missed a change could make a quorum which the others' do not meet, or leave a seal at a gate that they no longer ask.
// So it is with a roster that does not follow the one that it knows, until the leader has heard of that one.
func (h *Registrar) Outdates(membership Membership) bool {
	return membership.precedes(h.Membership) || membership.forks(h.Membership)
}

// follow takes note of a claim's roster, and reports whether it is recent enough for a vote.
func (h *Registrar) follow(nowS float64, claim *Claim) bool {
	named, ledS := claim.Membership, math.Inf(-1)
	if claim.LedAgeS > 0 {
		ledS = nowS - claim.LedAgeS
	}
	switch {
	case named.Numbering == h.Membership.Numbering:
		if h.Outdates(named) {
			return false
		}
		if named.Revision > h.Membership.Revision {
			named.Changed = max(named.Changed, h.Membership.Changed)
			h.Membership = named
		}
	case h.Membership == Membership{}, ledS > h.ledS: // the controllers have begun afresh
		h.Membership, h.Sure = named, false
	default:
		return false
	}
	h.ledS, h.Sure = max(h.ledS, ledS), h.Sure || ledS > h.startedS && !h.silenced
	return true
}

// abstains reports whether a claim rests on a leader's word from before the gate stopped or lost its memory.
// The leader may have counted the gate out since, and the site be going on without it.
func (h *Registrar) abstains(claim *Claim) bool {
	return !h.Sure && claim.LedAgeS > 0 && (claim.Verb == Ask || claim.Verb == Close) && !claim.Key.Private()
}

// Vote applies a claim to its key's memo. It returns nil if the gate abstains.
func (h *Registrar) Vote(nowS float64, memo *Memo, claim *Claim) *Claimed {
	if memo.free(nowS) { // a gate that has restarted since could not say that the run has expired
		*memo = Memo{}
	}
	if stale := claim.Membership != (Membership{}) && !h.follow(nowS, claim); stale || h.abstains(claim) {
		if claim.Verb != Count { // its client must still be waited for
			memo.apply(nowS, &Claim{Verb: Note, Key: claim.Key, Reader: claim.Reader})
		}
		if !stale {
			return nil
		}
		return &Claimed{Stale: true}
	}
	if claim.Clearance != nil && slices.Contains(claim.Clearance.Starts, h.startedS) {
		h.Clearance = claim.Clearance
	}
	var passes []Pass
	if claim.Verb == Count {
		for _, pass := range claim.Passes {
			h.board.post(nowS, pass)
		}
		passes = h.board.passes(nowS)
	}
	wait := claim.Verb != Count && memo.apply(nowS, claim)
	return &Claimed{
		Pointer: memo.Pointer, Seal: memo.seal.at(nowS), Wait: wait, Fresh: memo.fresh(nowS, claim),
		UpS: nowS - h.sinceS, StartedS: h.startedS, Memory: h.YoungMemory(nowS), Cleared: h.Clearance.clears(claim), Passes: passes,
		Latest: claim.Verb == Count && h.Sure && claim.Membership.Revision == h.Membership.Revision,
	}
}
