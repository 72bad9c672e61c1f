package acquire

import (
	"encoding/binary"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Every router hashes a conversation to the same gate, whose prefix.Directory says where its earlier turns were sent.
// A router asks there before it places a turn, and leaves an entry once it has. A second entry at the first token has the engine's
// count of the prompt. Any gate can then size the next turn exactly, and knows how much of it a cache tier may have.

// directoryChoices is how far down its ranking a conversation looks for a gate that is up.
const directoryChoices = 2

// A prompt under leastCountedTokens is not worth a second entry.
const leastCountedTokens = 2048

// directory is a request's dealings with its conversation's directory.
type directory struct {
	// chosen is set once it is decided whether to use the directory. tell.Gate stays zero if not.
	chosen bool
	ask    action.Locate
	// tell is due from a commit until the end of that step.
	tell action.TellDirectory
	due  bool
	// unreadIn is the pool of the last committed run, until that has read its prompt.
	unreadIn fleet.Pool
}

// Locate reports whether the request must ask its directory before it is placed, and sets the awaited action if so. It asks at most once.
func (s *Search) Locate() bool {
	j, d := s.job, &s.directory
	if d.chosen || len(j.Chain) == 0 {
		return false
	}
	d.chosen = true
	asks, tells := j.Site.Placer.Follows(j.NowS, j.Class, j.PromptTokens, j.Returning)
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
	d.unreadIn = reader.Member.Instances[reader.Index].Pool
	// A next run would be needed only if that instance failed, so it has no home. A tier may still have what has been read.
	j.Cached = prefix.Found{Read: j.Cached.Read.In(d.unreadIn), Salt: reader.Passage.Salt}
	if reader.Passage.Resalted {
		j.Cached.Read = prefix.Read{}
	}
	if s.grant.Worker != nil { // a worker's cache outlives the decoder, so a moved answer has only its own tokens to be read
		j.Cached.Place, j.Cached.Tokens = at, prefix.Tokens(len(j.Chain))
	}
	if d.due = d.tell.Gate != (reach.Gate{}); d.due {
		d.tell.Entry = prefix.EntryOf(j.Conversation, j.Chain, at)
		d.tell.Entry.Read, d.tell.Entry.Salt = j.Cached.Read, j.Cached.Salt
	}
}

// PromptRead takes the engine's count of the prompt, and returns the notice of it, if any. It touches nothing but its own request.
func (s *Search) PromptRead(countedTokens int) []action.Action {
	j, d := s.job, &s.directory
	if d.unreadIn == "" || d.tell.Entry == nil || countedTokens <= 0 || j.PromptTokens < leastCountedTokens {
		return nil
	}
	j.Cached.Read = prefix.Read{Tokens: prefix.Tokens(len(j.Chain)), Density: float32(countedTokens) / float32(j.PromptTokens), Pool: d.unreadIn}
	d.unreadIn = ""
	second := *d.tell.Entry // the first may still be on its way
	second.Read = j.Cached.Read
	return []action.Action{&action.TellDirectory{Gate: d.tell.Gate, Entry: &second}}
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
