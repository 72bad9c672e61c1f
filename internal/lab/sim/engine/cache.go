package engine

// prefixCache follows vLLM's: blocks that no request uses stay in whatever KV
// memory is free, and the least recently used go first. Unlike vLLM, running
// requests that share a prefix are each charged for it.
//
// Tokens that no name covers can never be found again, but they push others out
// all the same. One nameless piece stands for all those of a request.
//
// It behaves exactly as a list of single blocks would, but a campus's caches hold 150 million. So it keeps pieces: blocks that
// follow each other in a request, have names that count up by one, and were last used together. A block outlives those that
// follow it, so a piece only ever loses its end, and is found by its first name.
//
// Pieces refer to each other by position, so that the collector need not read them.
// pieces[0] is no piece. It closes the ring of idle ones, in which the next to go comes first.
type prefixCache struct {
	named      map[uint64]pieceID
	pieces     []piece
	idleTokens int
	// spare heads the list, by next, of the positions that hold no piece.
	spare pieceID
}

type pieceID int32

// piece is in the ring exactly while it has no users. A nameless one has blocks of one token.
type piece struct {
	name                uint64
	blocks, blockTokens int32
	previous, next      pieceID
	// parent has the blocks just before its own, for as long as it has users.
	parent   pieceID
	users    int16
	nameless bool
}

func (p *piece) tokens() int { return int(p.blocks) * int(p.blockTokens) }

// pins are the leading blocks that a request uses. The last piece's parents have the rest of them.
type pins struct {
	blocks int
	last   pieceID
}

// countingUp is the length of the stretch at the start of names that one piece could hold.
func countingUp(names []uint64) int {
	for i, name := range names {
		if name != names[0]+uint64(i) {
			return i
		}
	}
	return len(names)
}

// find returns the piece that names begin with and how many of them it has, or 0 and 0.
func (c *prefixCache) find(names []uint64) (id pieceID, blocks int) {
	if len(names) > 0 {
		id = c.named[names[0]]
	}
	if id == 0 {
		return 0, 0
	}
	return id, countingUp(names[:min(len(names), int(c.pieces[id].blocks))])
}

// lookUp pins the leading blocks that are cached, and returns their tokens.
func (c *prefixCache) lookUp(r *Request, tokens int) int {
	for names := r.wholeBlocks(tokens); ; {
		id, blocks := c.find(names[r.pinned.blocks:])
		if id == 0 {
			return r.pinned.blocks * r.BlockTokens
		}
		c.pin(r, c.head(id, int32(blocks)))
	}
}

// holds reports whether the request's first tokens are cached.
func (c *prefixCache) holds(r *Request, tokens int) bool {
	for names := r.wholeBlocks(tokens); len(names) > 0; {
		id, blocks := c.find(names)
		if id == 0 {
			return false
		}
		names = names[blocks:]
	}
	return true
}

// store adds and pins the blocks of the request's first tokens.
func (c *prefixCache) store(r *Request, tokens int) {
	for names := r.wholeBlocks(tokens); r.pinned.blocks < len(names); {
		left := names[r.pinned.blocks:]
		id, blocks := c.find(left)
		if id == 0 {
			blocks = countingUp(left)
			id = c.add(piece{name: left[0], blocks: int32(blocks), blockTokens: int32(r.BlockTokens)})
		}
		c.pin(r, c.head(id, int32(blocks)))
	}
}

// head returns a piece of just so many of another's first blocks, to be pinned at once.
// The rest keep their position, and so their place in the ring and in their users' pins.
func (c *prefixCache) head(id pieceID, blocks int32) pieceID {
	first := c.pieces[id]
	if first.blocks == blocks {
		return id
	}
	first.blocks = blocks
	if first.users == 0 {
		c.idleTokens -= first.tokens()
	}
	head := c.add(first)
	rest := &c.pieces[id]
	rest.name, rest.blocks, rest.parent = rest.name+uint64(blocks), rest.blocks-blocks, head
	c.named[rest.name] = id
	return head
}

// add makes a piece the newest in the ring, unless it has users.
func (c *prefixCache) add(p piece) pieceID {
	if c.named == nil {
		c.named, c.pieces = map[uint64]pieceID{}, make([]piece, 1)
	}
	id := c.spare
	if id == 0 {
		id, c.pieces = pieceID(len(c.pieces)), append(c.pieces, p)
	} else {
		c.spare, c.pieces[id] = c.pieces[id].next, p
	}
	if !p.nameless {
		c.named[p.name] = id
	}
	if p.users == 0 {
		c.enterIdle(id)
	}
	return id
}

func (c *prefixCache) remove(id pieceID) {
	p := &c.pieces[id]
	c.leaveIdle(id)
	if !p.nameless {
		delete(c.named, p.name)
	}
	p.next, c.spare = c.spare, id
}

func (c *prefixCache) pin(r *Request, id pieceID) {
	p := &c.pieces[id]
	if p.users == 0 {
		c.leaveIdle(id)
		p.parent = r.pinned.last
	}
	p.users++
	r.pinned = pins{r.pinned.blocks + int(p.blocks), id}
}

// release leaves the tokens that a request has computed in the cache. It unpins from the end, so that a prefix outlives what follows it.
func (c *prefixCache) release(r *Request, computedTokens int) {
	rest := computedTokens - r.pinned.blocks*r.BlockTokens
	if r.BlockTokens > 0 && rest >= r.BlockTokens {
		c.addNameless(int32(rest - rest%r.BlockTokens))
	}
	var freed pieceID
	for id := r.pinned.last; id != 0; id = c.pieces[id].parent {
		p := &c.pieces[id]
		if p.users--; p.users > 0 {
			continue
		}
		if after := &c.pieces[freed]; freed != 0 && after.name == p.name+uint64(p.blocks) { // or else each turn would leave a piece
			p.blocks += after.blocks
			c.remove(freed)
		}
		c.enterIdle(id)
		freed = id
	}
	r.pinned = pins{}
}

// addNameless joins the tokens to the newest idle piece, if that is nameless too, since nothing could tell the two apart.
func (c *prefixCache) addNameless(tokens int32) {
	if c.idleTokens > 0 {
		if newest := &c.pieces[c.pieces[0].previous]; newest.nameless {
			newest.blocks += tokens
			c.idleTokens += int(tokens)
			return
		}
	}
	c.add(piece{nameless: true, blocks: tokens, blockTokens: 1})
}

func (c *prefixCache) shrinkTo(freeTokens int) {
	for c.idleTokens > max(freeTokens, 0) {
		id := c.pieces[0].next
		p := &c.pieces[id]
		overBlocks := (c.idleTokens - max(freeTokens, 0) + int(p.blockTokens) - 1) / int(p.blockTokens)
		if overBlocks >= int(p.blocks) {
			c.remove(id)
			continue
		}
		p.blocks -= int32(overBlocks)
		c.idleTokens -= overBlocks * int(p.blockTokens)
	}
}

func (c *prefixCache) enterIdle(id pieceID) {
	p, newest := &c.pieces[id], c.pieces[0].previous
	p.previous, p.next = newest, 0
	c.pieces[newest].next, c.pieces[0].previous = id, id
	c.idleTokens += p.tokens()
}

func (c *prefixCache) leaveIdle(id pieceID) {
	p := &c.pieces[id]
	c.pieces[p.previous].next, c.pieces[p.next].previous = p.next, p.previous
	c.idleTokens -= p.tokens()
}

func (r *Request) wholeBlocks(tokens int) []uint64 {
	if r.BlockTokens <= 0 {
		return nil
	}
	return r.Blocks[:min(len(r.Blocks), tokens/r.BlockTokens)]
}
