package prefix

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

const (
	// A generation of marks is forgotten once the next is generationS old or has generationMarks, which take about 7 MB.
	generationS, generationMarks = 900.0, 100_000
	// An Entry may hold mostMarks, which is all that a chain of MostBlocks has, and names of mostNameBytes.
	mostMarks, mostNameBytes = 12, 256
)

// Place is an instance. Unlike a slot, it means the same under any leader.
type Place struct {
	Gate  string
	Index int
}

// Read is the start of a prompt that some engine is known to have read, because it gave a first token. A cache tier has no more than that.
type Read struct {
	// Tokens is the router's estimate, and the engine counted Density times as many.
	Tokens  int
	Density float32
	// Pool is the engine's. Another has a tokenizer and a cache of its own.
	Pool fleet.Pool
}

// CountedTokens is the engine's figure for Tokens.
func (r Read) CountedTokens() int { return int(float64(r.Density) * float64(r.Tokens)) }

// In returns the zero Read for any pool but its own.
func (r Read) In(pool fleet.Pool) Read {
	if r.Pool != pool {
		return Read{}
	}
	return r
}

// Entry tells a directory where a prompt has been sent, and a second one that it has been read. Neither gets a reply.
type Entry struct {
	Conversation uint64
	Marks        []uint64
	Blocks       int
	Place        Place
	// Read is that of the prompt's earlier turns, until the second entry has its own.
	Read Read `cbor:",omitzero"`
	// Salt is what the instance's gate adds to the prompt's cache salt.
	Salt uint64 `cbor:",omitempty"`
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
	// Read is how much of those some engine has read, under Salt.
	Read Read   `cbor:",omitzero"`
	Salt uint64 `cbor:",omitempty"`
	// Resalted is set by a router that has since drawn a new Salt, under which nothing has been read.
	Resalted bool `cbor:"-"`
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
	if len(entry.Marks) > mostMarks || len(entry.Place.Gate) > mostNameBytes || len(entry.Read.Pool) > mostNameBytes {
		return
	}
	if first := d.firstOf(entry); first != nil { // It keeps its time, or it would pass for later than a turn that came while it was read.
		first.read = entry.Read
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

// firstOf returns what the first entry filed, if this is the second.
func (d *Directory) firstOf(entry *Entry) *sending {
	if entry.Read.Tokens < Tokens(entry.Blocks) || len(entry.Marks) == 0 {
		return nil
	}
	sent, ok := d.byMark(entry.Marks[0] ^ entry.Conversation)
	if !ok || sent.blocks != entry.Blocks || sent.place != entry.Place || sent.salt != entry.Salt || sent.read.Tokens >= entry.Read.Tokens {
		return nil
	}
	return sent
}

func (d *Directory) byMark(mark uint64) (*sending, bool) {
	sent, ok := d.young[mark]
	if !ok {
		sent, ok = d.old[mark]
	}
	return sent, ok
}

// Find answers a query.
func (d *Directory) Find(nowS float64, query *Query) Found {
	sent, blocks := best(query.Chain, func(mark uint64) (*sending, bool) { return d.byMark(mark ^ query.Conversation) })
	if blocks == 0 {
		return Found{}
	}
	found := Found{Place: sent.place, Tokens: Tokens(blocks), AgeS: nowS - sent.atS, Read: sent.read, Salt: sent.salt}
	found.Read.Tokens = min(found.Read.Tokens, found.Tokens)
	return found
}
