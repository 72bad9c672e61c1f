package router

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// locate asks the conversation's directory where the prompt was last sent. No reply is the same as nowhere.
func (c *call) locate(a *action.Locate) event.Event {
	var found prefix.Found
	stream, err := c.rt.ask(c.ctx, a.Gate, a.Wait, &a.Query, &found)
	if err == nil {
		stream.Close()
	} else {
		found = prefix.Found{}
	}
	return event.Located{Found: found}
}
