package gatelink

import "github.com/ebbgate/ebbgate/internal/core/plan"

// Asker is the router at the other end of a stream. It keeps only the link in memory.
type Asker struct{ link *link }

// Asker is for a gate's end of a stream.
func (s *Stream) Asker() Asker { return Asker{s.link} }

// Notice tells the router that one of the gate's instances has room. It never waits. The router must have asked for notices in a
// proposal on this link: one of release 0.7.0 would take the frame for a breach of the protocol.
func (a Asker) Notice(index int, tokens plan.Rough) {
	a.link.send(opNotice, uint32(index), int(tokens), nil)
}
