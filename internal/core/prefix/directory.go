package prefix

import "slices"

const (
	// A generation of marks is forgotten once the next is generationS old or has generationMarks, which take about 7 MB.
	generationS, generationMarks = 900.0, 100_000
	// An Entry may hold mostMarks, which is all that a chain of MostBlocks has, and a gate's name of mostNameBytes.
	mostMarks, mostNameBytes = 12, 256
)

// Place is an instance. Unlike a slot, it means the same under any leader.
type Place struct {
	Gate  string
	Index int
}

// Entry tells a directory where a prompt has been sent. It gets no reply.
type Entry struct {
	Conversation uint64
	Marks        []uint64
	Blocks       int
	Place        Place
	Read         Read   `cbor:",omitzero"`
	Salt         uint64 `cbor:",omitempty"`
}

// Read is the start of a prompt that some engine is known to have read, because it gave a first token. A tier has no more than that.
type Read struct {
	// Tokens is the router's estimate, and the engine counted Density times as many.
	Tokens  int
	Density float32
}

// EntryOf returns the entry for a prompt.
func EntryOf(conversation uint64, chain Chain, place Place) *Entry {
	return &Entry{Conversation: conversation, Marks: slices.Collect(chain.marks()), Blocks: len(chain), Place: place}
}

// Query asks a directory which instance was last sent the most of a prompt.
type Query struct {
	Conversation uint64
	Chain        Chain
}

// Found answers a Query. Tokens is 0 if nothing was.
type Found struct {
	Place Place
	// Tokens is how much of the prompt was sent there, AgeS ago.
	Tokens int
	AgeS   float64
	Read   Read   `cbor:",omitzero"`
	Salt   uint64 `cbor:",omitempty"`
}

// Directory is one gate's share of the site's entries: those of the conversations that hash to it. Its zero value is empty.
// A prompt matches only within its conversation, or each new session would follow the last that had the same system prompt.
type Directory struct {
	young, old map[uint64]*sending
	bornS      float64
}

type sending struct {
	filed
	place Place
	read  Read
	salt  uint64
}

// Add files an entry, over any earlier one for the same prefixes.
func (d *Directory) Add(nowS float64, entry *Entry) {
	if len(entry.Marks) > mostMarks || len(entry.Place.Gate) > mostNameBytes {
		return
	}
	if d.young == nil || nowS-d.bornS > generationS || len(d.young) >= generationMarks {
		d.young, d.old, d.bornS = map[uint64]*sending{}, d.young, nowS
	}
	sent := &sending{filed{entry.Blocks, nowS}, entry.Place, entry.Read, entry.Salt}
	for _, mark := range entry.Marks {
		d.young[mark^entry.Conversation] = sent
	}
}

// Find answers a query.
func (d *Directory) Find(nowS float64, query *Query) Found {
	sent, blocks := best(query.Chain, func(mark uint64) (*sending, bool) {
		sent, ok := d.young[mark^query.Conversation]
		if !ok {
			sent, ok = d.old[mark^query.Conversation]
		}
		return sent, ok
	})
	if blocks == 0 {
		return Found{}
	}
	return Found{Place: sent.place, Tokens: Tokens(blocks), AgeS: nowS - sent.atS, Read: Read{min(sent.read.Tokens, Tokens(blocks)), sent.read.Density}, Salt: sent.salt}
}
