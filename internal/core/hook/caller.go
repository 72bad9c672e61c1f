package hook

import (
	"fmt"
	"math"
)

// Caller numbers one leader's calls, and checks the replies. Its shell has at most one call under way.
type Caller struct {
	version Version
	// seenS is the hook's time in the last reply, and askedAtS is the leader's own at that call.
	seenS, askedAtS, lastCallS float64
}

// NewCaller returns the Caller of a leader. serial must be above that of any call that was made in the same term.
func NewCaller(epoch, term, serial uint64) *Caller {
	return &Caller{version: Version{epoch, term, serial}, askedAtS: math.Inf(-1)}
}

// Call returns the next call. That has no orders unless a recent reply can be quoted, and they must then be given again.
func (c *Caller) Call(nowS float64, orders []Order) Call {
	c.version.Serial++
	c.lastCallS = nowS
	if nowS-c.askedAtS > FreshS/2 {
		return Call{Version: c.version}
	}
	return Call{Version: c.version, SeenS: c.seenS, Orders: orders}
}

// Heard takes the reply to the last call. After an error nothing in the reply may be believed, and the call's orders may or
// may not have been taken.
func (c *Caller) Heard(reply Reply) error {
	if reply.Version != c.version {
		return fmt.Errorf("the reply is to the call %v, and not to %v", reply.Version, c.version)
	}
	named := make(map[string]bool, len(reply.Machines))
	for _, r := range reply.Machines {
		switch {
		case r.Power != On && r.Power != Stopping && r.Power != Off && r.Power != Starting:
			return fmt.Errorf("power is %.20q for %.80q, but must be on, stopping, off or starting", r.Power, r.Machine)
		case named[r.Machine]:
			return fmt.Errorf("the reply has %.80q twice", r.Machine)
		}
		named[r.Machine] = true
	}
	c.seenS, c.askedAtS = reply.ClockS, c.lastCallS
	return nil
}

// Failed notes that the last call has had no good reply. The next one only reads, in case the hook's clock has been set.
func (c *Caller) Failed() { c.askedAtS = math.Inf(-1) }
