package router

import "github.com/ebbgate/ebbgate/internal/core/prefix"

// locate asks the conversation's directory where the prompt was last sent. No reply is the same as nowhere.
func (c *call) locate() func(nowS float64) {
	var found prefix.Found
	stream, err := c.rt.ask(c.ctx, c.Gate, c.Wait, &prefix.Query{Conversation: c.Conversation, Chain: c.Chain}, &found)
	if err == nil {
		stream.Close()
	} else {
		found = prefix.Found{}
	}
	return func(nowS float64) { c.Located(nowS, found) }
}

// sendEntry tells that directory where the prompt has gone, if an entry is due. The answer does not wait for it.
func (c *call) sendEntry() {
	gate, entry := c.TakeEntry()
	if entry != nil {
		c.rt.tell(gate, entry)
	}
}
