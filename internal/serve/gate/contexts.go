package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// contexts says where the conversations that hash to this gate were last sent.
type contexts struct {
	mu        sync.Mutex
	directory prefix.Directory
}

func (c *contexts) add(nowS float64, entry *prefix.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.directory.Add(nowS, entry)
}

func (c *contexts) find(nowS float64, query *prefix.Query) *prefix.Found {
	c.mu.Lock()
	defer c.mu.Unlock()
	return new(c.directory.Find(nowS, query))
}
