package acquire

import (
	"encoding/binary"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Every router hashes a conversation to the same gate, whose prefix.Directory says where its earlier turns were sent.
// A router asks there before it places a turn, and leaves an entry once it has.

// directoryChoices is how far down its ranking a conversation looks for a gate that is up.
const directoryChoices = 2

// directory is a request's dealings with its conversation's directory.
type directory struct {
	// chosen is set once it is decided whether to use the directory. tell.Gate stays zero if not.
	chosen bool
	ask    action.Locate
	// tell is due from a commit until the end of that step.
	tell action.TellDirectory
	due  bool
}

// Locate reports whether the request must ask its directory before it is placed, and sets the awaited action if so. It asks at most once.
func (s *Search) Locate() bool {
	j, d := s.job, &s.directory
	if d.chosen || len(j.Chain) == 0 {
		return false
	}
	d.chosen = true
	asks, tells := j.Site.Placer.Follows(j.Class, j.PromptTokens, j.Returning)
	if !tells {
		return false
	}
	for _, gate := range j.Site.Gates.Ranked(binary.BigEndian.AppendUint64(nil, j.Conversation), directoryChoices) {
		if !j.Site.Reach.IsDown(gate) {
			d.tell.Gate = gate
			break
		}
	}
	// An answer that is being recovered has no time to ask, and its context is on the engine that failed.
	if !asks || d.tell.Gate == (reach.Gate{}) || j.Accepted() {
		return false
	}
	waitS := j.Site.Reach.WaitS()
	if j.Class.FirstTokenS(j.PromptTokens) < 2*j.Class.FirstS { // its length has earned it little time, and a miss costs little
		waitS = j.Site.Reach.ShortestWaitS()
	}
	d.ask = action.Locate{Gate: d.tell.Gate, Wait: reach.Wait{LeastS: waitS, MostS: waitS}, Query: prefix.Query{Conversation: j.Conversation, Chain: j.Chain}}
	j.Awaited = &d.ask
	return true
}

// Located takes the directory's reply.
func (s *Search) Located(found prefix.Found) { s.job.Cached = found }

// notePlace has the directory told of the instance that is to read the prompt.
func (s *Search) notePlace() {
	j, d, reader := s.job, &s.directory, s.grant.Place
	if s.grant.Worker != nil {
		reader = &s.grant.Worker.Place
	}
	at := prefix.Place{Gate: reader.Member.Name, Index: reader.Index}
	if d.due = d.tell.Gate != (reach.Gate{}); d.due {
		d.tell.Entry = prefix.EntryOf(j.Conversation, j.Chain, at)
	}
	j.Cached = prefix.Found{}  // a next run would be needed only if that instance failed
	if s.grant.Worker != nil { // a worker's cache outlives the decoder, so a moved answer has only its own tokens to be read
		j.Cached = prefix.Found{Place: at, Tokens: prefix.Tokens(len(j.Chain))}
	}
}

// AppendNotices adds those of the present step.
func (s *Search) AppendNotices(actions []action.Action) []action.Action {
	actions = s.appendProposals(actions)
	if d := &s.directory; d.due {
		d.due = false
		return append(actions, &d.tell)
	}
	return actions
}
