package attempt

import "slices"

// A registrar keeps a key's pointer, and a line on each request that may be reading its answer. It lets a new run replace
// the pointer only if that run can serve them all: the others have stopped reading the old one, and none has more of its text.

const (
	// ReclaimS is how often a router repeats the claim of an answer that is still running.
	ReclaimS = 60.0
	// RememberS is how long a registrar keeps a memo after its last claim.
	RememberS = 180.0
	// readerS is how long a new run waits for a reader that says nothing. One whose router works speaks within the recovery gap.
	readerS = 10.0
	// maxReaders bounds a memo. Past it, the reader that came first is forgotten.
	maxReaders = 32
	// missedS is the shortest pause in which a router may have given up on a registrar. The awake clock loses all but 0.1 s of one.
	missedS = 0.02
	// newcomerS is how long routers may go on passing over a gate that has just started.
	newcomerS = 3.0
)

// Memo is what a registrar keeps of one key. The zero value knows nothing.
type Memo struct {
	Pointer *Pointer
	readers []heardReader
	// shared is set once a second client has sent the key, and served once any has had a whole answer.
	shared, served bool
}

// Empty reports whether there is nothing to keep.
func (m *Memo) Empty() bool { return m.Pointer == nil && len(m.readers) == 0 }

type heardReader struct {
	Reader
	// heardS is when it last spoke, and awaitedS when a new run first waited for it since, or 0.
	heardS, awaitedS float64
	// resumed is set if it came with text, which an earlier reader must have given its client.
	resumed bool
}

// apply takes a claim, and reports whether a new run must wait.
func (m *Memo) apply(nowS float64, c *Claim) (wait bool) {
	if m.Pointer == nil && c.Pointer == nil && !c.Reader.Shared && c.LastTurn == 0 { // there is no answer to read
		return false
	}
	m.note(nowS, c.Reader)
	again := c.Pointer != nil && m.Pointer != nil && c.Pointer.Run == m.Pointer.Run
	won := again && c.Pointer.Turn <= m.Pointer.Turn
	wait = !won && m.holdsBack(nowS, c)
	if c.Pointer != nil && !wait && (m.Pointer == nil || again || slices.Contains(c.Replaces, m.Pointer.Run)) {
		m.Pointer = c.Pointer
	}
	return wait
}

func (m *Memo) note(nowS float64, reader Reader) {
	at := slices.IndexFunc(m.readers, func(heard heardReader) bool { return heard.ID == reader.ID })
	if at < 0 {
		m.shared = m.shared || !reader.Returning && !reader.Gone && (m.served || len(m.readers) > 0)
		if len(m.readers) == maxReaders {
			m.readers = slices.Delete(m.readers, 0, 1)
		}
		at, m.readers = len(m.readers), append(m.readers, heardReader{resumed: reader.Returning && reader.Events > 0})
	} else if m.readers[at].Gone { // a claim that its farewell has overtaken
		return
	}
	m.readers[at] = heardReader{Reader: reader, heardS: nowS, resumed: m.readers[at].resumed}
	if reader.Gone {
		m.readers[at].awaitedS = nowS // its client may be back soon, with its text
	}
	m.shared, m.served = m.shared || reader.Shared, m.served || reader.Served
}

// holdsBack reports whether a run from the claimant's text could differ from what another client has.
// Unless the key is shared, the other readers are earlier tries of the claimant's own client.
func (m *Memo) holdsBack(nowS float64, c *Claim) (wait bool) {
	if c.Last == Spent { // the claimant has all that was written
		return false
	}
	awaited := 0
	for at := range m.readers {
		other := &m.readers[at]
		if other.ID == c.Reader.ID || other.Served || other.stale(nowS) {
			continue
		}
		reading := m.shared && !other.Gone && other.LeftTurn < c.LastTurn
		ahead := other.Events > c.Reader.Events && (m.shared || c.Reader.Events == 0)
		if !reading && !ahead {
			continue
		}
		if other.awaitedS == 0 {
			other.awaitedS = nowS
		}
		due := nowS < other.awaitedS+readerS
		wait = wait || ahead && due
		if reading && (due || c.Last == Silent) {
			awaited++
		}
	}
	return wait || awaited > m.abandoned(nowS, c.LastTurn) || m.shared && m.served && c.Last == Silent
}

func (r *heardReader) stale(nowS float64) bool { return nowS > r.heardS+ReclaimS+goneS }

// abandoned counts the readers of a turn that will never speak, since their clients have come back through others.
// A registrar cannot tell which they are. So any that has ended is taken to be one of them.
func (m *Memo) abandoned(nowS float64, turn int) (count int) {
	for at := range m.readers {
		reader := &m.readers[at]
		if reader.resumed && reader.LeftTurn >= turn && !reader.Gone {
			count++
		}
		if reader.Gone && !reader.Served || reader.stale(nowS) {
			count--
		}
	}
	return max(count, 0)
}

// Registrar is what a gate knows of the gaps in its own memory of keys.
type Registrar struct {
	startedS float64
	// asleepS is how far the awake clock was behind at the last look. Until awayS, the gate may have been passed over lately.
	asleepS, awayS float64
}

// NewRegistrar returns the registrar of a gate that starts at nowS. awakeS is its awake clock.
func NewRegistrar(nowS, awakeS float64) Registrar {
	return Registrar{startedS: nowS, asleepS: nowS - awakeS, awayS: nowS + newcomerS}
}

// Notice looks for a pause. It is due before each Vote, and often enough that small delays do not add up to one.
func (h *Registrar) Notice(nowS, awakeS float64) {
	asleepS := nowS - awakeS
	if asleepS > h.asleepS+missedS {
		h.awayS = nowS + RememberS
	}
	h.asleepS = asleepS
}

// Vote applies a claim to its key's memo.
func (h *Registrar) Vote(nowS float64, memo *Memo, claim *Claim) *Claimed {
	wait := memo.apply(nowS, claim)
	vote := &Claimed{Pointer: memo.Pointer, Wait: wait, Shared: memo.shared, Away: nowS < h.awayS}
	if upS := nowS - h.startedS; upS < RememberS {
		vote.Unsure, vote.UpS = true, upS
	}
	return vote
}
