package tier

import "github.com/ebbgate/ebbgate/internal/lab/larkspur"

// Context is the start of a request's text, as whole blocks.
type Context struct {
	// Pool keeps the two models' blocks apart, and gives their size.
	Pool        larkspur.Pool `json:"pool"`
	BlockTokens int           `json:"block_tokens"`
	Spans       []Span        `json:"spans"`
}

// Span is a stretch of blocks whose names count up by one from Name. Two blocks may have the same name only if all the
// text up to their ends is the same, cache salt included.
type Span struct {
	Name   uint64 `json:"n"`
	Blocks int    `json:"b"`
}

// NewContext folds blocks' names into spans. Any names will do, but the tier's memory and time grow with the number
// of spans. Virtual time numbers a conversation's blocks in order, so that a context of any length is one or two spans.
func NewContext(pool larkspur.Pool, names []uint64, blockTokens int) Context {
	const otherModel = 0x9e3779b97f4a7c15
	c := Context{Pool: pool, BlockTokens: blockTokens}
	for i, name := range names {
		if i > 0 && name == names[i-1]+1 {
			c.Spans[len(c.Spans)-1].Blocks++
		} else {
			c.Spans = append(c.Spans, Span{Name: name + uint64(pool)*otherModel, Blocks: 1})
		}
	}
	return c
}

func (c *Context) blocksBefore(span int) (blocks int) {
	for _, s := range c.Spans[:span] {
		blocks += s.Blocks
	}
	return blocks
}

// first returns the context's first blocks.
func (c Context) first(blocks int) Context {
	spans := c.Spans
	c.Spans = nil
	for _, s := range spans {
		if blocks > 0 {
			c.Spans = append(c.Spans, Span{Name: s.Name, Blocks: min(s.Blocks, blocks)})
		}
		blocks -= s.Blocks
	}
	return c
}
