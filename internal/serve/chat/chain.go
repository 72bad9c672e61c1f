package chat

import (
	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// splitFields keep equal messages from sharing an engine's cache: they choose the weights, salt it, or change the prompt's start.
var splitFields = []string{
	"model", "cache_salt", "extra_key", "chat_template", "chat_template_kwargs", "reasoning_effort", "tools", "functions", "documents",
}

// chainer hashes a prompt into a prefix.Chain as it is read. It counts bytes as the estimate of the prompt's length does.
type chainer struct {
	digest xxhash.Digest
	bytes  int
	chain  prefix.Chain
}

func newChainer(top Fields) *chainer {
	c := new(chainer)
	c.digest.Reset()
	for _, name := range splitFields {
		c.mark(top[name].Raw)
	}
	return c
}

// mark makes all later hashes depend on something that adds no length.
func (c *chainer) mark(text string) {
	_, _ = c.digest.WriteString(text) // a hash cannot fail
	_, _ = c.digest.WriteString("\x00")
}

// text adds some of the prompt.
func (c *chainer) text(text string) {
	for text != "" && len(c.chain) < prefix.MostBlocks {
		size := min(len(text), c.nextEnd()-c.bytes)
		_, _ = c.digest.WriteString(text[:size]) // a hash cannot fail
		text = text[size:]
		c.skip(size)
	}
}

// skip adds the length of something that has been marked.
func (c *chainer) skip(bytes int) {
	c.bytes += bytes
	for c.bytes >= c.nextEnd() && len(c.chain) < prefix.MostBlocks {
		// Blocks that end within one skip would otherwise have the same hash.
		c.mark("")
		c.chain = append(c.chain, c.digest.Sum64())
	}
}

func (c *chainer) nextEnd() int { return BytesPerToken * prefix.Tokens(len(c.chain)+1) }
