package attempt

import "slices"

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
	s.Upheld = s.Upheld || seal.Upheld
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
		m.seal.add(nowS, Seal{Pointer: *c.Pointer, Try: c.Reader.Try, AgeS: c.SealAgeS, Upheld: c.Verb == Uphold})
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
		// One that was heard beside the claimant is no earlier try of its client, and may be reading on beyond a split.
		beside := c.Patient && !other.Gone && other.heardS >= m.readers[len(m.readers)-1].firstS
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
	Standing
	// namedS is when a router last named that Membership.
	namedS float64
}

// Standing is what a registrar has been told of the site.
type Standing struct {
	// Membership is the latest that a router has named.
	Membership Membership
	Clearance  *Clearance `cbor:",omitempty"`
	// Leaving is set once the gate may leave the roster by itself. Its next process must then count as new: no census
	// tells it of the new roster, so it could otherwise make a quorum for a router that has the old one.
	Leaving bool `cbor:",omitempty"`
}

// NewRegistrar returns the registrar of a gate that starts at nowS.
func NewRegistrar(nowS float64) Registrar { return Registrar{startedS: nowS, sinceS: nowS} }

// Succeed says that the memos have every seal that earlier processes gave since sinceS, and what those were last told.
func (h *Registrar) Succeed(sinceS float64, standing Standing) {
	h.sinceS, h.Standing, h.namedS = sinceS, standing, h.startedS
}

// Outdates reports whether the registrar knows of a later roster, with other gates. It then takes no claim or legacy. Otherwise a router
// that has missed a change could make a quorum which the others' do not meet, or leave a seal at a gate that they no longer ask.
func (h *Registrar) Outdates(nowS float64, membership Membership) bool {
	return membership.precedes(h.Membership) && nowS < h.namedS+RememberS
}

// Vote applies a claim to its key's memo.
func (h *Registrar) Vote(nowS float64, memo *Memo, claim *Claim) *Claimed {
	if claim.Membership != (Membership{}) {
		if h.Outdates(nowS, claim.Membership) {
			if claim.Verb != Count { // its client must still be waited for
				memo.apply(nowS, &Claim{Verb: Note, Key: claim.Key, Reader: claim.Reader})
			}
			return &Claimed{Stale: true}
		}
		h.Membership, h.namedS = claim.Membership, nowS
	}
	if claim.Clearance != nil && slices.Contains(claim.Clearance.Starts, h.startedS) {
		h.Clearance = claim.Clearance
	}
	wait := claim.Verb != Count && memo.apply(nowS, claim)
	return &Claimed{
		Pointer: memo.Pointer, Seal: memo.seal.at(nowS), Wait: wait, Fresh: memo.fresh(nowS, claim),
		UpS: nowS - h.sinceS, StartedS: h.startedS, Cleared: h.Clearance.clears(claim),
	}
}
