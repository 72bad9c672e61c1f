package tier

import (
	"iter"
	"slices"
	"sort"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// memories is what every machine's host memory holds. It behaves exactly as a list of single blocks in order of use
// would, but a campus holds half a billion blocks, so it keeps pieces: consecutive blocks that were last used together.
//
// Using a context makes its first block the newest, and its last block the oldest of them. So a machine that holds a
// block also holds all the blocks before it, and pieces only ever lose blocks from their ends.
type memories struct {
	capacityBytes int64
	machines      []memory
	// pieces refer to each other by position, so that the collector need not read them. Position 0 is no piece.
	pieces pieceTable
	// spare heads the list, by newer, of the positions that hold no piece.
	spare pieceID
	// holders heads, for each span's name, the list of the pieces that start there, on any machine. The last written is first.
	holders map[uint64]pieceID
}

type memory struct {
	// named finds each piece by the name of its first block.
	named          map[uint64]pieceID
	oldest, newest pieceID
	bytes          int64
}

type pieceID int32

// pieceTable grows by pages, and never moves a piece. Real engines name blocks by hashes, so a site of agents has
// millions of pieces, and copying one slice of those would hold up every engine's lookups.
type pieceTable struct {
	pages []*[pagePieces]piece
	count pieceID
}

const pagePieces = 4096

func (t *pieceTable) at(id pieceID) *piece { return &t.pages[id/pagePieces][id%pagePieces] }

// grow adds an empty position.
func (t *pieceTable) grow() pieceID {
	if t.count%pagePieces == 0 {
		t.pages = append(t.pages, new([pagePieces]piece))
	}
	t.count++
	return t.count - 1
}

// piece with a blockBytes of 0 stands for blocks without names. Nobody can find those, but they push others out.
type piece struct {
	name              uint64
	bytes, blockBytes int64
	machine           int32
	older, newer      pieceID
	// These link the holders' list, which a piece is in if startsSpan.
	previousHolder, nextHolder pieceID
	startsSpan                 bool
	// The rest lets a machine's contexts be listed. A piece that starts a span follows the span parent, unless that has no blocks.
	pool         larkspur.Pool
	parentBlocks int32
	parentName   uint64
}

func (p *piece) parent() Span { return Span{Name: p.parentName, Blocks: int(p.parentBlocks)} }

func (p *piece) blocks() int { return int(p.bytes / p.blockBytes) }

// heldOf counts a machine's blocks of one span.
func (ms *memories) heldOf(machine int, s Span) (blocks int) {
	for blocks < s.Blocks {
		id, held := ms.machines[machine].named[s.Name+uint64(blocks)]
		if !held {
			break
		}
		blocks += ms.pieces.at(id).blocks()
	}
	return min(blocks, s.Blocks)
}

// held counts the leading blocks of a context that a machine has.
func (ms *memories) held(machine int, c *Context) int {
	spans := sort.Search(len(c.Spans), func(i int) bool { return ms.machines[machine].named[c.Spans[i].Name] == 0 })
	if spans == 0 {
		return 0
	}
	return c.blocksBefore(spans-1) + ms.heldOf(machine, c.Spans[spans-1])
}

// holdersOf yields the machines that have some of a span.
func (ms *memories) holdersOf(s Span) iter.Seq[int] {
	return func(yield func(int) bool) {
		for id := ms.holders[s.Name]; id != 0 && yield(int(ms.pieces.at(id).machine)); {
			id = ms.pieces.at(id).nextHolder
		}
	}
}

// use writes a context and so many nameless tokens after it, or makes new again whatever the machine has of it.
func (ms *memories) use(machine int, c *Context, namelessTokens int) {
	m, tokenBytes := &ms.machines[machine], physics.TokenBytes[c.Pool]
	if bytes := int64(namelessTokens) * tokenBytes; bytes > 0 && m.newest != 0 && ms.pieces.at(m.newest).blockBytes == 0 {
		ms.pieces.at(m.newest).bytes += bytes
		m.bytes += bytes
	} else if bytes > 0 {
		ms.add(piece{machine: int32(machine), bytes: bytes})
	}
	blockBytes := int64(c.BlockTokens) * tokenBytes
	for i, s := range slices.Backward(c.Spans) {
		p := piece{name: s.Name, machine: int32(machine), pool: c.Pool, bytes: int64(s.Blocks) * blockBytes, blockBytes: blockBytes, startsSpan: true}
		if i > 0 {
			p.parentName, p.parentBlocks = c.Spans[i-1].Name, int32(c.Spans[i-1].Blocks)
		}
		ms.takeOut(m, s)
		ms.add(p)
	}
	ms.shrink(m, ms.capacityBytes)
}

// takeOut removes a span's blocks. A piece that reaches past the span keeps the rest, and its place in the order of use.
func (ms *memories) takeOut(m *memory, s Span) {
	for done := 0; done < s.Blocks; {
		id, held := m.named[s.Name+uint64(done)]
		if !held {
			return
		}
		p := ms.pieces.at(id)
		covered := min(p.blocks(), s.Blocks-done)
		if done += covered; covered == p.blocks() {
			ms.remove(id)
			continue
		}
		ms.unname(id)
		p.name, p.bytes = p.name+uint64(covered), p.bytes-int64(covered)*p.blockBytes
		m.named[p.name], m.bytes = id, m.bytes-int64(covered)*p.blockBytes
	}
}

// shrink drops the least recently used blocks until the rest fit.
func (ms *memories) shrink(m *memory, toBytes int64) {
	for m.bytes > toBytes {
		p, overBytes := ms.pieces.at(m.oldest), m.bytes-toBytes
		if p.blockBytes > 0 {
			overBytes = (overBytes + p.blockBytes - 1) / p.blockBytes * p.blockBytes
		}
		if overBytes >= p.bytes {
			ms.remove(m.oldest)
		} else {
			p.bytes, m.bytes = p.bytes-overBytes, m.bytes-overBytes
		}
	}
}

// add makes a piece its machine's newest.
func (ms *memories) add(p piece) {
	m, id := &ms.machines[p.machine], ms.spare
	if id == 0 {
		id = ms.pieces.grow()
	} else {
		ms.spare = ms.pieces.at(id).newer
	}
	if p.startsSpan {
		if m.named == nil {
			m.named = map[uint64]pieceID{}
		}
		p.nextHolder = ms.holders[p.name]
		m.named[p.name], ms.holders[p.name], ms.pieces.at(p.nextHolder).previousHolder = id, id, id
	}
	*ms.pieces.at(id), m.bytes = p, m.bytes+p.bytes
	ms.join(m, m.newest, id)
	ms.join(m, id, 0)
}

// join makes two pieces neighbours in the order of use. 0 stands for either end.
func (ms *memories) join(m *memory, older, newer pieceID) {
	ms.pieces.at(older).newer, ms.pieces.at(newer).older = newer, older
	if older == 0 {
		m.oldest = newer
	}
	if newer == 0 {
		m.newest = older
	}
}

func (ms *memories) remove(id pieceID) {
	p := ms.pieces.at(id)
	m := &ms.machines[p.machine]
	if p.blockBytes > 0 {
		ms.unname(id)
	}
	ms.join(m, p.older, p.newer)
	m.bytes -= p.bytes
	p.newer, ms.spare = ms.spare, id
}

// unname makes a piece impossible to find, on its own machine and from others.
func (ms *memories) unname(id pieceID) {
	p := ms.pieces.at(id)
	delete(ms.machines[p.machine].named, p.name)
	if !p.startsSpan {
		return
	}
	p.startsSpan, ms.pieces.at(p.nextHolder).previousHolder = false, p.previousHolder
	switch {
	case p.previousHolder != 0:
		ms.pieces.at(p.previousHolder).nextHolder = p.nextHolder
	case p.nextHolder != 0:
		ms.holders[p.name] = p.nextHolder
	default:
		delete(ms.holders, p.name)
	}
}
