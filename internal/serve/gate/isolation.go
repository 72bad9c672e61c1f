package gate

import (
	"context"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// markedSuffix ends the revision of an engine whose prompts are marked. The model reads the mark, so an answer must not move
// between an engine that adds one and an engine that does not.
const markedSuffix = "+marked"

// proveIsolation finds how the engine's senders can be kept apart, and reports whether that is now known.
func (in *instance) proveIsolation(ctx context.Context, proof *upstream.IsolationProof) bool {
	in.mu.Lock()
	shape := upstream.Shape{
		ContextTokens: in.profile.ContextTokens, Ranks: max(in.group.ranks, in.profile.Ranks),
		NamesRanks: in.group.named && in.group.askedRanks > 1,
	}
	in.mu.Unlock()
	err := proof.Try(ctx, shape)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.symptoms.isolationErr = err
	return err == nil
}

// noteMarks follows the engine's last proof. The caller holds mu, and then names the revision.
func (in *instance) noteMarks() {
	if found := in.engine.Isolations(); found != nil {
		in.marks = found[chat.Chat].Method == upstream.ByMark
	}
}

// awaitsIsolation reports whether a client's call would have to wait for a proof, or for the revision that goes with it. The caller holds mu.
func (in *instance) awaitsIsolation() bool {
	found := in.engine.Isolations()
	return found == nil || in.marks != (found[chat.Chat].Method == upstream.ByMark)
}

// parse returns a committed request as its engine must get it.
func (r *run) parse(commit *gatelink.Commit) (request *chat.Request, rejection *chat.Error) {
	if r.marked = r.marked && commit.Endpoint == chat.Chat; r.marked {
		request, rejection = chat.Chat.ParseAgain(upstream.WithMark(commit.Body, commit.Namespace), nil)
	} else {
		request, rejection = commit.Endpoint.ParseAgain(commit.Body, commit.Summary)
	}
	if rejection == nil {
		request.ScopeNames(commit.Namespace)
	}
	return request, rejection
}

// usableTokenizer proves nothing if the run's answer could not go on from token ids, which takes a completion.
func (r *run) usableTokenizer(proved chat.Tokenizer) chat.Tokenizer {
	if found := r.in.engine.Isolations(); found != nil && !r.marked && found[chat.Completions].Method == upstream.Closed {
		return chat.Tokenizer{}
	}
	return proved
}

// isolationProblems each finish a sentence about the engine. The caller holds mu.
func (in *instance) isolationProblems() (problems []string) {
	found := in.engine.Isolations()
	if err := in.symptoms.isolationErr; found == nil && err != nil {
		return []string{"gets no prompts until its gate has tried whether its cache keeps API keys apart, which has failed so far: " + err.Error()}
	}
	const doubt = "its cache is not seen to keep two values of cache_salt apart"
	remedy := in.engine.IsolationRemedy()
	for _, api := range upstream.APIs {
		switch isolation, known := found[api]; {
		case !known || isolation.Rejection != nil:
		case isolation.Method == upstream.ByMark:
			problems = append(problems, fmt.Sprintf("gets each chat prompt with a line added that marks its API key, since %s: %s", doubt, remedy))
		case isolation.Method == upstream.AsMessages:
			problems = append(problems, "gets one request for each input of embeddings, since its cache ignores cache_salt on a list of inputs: upgrade it, or turn off its prefix cache")
		case isolation.Method == upstream.Closed:
			problems = append(problems, fmt.Sprintf("is closed to clients of %s, since %s: %s", api.Path(), doubt, remedy))
		}
	}
	return problems
}
