package attempt

import (
	"encoding/binary"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

// Every router hashes a conversation to the same gate, whose prefix.Directory says where its earlier turns were sent.
// A router asks there before it places a turn, and leaves an entry once it has.

// directoryChoices is how far down its ranking a conversation looks for a gate that is up.
const directoryChoices = 2

// locating is a request's dealings with its conversation's directory.
type locating struct {
	// directory is the zero Gate for a request that leaves no entry.
	directory reach.Gate
	lastSent  prefix.Found
	// entry is yet to be sent, and filed is the last that was made.
	entry, filed *prefix.Entry
	// chosen is set once it is decided whether to use the directory.
	chosen bool
	// salt is that of the request's last run.
	salt uint64
	// knownTokens is a guest's Forward.KnownTokens.
	knownTokens int
}

// locate reports whether the request must ask its directory before it is placed. It asks at most once.
func (r *Request) locate() bool {
	if r.chosen || len(r.Chain) == 0 {
		return false
	}
	r.chosen = true
	rt := r.router
	asks, tells := rt.Placer.Follows(r.Class, r.PromptTokens, r.Returning)
	if !tells {
		return false
	}
	for _, gate := range rt.Gates.Ranked(binary.BigEndian.AppendUint64(nil, r.Conversation), directoryChoices) {
		if !rt.Reach.IsDown(gate) {
			r.directory = gate
			break
		}
	}
	// An answer that is being recovered has no time to ask, and its context is on the engine that failed.
	if !asks || r.directory == (reach.Gate{}) || r.Accepted() {
		return false
	}
	waitS := rt.Reach.WaitS()
	if r.Class.FirstTokenS(r.PromptTokens) < 2*r.Class.FirstS { // its length has earned it little time, and a miss costs little
		waitS = rt.Reach.ShortestWaitS()
	}
	r.State, r.Gate, r.Wait = Locating, r.directory, reach.Wait{LeastS: waitS, MostS: waitS}
	return true
}

// Located takes the directory's reply, or the zero Found if none came in time.
func (r *Request) Located(nowS float64, found prefix.Found) {
	r.nowS, r.lastSent = nowS, found
	r.start(r.goal)
}

// enterPlace has the directory told of the instance that is to read the prompt of a committed request.
func (r *Request) enterPlace() {
	reader := prefix.Place{Gate: r.reader.Member.Name, Index: r.reader.Index}
	r.salt = r.candidate.Salt
	if r.directory != (reach.Gate{}) {
		r.entry = prefix.EntryOf(r.Conversation, r.Chain, reader)
		r.entry.Read, r.entry.Salt, r.filed = r.Proposal.Earlier.Read, r.salt, r.entry
	}
	r.forgetReader()
	if r.worker != nil { // its cache outlives the decoder, so a moved answer has only its own tokens to be read
		r.lastSent = prefix.Found{Place: reader, Tokens: prefix.Tokens(len(r.Chain))}
	}
}

// forgetReader is called when the instance that has the prompt cached is of no use to the request's next run.
func (r *Request) forgetReader() { r.lastSent = prefix.Found{} }

// TakeEntry returns an entry for the shell to send to a gate, or nil. Like Advanced, it touches only its own request.
func (r *Request) TakeEntry() (reach.Gate, *prefix.Entry) {
	entry := r.entry
	r.entry = nil
	return r.directory, entry
}

// A prompt under leastCountedTokens is not worth a second entry.
const leastCountedTokens = 2048

var tellsCounts = trial.On("COUNTS", true)

// Counted takes the engine's count of the prompt. The directory is told, so that any gate can size the next turn exactly.
func (r *Request) Counted(promptTokens int) {
	if tellsCounts && r.filed != nil && r.PromptTokens >= leastCountedTokens {
		counted := *r.filed
		counted.Read = prefix.Read{Tokens: prefix.Tokens(len(r.Chain)), Density: float32(promptTokens) / float32(r.PromptTokens)}
		r.entry = &counted
	}
}

// salted is the request's chain under a cache salt, so that a gate's picture of its cache follows the engine's.
func (r *Request) salted(salt uint64) prefix.Chain {
	if salt == 0 {
		return r.Chain
	}
	chain := slices.Clone(r.Chain)
	for at := range chain {
		chain[at] ^= salt
	}
	return chain
}
