package gate

import (
	"context"
	"fmt"

	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// proveIsolation finds how the engine's senders can be kept apart, and reports whether that is now known.
func (in *instance) proveIsolation(ctx context.Context, model string, proof *upstream.IsolationProof) bool {
	in.mu.Lock()
	shape := upstream.Shape{ContextTokens: in.profile.ContextTokens, Ranks: max(in.group.ranks, in.profile.Ranks), Noted: in.followProof}
	named := in.group.named && in.group.askedRanks > 1
	in.mu.Unlock()
	if named {
		shape.SoundRank = in.answeringRank(ctx, model, shape.Ranks)
	}
	err := in.judgePast(ctx, model, shape.SoundRank)
	if err == nil {
		err = proof.Try(ctx, shape)
	}
	in.update(func(core.Now) { in.symptoms.isolationErr, in.tried = err, true })
	return err == nil
}

// untried reports whether the engine is up, and turns requests away only until the first tries of its proofs end. The caller holds mu.
func (in *instance) untried() bool {
	return in.state.Up() && !in.postponed.on && (!in.tried || in.engine.Proved().Whole && in.proved.Load().awaited(in.gate.Strain.AwakeS()))
}

// awaitsIsolation reports whether a request must go elsewhere until the engine's isolation is proved.
// A last resort may wait for that here, unless the wait would make it late. The caller holds mu.
func (in *instance) awaitsIsolation(proposal *wire.Proposal) bool {
	proved := in.engine.Proved()
	if proved.Whole || !proposal.LastResort {
		return !proved.Whole
	}
	profile := &in.spec.Profile
	waitS := core.TickS + upstream.ChatProofRequests*profile.StepMs/1000 + profile.PrefillS(upstream.ChatProofTokens)
	return proved.Isolations == nil && !proposal.Recovery && waitS+profile.PrefillS(float64(proposal.PromptTokens)) > proposal.FirstLeftS
}

// followProof renames the revision of an instance that is up. The probe that brings one up does that itself.
func (in *instance) followProof() {
	var renamed bool
	in.update(func(core.Now) { renamed = in.state.Up() && in.nameRevision() })
	if renamed {
		in.gate.declare()
		in.recordWeights()
	}
}

// answeringRank returns a rank that answers, or nil. Ranks fail apart, and one that has failed must not keep the rest from work.
func (in *instance) answeringRank(ctx context.Context, model string, ranks int) *int {
	for rank := range ranks {
		checking, cancel := in.checkContext(ctx)
		err := in.engine.Canary(checking, upstream.Canary{Model: model, Strict: true, Rank: &rank})
		if cancel(); err == nil {
			return &rank
		}
	}
	return nil
}

// parse returns a committed request as its engine must get it.
func (r *run) parse(commit *gatelink.Commit) (request *chat.Request, rejection *chat.Error) {
	if r.marked = r.marked && commit.Endpoint == chat.Chat; r.marked {
		request, rejection = chat.Chat.ParseAgain(upstream.WithMark(commit.Body, commit.Namespace+chat.Namespace("\x00"+r.cacheName)), nil)
		if rejection == nil {
			rejection = upstream.CheckMarkable(request)
		}
	} else {
		request, rejection = commit.Endpoint.ParseAgain(commit.Body, commit.Summary)
	}
	if rejection == nil {
		request.ScopeNames(commit.Namespace)
		request.AddSalt(r.salt)
	}
	return request, rejection
}

// usableTokenizer proves nothing if the run's answer could not go on from token ids, which takes a completion.
func (r *run) usableTokenizer(proved chat.Tokenizer) chat.Tokenizer {
	if found := r.in.engine.Proved(); found.Whole && !r.marked && found.Isolations[chat.Completions].Method == upstream.Closed {
		return chat.Tokenizer{}
	}
	return proved
}

// isolationProblems each finish a sentence about the engine. The caller holds mu.
func (in *instance) isolationProblems() (problems []string) {
	found := in.engine.Proved()
	if err := in.symptoms.isolationErr; !found.Whole && err != nil {
		return []string{"gets no prompts until its gate has tried whether its cache keeps API keys apart, which has failed so far: " + err.Error()}
	}
	const doubt = "its cache is not seen to keep two values of cache_salt apart"
	remedy := in.engine.IsolationRemedy()
	for _, api := range upstream.APIs {
		switch isolation, known := found.Isolations[api]; {
		case !known || isolation.Rejection != nil:
		case isolation.Method == upstream.ByMark:
			problems = append(problems, fmt.Sprintf("gets each chat prompt with a line added that marks its API key, since %s: %s", doubt, remedy))
		case isolation.Method == upstream.AsMessages:
			problems = append(problems, "gets one request for each input of embeddings, since its cache ignores cache_salt on a list of inputs: upgrade it, or turn off its prefix cache")
		case isolation.Method == upstream.Closed && (found.Marks() || !in.engine.HasOneSender()):
			problems = append(problems, fmt.Sprintf("is closed to clients of %s, since %s: %s", api.Path(), doubt, remedy))
		}
	}
	return problems
}
